#include "sql/dialect/added_columns/passed_columns.h"

#include <duckdb/planner/operator/logical_filter.hpp>
#include <duckdb/planner/operator/logical_order.hpp>

#include <algorithm>
#include <ranges>

namespace varve::sql::dialect {
namespace {

// Null unless it leaves out some of its input's columns.
duckdb::vector<duckdb::idx_t>* PassedPositions(duckdb::LogicalOperator& op) {
  duckdb::vector<duckdb::idx_t>* passed = nullptr;
  if (auto* filter = dynamic_cast<duckdb::LogicalFilter*>(&op)) passed = &filter->projection_map;
  if (auto* order = dynamic_cast<duckdb::LogicalOrder*>(&op)) passed = &order->projection_map;
  return passed && !passed->empty() ? passed : nullptr;
}

}  // namespace

void PassedColumns::Note(duckdb::LogicalOperator& op) {
  for (const auto& child : op.children) Note(*child);
  if (!PassedPositions(op)) return;
  Narrowing& narrowing = narrowings_.emplace_back(&op, op.children[0]->GetColumnBindings());
  for (const duckdb::ColumnBinding& passed : op.GetColumnBindings()) std::erase(narrowing.left_out, passed);
}

void PassedColumns::PassNewOnes() const {
  for (const auto& [op, left_out] : narrowings_) {
    duckdb::vector<duckdb::idx_t>& passed = *PassedPositions(*op);
    passed.clear();
    for (const auto [place, column] : op->children[0]->GetColumnBindings() | std::views::enumerate) {
      if (!std::ranges::contains(left_out, column)) passed.push_back(place);
    }
  }
}

}  // namespace varve::sql::dialect
