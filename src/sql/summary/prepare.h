#pragma once

#include <duckdb/planner/binder.hpp>

#include <memory>
#include <vector>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// Names the summaries that the connection's bound tables have; 0 if there are none. A plan stays right when that
// changes, but may miss one.
uint64_t NameSummaries(duckdb::ClientContext& connection);

// These two take a plan that is not yet optimised.

// Rewrites each aggregate that a summary's definition covers, so that its scan can read cells beside rows.
void PrepareForSummaries(duckdb::Binder& binder, OperatorPtr& plan);

struct WantedSummary {
  std::shared_ptr<const catalog::Table> table;
  catalog::pb::DerivedDefinition definition;
};
// The smallest for each aggregate that can have one.
std::vector<WantedSummary> SummariesFor(duckdb::Binder& binder, OperatorPtr& plan);

}  // namespace varve::sql
