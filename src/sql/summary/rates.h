#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include <optional>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// A fact's amount times a number from a joined table, such as the day's exchange rate. The rate is the same for all
// rows of a cell, so the sum of their products is the cell's sum times the rate. It points into the product.
struct RatedAmount {
  const duckdb::Expression* amount = nullptr;
  const duckdb::Expression* rate = nullptr;
};

// Empty unless the product is exact, and can overflow neither for a row nor, in 38 digits, for a cell.
std::optional<RatedAmount> AsRatedAmount(const duckdb::Expression& product, duckdb::LogicalGet& facts);

}  // namespace varve::sql
