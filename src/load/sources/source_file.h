#pragma once

#include <duckdb.hpp>

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "load/csv/csv_rows.h"
#include "load/csv/json_lines.h"
#include "load/sources/input.h"
#include "load/support/rejects.h"
#include "load/support/session.h"
#include "load/values/value_form.h"

namespace varve::load {

// Files with equal layouts can be read by one scan.
struct SourceLayout {
  pgtypes::CopyFormat::Kind kind = pgtypes::CopyFormat::Kind::kParquet;  // As it arrived; the others are CSV by now.
  CsvShape csv;
  std::vector<std::string> names;          // Empty for a field without one.
  std::vector<duckdb::LogicalType> types;  // All VARCHAR for CSV.
  std::vector<ValueForm> forms;            // Of Parquet's columns.
  std::vector<std::string> folder_names;   // The columns that only its partition folders give.
  bool ends_with_filename = false;         // The last of those gets the file's name instead.
  std::vector<size_t> defaulted;           // These two are as in JsonFields.
  std::vector<std::string> left_out;
  std::vector<uint64_t> set_aside;  // The rows of Parquet that are passed over, from 1 and in order.
  std::string computed_column;  // If not empty, SQL for the last of Parquet's `names`, which the file does not store.
  // If any, SQL for each of `names` over the file's own columns s0, s1 and so on.
  std::vector<std::string> expressions;
  // Those columns as a struct. DuckDB matches each file of a scan to the first by name, so they must all be alike.
  duckdb::LogicalType stored_as;
  std::string date_format;
  std::string timestamp_format;
  bool decimal_comma = false;
  bool has_decimal_point = false;  // As the user has stated.
  bool ignores_extra_columns = false;

  std::string DateFormatFor(const duckdb::LogicalType& type) const;
  bool is_parquet() const { return kind == pgtypes::CopyFormat::Kind::kParquet; }
  bool operator==(const SourceLayout&) const = default;
};

// A field of a CSV file that goes into a numeric column.
struct NumberField {
  size_t position = 0;
  bool is_whole = false;
};

// A user's file, ready to be read.
struct SourceFile {
  std::string name;
  std::filesystem::path path;  // Of a copy, if it had to be unpacked or rewritten.
  SourceLayout layout;
  TextPosition first_row;
  uint64_t dropped_lines = 0;  // Those at its start that the copy lacks.
  uint64_t values = 0;         // Of a Parquet file, whose size may be tiny beside them.
  uint64_t title_lines = 0;
  std::vector<NumberField> number_fields;  // Those in which a point may mark thousands.
  std::vector<std::string> places;         // For each of a Parquet file's `names`, as in exported_places.h, or empty.
  std::vector<duckdb::Value> folder_values;
  std::filesystem::path json_path;  // Of JSON lines, before they became CSV.
  std::vector<JsonKinds> json_kinds;
  std::filesystem::path dead_rows;  // A saved DeadRows, if it has any. Only with `expressions`.
};

// Reads the files' headers and footers. `columns` is empty for a new table. The results need what this puts in
// `scratch_dir`. Leaves out text files that are too empty for their header.
std::vector<SourceFile> OpenSources(LoadSession& session, const std::vector<InputFile>& files,
                                    const InputOptions& options, const std::vector<catalog::pb::Column>& columns,
                                    const std::filesystem::path& scratch_dir, size_t threads);

// The files in groups of one layout, in the order of each group's first.
std::vector<std::vector<SourceFile>> ByLayout(const std::vector<SourceFile>& files);

// For a FROM clause: the rows of files that share a layout, in order, as the columns c0, c1 and so on, and file_index.
// Parquet has file_row_number too.
std::string ScanSql(std::span<const SourceFile> files);
// The same for all that Parquet files store, as s0, s1 and so on. Each must have just the columns of this struct.
std::string StoredScanSql(std::span<const SourceFile> files, const duckdb::LogicalType& stored_as);

// Where the user finds a row, which is counted from 1: "line 7" or "row 6".
std::string PlaceOfRow(const SourceFile& file, uint64_t row);

// Gives `rejects` these rows with their lines and content, and makes scans pass over them. Until then, each `line` is
// the number of a row, and they are in order.
void SetAside(SourceFile& file, std::vector<Reject> rows, Rejects& rejects);

// Runs `read`, and makes any error that it throws speak of the file as the user knows it.
void ReadingFile(const SourceFile& file, const std::function<void()>& read);

}  // namespace varve::load
