#pragma once

#include <optional>

#include "exec/kernels/column_memo.h"
#include "exec/kernels/key_table.h"
#include "exec/kernels/value_ids.h"

namespace varve::exec::kernels {

// Stands one integer for each value of an expression, the same for a whole run: the value itself, its code in a joined
// table, or else a number that it gets when it first comes. Values are equal if their bytes are.
class GroupKey {
 public:
  GroupKey(Terms& terms, const duckdb::Expression& expression);

  Integers Get(const Batch& batch);
  // `out` is fresh. Strings point into this object or a joined table.
  void Decode(const Integers& keys, size_t count, duckdb::Vector& out);

  // Whether the integers count up from 0 as values come, and are never NULL.
  bool is_numbered() const { return by_column_.has_value(); }
  size_t numbers() const { return integers_.size() + texts_.size(); }
  size_t bytes() const { return integers_.bytes() + texts_.bytes(); }

 private:
  void Number(const Keys& keys, size_t count, int64_t* out);

  Terms& terms_;
  const duckdb::Expression& expression_;
  Term& term_;
  const columns::Column* dictionary_ = nullptr;
  std::optional<ColumnMemo> by_column_;
  KeyTable integers_{1};
  ValueIds texts_;
  IntegerRoom room_;
};

}  // namespace varve::exec::kernels
