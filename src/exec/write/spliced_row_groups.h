#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exec/write/rewritten_rows.h"
#include "load/write/splicer.h"
#include "scan/file_bytes.h"

namespace varve::exec {

// A rewrite of one file that decodes only the column chunks that its changes touch, and keeps the others' bytes. For
// one thread.
class SplicedRowGroups {
 public:
  // Null if the plan's rows must be, or are better, written anew. `plan` must outlive the result.
  static std::unique_ptr<SplicedRowGroups> For(duckdb::DatabaseInstance& database, scan::FileScanner& scanner,
                                               const pb::WritePlan& plan,
                                               const std::shared_ptr<cache::ReadContext>& reads);

  // By row group, then by the plan's column. The chunks have no bytes yet.
  using Kept = std::vector<std::vector<std::optional<load::KeptChunk>>>;
  SplicedRowGroups(duckdb::DatabaseInstance& database, scan::FileScanner& scanner, const pb::WritePlan& plan,
                   const std::shared_ptr<cache::ReadContext>& reads, Kept kept);

  std::optional<load::SplicedRowGroup> Next();

 private:
  std::vector<cache::ChunkId> KeptIds(size_t row_group) const;
  void ReadKept(size_t row_group, load::SplicedRowGroup& group);

  Kept kept_;
  scan::FileBytes bytes_;
  const std::shared_ptr<const scan::Footer> footer_;
  RewrittenRows rows_;
  duckdb::DataChunk* next_ = nullptr;  // The first rows of the next row group.
  size_t prefetched_ = 0;
};

}  // namespace varve::exec
