#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "load/support/session.h"
#include "load/write/file_writer.h"
#include "load/write/row_group_encoder.h"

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
  EncodedRowGroup Encode(SplicedRowGroup group) const;

  const RowGroupEncoder encoder_;
  FileWriter files_;
  OrderedTasks<EncodedRowGroup> encodings_;
};

}  // namespace varve::load
