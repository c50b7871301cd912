#pragma once

#include <duckdb/planner/operator/logical_get.hpp>

#include <optional>
#include <string>
#include <vector>

#include "catalog/predicate.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// One of the conditions that a scan's rows must all meet.
struct ScanCondition {
  std::string digest;
  // For a comparison of a column with a constant: where statistics allow rows that meet it, and rows that do not.
  struct Judgement {
    catalog::Predicate may_hold;
    catalog::Predicate may_fail;
  };
  std::optional<Judgement> judgement;
};

// Those of `scan` and, if it is a filter, of its `parent`. Their order does not depend on the query's.
std::vector<ScanCondition> ListScanConditions(duckdb::LogicalGet& scan, const duckdb::LogicalOperator& parent);

// Appends each condition's digest to the keys of those `files` that may have a row which fails it.
void AddUnprovenConditions(const std::vector<ScanCondition>& conditions, const catalog::Table& table,
                           const std::vector<catalog::pb::DataFile>& files, std::vector<std::string>& keys);

}  // namespace varve::sql
