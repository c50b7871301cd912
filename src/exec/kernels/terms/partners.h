#pragma once

#include <optional>
#include <vector>

#include "exec/kernels/terms/column_memo.h"

namespace varve::exec::kernels {

// Finds the row of one relation for each row of a batch.
class Partners {
 public:
  Partners(Terms& terms, uint32_t relation);
  ~Partners();

  // As Terms::RowsOf.
  const Integers& Get(const Batch& batch);

 private:
  struct Ancestor;

  const JoinSide& side() const { return *terms_.scan().sides[relation_]; }
  const std::vector<sql::ExpressionPtr>& probe_keys() const {
    return terms_.scan().pipeline.relations[relation_].probe_keys;
  }
  bool IsMatched(const Batch& batch) const { return (batch.matched & BitOf(relation_)) != 0; }

  void StartUnit(const Batch& batch);
  // The ways to do it, fastest first. Each says whether it could.
  bool ByDistance(const Batch& batch);
  bool ByAncestor(const Batch& batch);
  bool ByKeptRows(const Batch& batch);
  bool ByEntries(const Batch& batch);
  bool ByMemo(const Batch& batch);
  // As JoinSide::Find.
  bool Find(Terms& terms, const Batch& batch, int64_t* rows);
  void SetRows(const int64_t* found, bool may_miss, const Batch& batch);

  Terms& terms_;
  const uint32_t relation_;
  std::optional<sql::kernels::Slot> key_slot_;  // If the key is one column.
  bool hashes_scanned_columns_ = false;
  std::optional<columns::Column> kept_rows_;
  std::shared_ptr<const EntryRows> entries_;
  uint64_t unit_ = 0;  // Of those two.
  std::unique_ptr<Ancestor> ancestor_;
  std::optional<ColumnMemo> memo_;
  std::vector<Keys> key_;
  Buffer found_, scratch_;
  IntegerRoom room_;
  Integers rows_;
  uint64_t stamp_ = 0;
};

}  // namespace varve::exec::kernels
