#pragma once

#include <duckdb/planner/binder.hpp>

#include <memory>
#include <vector>

#include "catalog/derived/derived_files.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// What a plan was told of the summaries of its tables.
struct SeenSummaries {
  struct Unfit {
    uint32_t slot = 0;  // In BoundTables.
    catalog::DefinitionId summary = 0;
    std::string reason;
  };

  // Whether the connection's bound tables have the same ones. If not, the plan is still right, but may miss one. If so,
  // it tells the statement why some cannot serve it.
  bool Confirm(duckdb::ClientContext& connection) const;

  uint64_t name = 0;  // 0 if there were none.
  std::vector<Unfit> unfit;
};

// These two take a plan that is not yet optimised.

// Rewrites each aggregate that a summary's definition covers, so that its scan can read cells beside rows.
SeenSummaries PrepareForSummaries(duckdb::Binder& binder, OperatorPtr& plan);

struct WantedSummary {
  std::shared_ptr<const catalog::Table> table;
  catalog::pb::DerivedDefinition definition;
};
// The smallest for each aggregate that can have one.
std::vector<WantedSummary> SummariesFor(duckdb::Binder& binder, OperatorPtr& plan);

}  // namespace varve::sql
