#include "sql/bind/settings_read.h"

#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>

#include "sql/bind/fixed_literals.h"
#include "sql/logical/expression_parts.h"
#include "sql/logical/plan_tree.h"
#include "sql/logical/statement_state.h"
#include "sql/row_rules/ruled_scans.h"

namespace varve::sql {
namespace {

// It errs on the safe side: any instant counts, since even its text has the zone's offset.
bool MayFollowZone(const Stability& stability, duckdb::LogicalOperator& plan) {
  bool found = stability.reads_today || !stability.clock_functions.empty();
  const auto has_zone = [](const duckdb::Expression& part) { return DependsOnZone(part.return_type); };
  ForEachOperator(plan, [&](duckdb::LogicalOperator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        op, [&](ExpressionPtr* expression) { found = found || HasPart(**expression, has_zone); });
  });
  return found;
}

}  // namespace

std::optional<std::string> SettingsRead::FindAmong(const std::set<std::string>& names,
                                                   duckdb::ClientContext& connection, const BoundQuery& query) const {
  const StatementState& state = *StatementState::Find(connection);
  // A policy's test is kept between statements, so it is not bound here. Most read a setting of the user's own.
  const bool has_policies = !RuledTables(connection).empty();
  const auto found = std::ranges::find_if(names, [&](const std::string& name) {
    return lists_all_ || names_.contains(name) || (has_policies && name.contains('.')) ||
           (name == kTimeZoneSetting && MayFollowZone(state.stability, *query.plan));
  });
  return found == names.end() ? std::nullopt : std::optional(*found);
}

}  // namespace varve::sql
