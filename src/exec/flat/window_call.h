#pragma once

#include <duckdb/planner/expression/bound_window_expression.hpp>

#include <cstdint>
#include <optional>
#include <vector>

#include "exec/flat/row_order.h"

namespace varve::exec::flat {

// One window function over held rows.
class WindowCall {
 public:
  // Row r has the value at sources[r], or at r if there are no sources.
  struct Result {
    duckdb::Vector values;
    std::vector<uint32_t> sources;
  };

  static bool Supports(const duckdb::BoundWindowExpression& call);
  WindowCall(const duckdb::BoundWindowExpression& call, Columns& columns);

  const std::vector<SortKey>& keys() const { return keys_; }
  size_t bytes_per_row() const;
  // `order` is by keys().
  Result Compute(HeldRows& held, const RowOrder& order) const;

 private:
  // Each end is a number of rows after the current one, unless that is the partition's end or the last peer.
  struct Frame {
    std::optional<int64_t> start;
    std::optional<int64_t> end;
    bool to_last_peer = false;
  };

  static std::optional<Frame> FrameOf(const duckdb::BoundWindowExpression& call);
  Result Rank(const RowOrder& order) const;
  Result PickRow(HeldRows& held, const RowOrder& order) const;
  Result Aggregate(HeldRows& held, const RowOrder& order) const;

  const duckdb::BoundWindowExpression& call() const { return call_->Cast<duckdb::BoundWindowExpression>(); }

  sql::ExpressionPtr call_;
  Frame frame_;
  std::vector<SortKey> keys_;
  std::vector<size_t> arguments_;
};

}  // namespace varve::exec::flat
