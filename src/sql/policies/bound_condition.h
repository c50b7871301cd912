#pragma once

#include <span>
#include <vector>

#include "catalog/snapshot.h"
#include "catalog/view_sources.pb.h"
#include "sql/bind/bound_query.h"
#include "sql/logical/plan_tree.h"

namespace varve::sql {

// A subquery of a policy, cut into a query that needs no row of the policy's table and a test that needs no other
// table.
struct PolicyLookUp {
  BoundQuery query;
  // The subquery is true if this is for any row of the query, which it reads by references. Null if the subquery
  // stands for its only value.
  ExpressionPtr test;
  bool is_never_null = false;
};

// Its expressions know a column of the policy's table by its place in the rule.
struct BoundCondition {
  ExpressionPtr test;  // A reference in it stands for the look-up of that number.
  std::vector<PolicyLookUp> look_ups;
};

// What its maker's session found.
catalog::pb::ViewSources SourcesOf(const catalog::pb::Policy::Condition& condition);

// Throws 0A000 for a subquery that cannot be cut so.
BoundCondition BindCondition(duckdb::ClientContext& connection, const catalog::pb::Policy::Condition& condition,
                             const catalog::pb::RowRule& rule);

// See those of Engine.
void BindPolicy(duckdb::ClientContext& connection, const catalog::pb::Policy& policy,
                const catalog::TableDefinition& table);
void DefineCondition(duckdb::ClientContext& connection, catalog::pb::Policy::Condition& condition,
                     const catalog::TableDefinition& table);
void DefineCheck(duckdb::ClientContext& connection, catalog::pb::Policy::Condition& condition,
                 const catalog::TableDefinition& table);

}  // namespace varve::sql
