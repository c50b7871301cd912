#pragma once

#include <parquet_reader.hpp>

#include <string>
#include <vector>

#include "load/values/value_form.h"

namespace varve::load {

// What the footer of a user's file says of each column. Julian timestamps are taken to be written in `session_zone`
// if it names no zone, as Spark does.
std::vector<ValueForm> FormsOfColumns(const duckdb::ParquetReader& reader, const std::string& session_zone);

// For each column, the runs that an export of ours has noted, or nothing.
std::vector<std::string> PlacesOfColumns(const duckdb::ParquetReader& reader);

// For an index of evenly spaced integers, pandas stores this in place of a column.
struct RangeIndex {
  std::string name;
  int64_t start = 0;
  int64_t step = 0;
};
std::optional<RangeIndex> RangeIndexOf(const duckdb::ParquetReader& reader);

// A name that two fields of a struct at any depth share, whatever their case, or nothing.
std::string RepeatedFieldOf(const duckdb::ParquetColumnSchema& column, const duckdb_parquet::FileMetaData& footer);

// DuckDB renames a column that differs from another only in case, so names must come from the footer's own element.
size_t ElementOf(const duckdb::ParquetColumnSchema& column);

}  // namespace varve::load
