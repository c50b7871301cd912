#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/files.h"
#include "load/support/session.h"
#include "load/write/file_writer.h"

namespace varve::load {

// A column chunk of a table file that goes into another as it is.
struct KeptChunk {
  duckdb_parquet::ColumnChunk metadata;
  uint64_t checksum = 0;
  ColumnSummary summary;
  std::string_view bytes;
  std::shared_ptr<const void> owner;
};

struct SplicedRowGroup {
  uint64_t rows = 0;
  std::vector<std::optional<KeptChunk>> kept;  // For each of the table's columns.
  Chunks fresh;                                // The values of the other columns.
  uint64_t bytes = 0;                          // Of both.
};

// Puts one table file together from kept column chunks and from values, which it has encoded in parallel. For one
// thread.
class Splicer {
 public:
  Splicer(LoadSession& session, WriteResources& resources, const WriteTarget& target,
          const std::filesystem::path& scratch_dir);

  void Append(SplicedRowGroup group);
  std::vector<catalog::pb::NewFile> Finish();

 private:
  // A row group whose fresh columns have been written as a Parquet file of their own.
  struct Patched {
    SplicedRowGroup group;
    std::string patch;
    std::vector<ColumnSummary> summaries;
  };

  Patched Encode(SplicedRowGroup group, const std::filesystem::path& dir) const;
  void Write(Patched patched);
  void WriteChunk(duckdb_parquet::ColumnChunk chunk, std::string_view bytes);

  duckdb::ClientContext& context_;
  const std::vector<catalog::pb::Column>& columns_;
  const std::filesystem::path scratch_dir_;
  duckdb_parquet::FileMetaData metadata_;
  std::vector<ColumnSummary> summaries_;
  File output_;
  std::string checksums_;
  int64_t written_ = 0;
  size_t appended_ = 0;
  FileWriter files_;
  OrderedTasks<Patched> encodings_;
};

}  // namespace varve::load
