#include "sql/policies/condition_zone.h"

#include <duckdb/function/lambda_functions.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "embedded/key_set_filter.h"
#include "sql/bind/fixed_literals.h"
#include "sql/logical/clock.h"
#include "sql/logical/expression_parts.h"
#include "sql/policies/bound_condition.h"

namespace varve::sql {
namespace {

std::string ZoneOf(const catalog::pb::Policy::Condition& condition, const std::string& database_zone) {
  const catalog::pb::ViewSources found = SourcesOf(condition);
  return found.has_time_zone() ? found.time_zone() : database_zone;
}

}  // namespace

bool MayReadZone(const duckdb::Expression& part) {
  if (const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&part)) {
    if (embedded::KeySetOf(part)) return false;
    const auto* lambda = dynamic_cast<const duckdb::ListLambdaBindData*>(call->bind_info.get());
    if (lambda && lambda->lambda_expr && HasPart(*lambda->lambda_expr, MayReadZone)) return true;
    if (IsClockFunction(call->function.name) || IsCallOf(part, std::array{"current_date", "today"})) return true;
  } else if (part.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CAST) {
    return false;
  }
  bool has_zone = DependsOnZone(part.return_type);
  duckdb::ExpressionIterator::EnumerateChildren(
      part, [&](const duckdb::Expression& child) { has_zone |= DependsOnZone(child.return_type); });
  return has_zone;
}

ConditionZone::ConditionZone(Workspace& workspace, const catalog::pb::Policy::Condition& condition,
                             const std::string& database_zone)
    : settings_(workspace.state().context.settings),
      readers_(embedded::TimeZoneOf(workspace.connection())),
      zone_(ZoneOf(condition, database_zone)),
      scope_(workspace.connection(), zone_) {
  settings_[kTimeZoneSetting] = zone_;
}

ConditionZone::~ConditionZone() { settings_[kTimeZoneSetting] = readers_; }

void ConditionZone::KeepIn(ExpressionPtr& test) const {
  if (zone_ == readers_) return;
  duckdb::ExpressionIterator::EnumerateChildren(*test, [&](ExpressionPtr& child) { KeepIn(child); });
  if (MayReadZone(*test)) test = embedded::ZonedCall(std::move(test), zone_);
}

}  // namespace varve::sql
