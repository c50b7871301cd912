#pragma once

#include <optional>
#include <vector>

#include "sql/bind/bound_query.h"
#include "sql/logical/open_conditions.h"
#include "sql/reuse/table_reads.h"
#include "sql/run/workspace.h"

namespace varve::sql {

// An optimised plan with open conditions, and all that it rests on beside its key. It holds no snapshot, table or file,
// and never changes. Thread-safe.
class KeptPlan {
 public:
  // Of a query that the workspace's statement has just optimised. Empty if its plan cannot be copied.
  static std::optional<KeptPlan> Of(Workspace& workspace, const BoundQuery& query, const TableReads& reads,
                                    std::vector<OpenUse> uses);

  const std::vector<OpenUse>& uses() const { return uses_; }
  bool borrows() const { return borrows_; }
  size_t bytes() const { return bytes_; }

  // A copy with the tables of the workspace's statement, which then counts as having bound it. Empty if the plan does
  // not hold for those.
  std::optional<BoundQuery> CopyFor(Workspace& workspace) const;

 private:
  struct Slot {
    size_t lookup = 0;  // Among those of the reads.
    uint64_t most_rows = 0;
  };

  KeptPlan() = default;

  BoundQuery query_;  // Without a binder.
  duckdb::idx_t table_indexes_ = 0;
  std::vector<OpenUse> uses_;
  TableReads reads_;  // Without files.
  std::vector<Slot> slots_;
  std::optional<int32_t> today_;
  std::vector<embedded::TextLength> result_lengths_;
  bool borrows_ = false;
  size_t bytes_ = 0;
};

}  // namespace varve::sql
