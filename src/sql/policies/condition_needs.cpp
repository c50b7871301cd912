#include "sql/policies/condition_needs.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>
#include <duckdb/parser/tableref/joinref.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "sql/bind/fixed_literals.h"
#include "sql/logical/clock.h"
#include "sql/logical/expression_parts.h"
#include "sql/policies/condition_zone.h"
#include "sql/syntax/syntax_tree.h"
#include "sql/table_scan.h"

namespace varve::sql {
namespace {

bool LeavesColumnsTheirNames(const duckdb::TableRef& from) {
  using enum duckdb::TableReferenceType;
  if (!from.column_name_alias.empty()) return false;
  if (from.type == JOIN) return from.Cast<duckdb::JoinRef>().ref_type != duckdb::JoinRefType::NATURAL;
  return from.type == BASE_TABLE || from.type == SUBQUERY || from.type == EMPTY_FROM;
}

bool NamesEachColumn(duckdb::SQLStatement& parsed) {
  bool names_each = true;
  std::set<std::string> values;
  std::set<std::string> rows;
  const auto note_expression = [&](const SyntaxVisitor::Expression& part) {
    using enum duckdb::ExpressionClass;
    names_each &= part->GetExpressionClass() != STAR && part->GetExpressionClass() != POSITIONAL_REFERENCE;
    if (part->GetExpressionClass() == COLUMN_REF)
      values.insert(Lowercase(part->Cast<duckdb::ColumnRefExpression>().GetColumnName()));
  };
  const auto note_table = [&](const duckdb::TableRef& from) {
    names_each &= LeavesColumnsTheirNames(from);
    rows.insert(Lowercase(from.alias));
    if (const auto* table = dynamic_cast<const duckdb::BaseTableRef*>(&from)) rows.insert(Lowercase(table->table_name));
  };
  SyntaxVisitor{.before_children = note_expression, .table = note_table}.Visit(parsed);
  return names_each && std::ranges::none_of(values, [&](const std::string& name) { return rows.contains(name); });
}

bool MayAskForZone(const duckdb::FunctionExpression& call) {
  const std::string name = Lowercase(call.function_name);
  if (name != "current_setting") return IsClockFunction(name) || name.contains("timestamp") || name == kTimeZoneSetting;
  const duckdb::ParsedExpression* argument = call.children.empty() ? nullptr : call.children[0].get();
  // pg_dump writes the name with a cast.
  if (const auto* cast = dynamic_cast<const duckdb::CastExpression*>(argument)) argument = cast->child.get();
  const auto* setting = dynamic_cast<const duckdb::ConstantExpression*>(argument);
  return setting == nullptr || Lowercase(setting->value.ToString()) == kTimeZoneSetting;
}

// Binding makes constants of settings, versions and some arguments, which then leave no trace in a plan.
bool MayNeedZone(duckdb::SQLStatement& parsed) {
  bool may_need = false;
  const auto note_expression = [&](const SyntaxVisitor::Expression& part) {
    const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(part.get());
    const auto* cast = dynamic_cast<const duckdb::CastExpression*>(part.get());
    may_need |= (call && MayAskForZone(*call)) || (cast && DependsOnZone(cast->cast_type));
  };
  const auto note_table = [&](const duckdb::TableRef& from) {
    const auto* table = dynamic_cast<const duckdb::BaseTableRef*>(&from);
    may_need |= table ? table->at_clause != nullptr : from.type == duckdb::TableReferenceType::TABLE_FUNCTION;
  };
  SyntaxVisitor{.before_children = note_expression, .table = note_table}.Visit(parsed);
  return may_need;
}

bool MayNeedZone(BoundCondition& bound) {
  bool may_need = false;
  const auto note = [&](const ExpressionPtr* root) {
    may_need |= *root && HasPart(**root, [](const duckdb::Expression& part) {
      return DependsOnZone(part.return_type) || MayReadZone(part);
    });
  };
  note(&bound.test);
  for (PolicyLookUp& look_up : bound.look_ups) {
    note(&look_up.test);
    ForEachOperator(*look_up.query.plan, [&](duckdb::LogicalOperator& op) {
      // Binding has made constants of their arguments.
      using enum duckdb::LogicalOperatorType;
      may_need |= op.type == LOGICAL_LIMIT || (op.type == LOGICAL_GET && !AsTableScan(op));
      duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, note);
    });
  }
  return may_need;
}

}  // namespace

catalog::pb::ViewSources::Needs NeedsOf(const std::string& text, duckdb::SQLStatement& parsed, BoundCondition& bound) {
  catalog::pb::ViewSources::Needs needs;
  needs.set_no_time_zone(!MayNeedZone(bound) && !MayNeedZone(parsed));
  // A name in U&"..." is not in the text as it is.
  needs.set_only_named_columns(NamesEachColumn(parsed) && !Lowercase(text).contains("u&\""));
  return needs;
}

}  // namespace varve::sql
