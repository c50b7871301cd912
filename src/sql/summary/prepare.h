#pragma once

#include <duckdb/planner/binder.hpp>

#include <memory>
#include <set>
#include <vector>

#include "catalog/derived/derived_files.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// What a plan has made of the summaries of its tables. Thread-safe.
struct SeenSummaries {
  struct Decisions;

  // Whether those of the connection's bound tables would lead to the same plan. If not, it is still right, but may miss
  // one. If so, it tells the statement why some cannot serve it.
  bool Confirm(duckdb::ClientContext& connection) const;

  std::shared_ptr<Decisions> decisions;  // Null if there were none.
};

// These two take a plan that is not yet optimised.

// Rewrites each aggregate that a summary's definition covers, so that its scan can read cells beside rows.
SeenSummaries PrepareForSummaries(duckdb::Binder& binder, OperatorPtr& plan);

struct WantedSummary {
  std::shared_ptr<const catalog::Table> table;
  catalog::pb::DerivedDefinition definition;
  std::set<catalog::ColumnId> open_keys;  // See ScanNeed.
};
// The smallest for each aggregate that can have one.
std::vector<WantedSummary> SummariesFor(duckdb::Binder& binder, OperatorPtr& plan);

}  // namespace varve::sql
