#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exec/kernels/key_index.h"
#include "exec/kernels/row_mask.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// A joined table in memory. It may be shared with other queries.
struct IndexedTable {
  std::shared_ptr<const KeyIndex> NewIndex(const sql::kernels::Relation& relation, const RowMask& chosen) const;

  uint32_t rows = 0;
  // They have no runs, and at least one row even if the table has none. Null for a column that only counts rows.
  std::vector<std::shared_ptr<const columns::Column>> columns;
  std::shared_ptr<const KeyIndex> index;
};

// The rows of a joined table that one query's filters leave. Immutable, so its threads share it.
class JoinSide {
 public:
  JoinSide(IndexedTable table, const sql::kernels::Relation& relation, RowMask passing);

  // Gives each key's first partner, or -1. Says whether it may have given -1.
  bool Find(std::span<const Keys> key, size_t count, Buffer& scratch, int64_t* rows) const;
  // Unless it is unique: the partner after `row`, or -1.
  int64_t NextPartner(int64_t row) const { return next_rows_[row]; }

  const IndexedTable& table() const { return table_; }
  bool is_unique() const { return unique_; }
  bool is_empty() const { return passing_rows_ == 0; }
  bool has_null_key() const { return has_null_key_; }
  double passing_share() const { return static_cast<double>(passing_rows_) / std::max(table_.rows, 1U); }
  // The keys that have a partner, if they are integers that lie close enough together.
  const std::optional<IntegerBits>& keys() const { return keys_; }

 private:
  void ChainRows();
  IntegerBits CollectKeys(const columns::Column& key) const;

  IndexedTable table_;
  RowMask passing_;
  size_t passing_rows_;
  bool unique_ = true;
  bool has_null_key_ = false;
  // Both are by row, and empty if the whole table's keys are unique.
  std::vector<int32_t> first_passing_;
  std::vector<int32_t> next_rows_;
  std::optional<IntegerBits> keys_;
};

}  // namespace varve::exec::kernels
