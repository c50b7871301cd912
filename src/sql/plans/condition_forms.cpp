#include "sql/plans/condition_forms.h"

#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/expression/bound_expression.hpp>
#include <duckdb/parser/expression/subquery_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder/constant_binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include <absl/strings/str_cat.h>

#include "base/fallback.h"
#include "sql/bind/dialect_scope.h"
#include "sql/dialect/numbers/array_places.h"
#include "sql/dialect/syntax.h"
#include "sql/followed_settings.h"
#include "sql/parse/trees.h"
#include "sql/run/zone_use.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;

constexpr size_t kBytesPerForm = 1024;
// Its calls hold calendars.
constexpr size_t kBytesPerFormWithClock = 16 << 10;
const duckdb::ColumnBinding kOperand(0, 0);
const duckdb::ColumnBinding kClock(1, 0);

// Whether it only compares its column with values.
bool IsPlain(const Expression& form) {
  bool is_plain = true;
  duckdb::ExpressionIterator::EnumerateChildren(form, [&](const Expression& part) { is_plain &= IsPlain(part); });
  switch (form.GetExpressionClass()) {
    using enum duckdb::ExpressionClass;
    case BOUND_CONSTANT: {
      const duckdb::Value& value = form.Cast<duckdb::BoundConstantExpression>().value;
      // Only the whole plan tells whether the column is a char(n), which ignores trailing spaces.
      return !value.IsNull() &&
             (value.type().id() != duckdb::LogicalTypeId::VARCHAR || !duckdb::StringValue::Get(value).ends_with(' '));
    }
    case BOUND_CAST:
      return is_plain && !form.CanThrow() && (form.return_type.IsNumeric() || form.return_type.IsTemporal());
    case BOUND_OPERATOR:
      return is_plain && (form.GetExpressionType() == ExpressionType::COMPARE_IN ||
                          form.GetExpressionType() == ExpressionType::COMPARE_NOT_IN);
    case BOUND_COLUMN_REF:
    case BOUND_COMPARISON:
    case BOUND_CONJUNCTION:
      return is_plain;
    default:
      return false;
  }
}

// Whether different values of its column stay different. A cast to a float or to timestamptz can merge them.
bool KeepsValuesApart(const Expression& operand) {
  if (operand.GetExpressionClass() != duckdb::ExpressionClass::BOUND_CAST)
    return operand.GetExpressionClass() == duckdb::ExpressionClass::BOUND_COLUMN_REF;
  const Expression& inner = *operand.Cast<duckdb::BoundCastExpression>().child;
  const duckdb::LogicalType& from = inner.return_type;
  const duckdb::LogicalType& to = operand.return_type;
  const auto scale_of = [](const duckdb::LogicalType& type) -> std::optional<int> {
    if (type.id() == duckdb::LogicalTypeId::DECIMAL) return duckdb::DecimalType::GetScale(type);
    return type.IsIntegral() ? std::optional(0) : std::nullopt;
  };
  const bool widens = (scale_of(from) && scale_of(to) >= scale_of(from)) ||
                      (from == duckdb::LogicalType::DATE && to == duckdb::LogicalType::TIMESTAMP);
  return widens && KeepsValuesApart(inner);
}

// The plan of an open equality may rest on this, as when it adds distinct counts up.
bool PassesOneValue(const Expression& form) {
  if (form.GetExpressionType() != ExpressionType::COMPARE_EQUAL) return false;
  const auto& equality = form.Cast<duckdb::BoundComparisonExpression>();
  return KeepsValuesApart(*equality.left) && equality.right->IsFoldable();
}

bool IsNow(const duckdb::ParsedExpression& expression) {
  return std::ranges::any_of(std::array{"now", "get_current_timestamp", "transaction_timestamp"},
                             [&](const char* name) { return expression.Equals(*dialect::MakeCall(name)); });
}

// The x of `(SELECT x)`, or null.
dialect::Syntax* LoneValueOf(duckdb::ParsedExpression& expression) {
  auto* subquery = dynamic_cast<duckdb::SubqueryExpression*>(&expression);
  if (subquery == nullptr || subquery->subquery_type != duckdb::SubqueryType::SCALAR) return nullptr;
  auto* select = dynamic_cast<duckdb::SelectNode*>(subquery->subquery->node.get());
  const bool is_lone = select != nullptr && select->select_list.size() == 1 &&
                       select->from_table->type == duckdb::TableReferenceType::EMPTY_FROM &&
                       select->modifiers.empty() && select->cte_map.map.empty() && !select->where_clause &&
                       select->groups.grouping_sets.empty() && !select->having && !select->qualify && !select->sample;
  return is_lone ? select->select_list.data() : nullptr;
}

// Puts x in the place of each `(SELECT x)`, which is how tools write relative dates. False if a part may mean something
// else in its query: a name that could be a column's, or a subquery of no time, whose literal would have another type.
// `clock` takes the place of now().
bool MakeSelfContained(dialect::Syntax& part, duckdb::ConstantBinder& binder, const Expression& clock) {
  if (IsNow(*part)) part = duckdb::make_uniq<duckdb::BoundExpression>(clock.Copy());
  if (part->GetExpressionClass() == duckdb::ExpressionClass::COLUMN_REF) return false;
  if (dialect::Syntax* value = LoneValueOf(*part)) {
    if (!MakeSelfContained(*value, binder, clock)) return false;
    ExpressionPtr bound = binder.Bind(*value);
    if (!bound->return_type.IsTemporal()) return false;
    part = duckdb::make_uniq<duckdb::BoundExpression>(std::move(bound));
    return true;
  }
  if (part->GetExpressionClass() == duckdb::ExpressionClass::BOUND_EXPRESSION) return true;
  bool fits = true;
  duckdb::ParsedExpressionIterator::EnumerateChildren(
      *part, [&](dialect::Syntax& child) { fits = fits && MakeSelfContained(child, binder, clock); });
  return fits;
}

ExpressionPtr BindForm(Workspace& workspace, const QueryShape::Condition& condition, const OpenUse& use,
                       ParameterValues parameters, const Expression& clock) {
  duckdb::ClientContext& connection = workspace.connection();
  const auto scope = DialectScope(connection);
  const auto tree = ParseTree("SELECT x " + condition.text,
                              duckdb::PostgresDialect::IsActive() ? Dialect::kPostgres : Dialect::kDuckDb);
  auto term = tree->Cast<duckdb::SelectStatement>().node->Cast<duckdb::SelectNode>().select_list.at(0)->Copy();
  term->ClearAlias();
  auto* operand = OperandOf(*term);
  if (operand == nullptr || (*operand)->GetExpressionClass() != duckdb::ExpressionClass::COLUMN_REF) return nullptr;
  *operand = duckdb::make_uniq<duckdb::BoundExpression>(
      duckdb::make_uniq<duckdb::BoundColumnRefExpression>(use.type, kOperand));
  if (const ExpressionType test = term->GetExpressionType(); use.is_negated) {
    term->SetExpressionTypeUnsafe(test == ExpressionType::COMPARE_IN ? ExpressionType::COMPARE_NOT_IN
                                                                     : duckdb::NegateComparisonExpression(test));
  }

  duckdb::BoundParameterMap values(parameters);
  const auto binder = duckdb::Binder::CreateBinder(connection);
  binder->parameters = &values;
  Stability& stability = workspace.state().stability;
  binder->SetCatalogLookupCallback([&stability](duckdb::CatalogEntry& entry) { stability.NoteLookup(entry); });
  duckdb::ConstantBinder constants(*binder, connection, "WHERE");
  if (!MakeSelfContained(term, constants, clock)) return nullptr;
  ExpressionPtr bound = constants.Bind(term);
  stability.NoteExpression(*bound);
  SettingsWatch::Note({.converts_by_zone = stability.reads_today || ConvertsByZone(*bound)});
  return bound;
}

// Computes each largest part that reads no column. The rewriter would too, but only after trying all of its rules.
void FoldConstants(duckdb::ClientContext& connection, ExpressionPtr& part) {
  if (part->GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONSTANT) return;
  duckdb::Value value;
  if (part->IsFoldable() && duckdb::ExpressionExecutor::TryEvaluateScalar(connection, *part, value)) {
    part = duckdb::make_uniq<duckdb::BoundConstantExpression>(std::move(value));
    return;
  }
  duckdb::ExpressionIterator::EnumerateChildren(*part, [&](ExpressionPtr& child) { FoldConstants(connection, child); });
}

// Null unless it comes down to comparisons of its column with values.
ExpressionPtr Simplify(duckdb::ClientContext& connection, ExpressionPtr bound, bool is_equality) {
  // In a filter, the rewriter could make false of NULL.
  duckdb::LogicalProjection holder(0, ListOf(std::move(bound)));
  duckdb::Optimizer(*duckdb::Binder::CreateBinder(connection), connection).rewriter.VisitOperator(holder);
  ExpressionPtr& form = holder.expressions[0];
  return !form->IsFoldable() && IsPlain(*form) && (!is_equality || PassesOneValue(*form)) ? std::move(form) : nullptr;
}

ExpressionPtr TimeOf(Workspace& workspace) {
  const duckdb::timestamp_tz_t now(duckdb::MetaTransaction::Get(workspace.connection()).start_timestamp);
  return duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::TIMESTAMPTZ(now));
}

// The form with the statement's own time.
ExpressionPtr SetClock(Workspace& workspace, const Expression& bound) {
  ExpressionPtr form = bound.Copy();
  duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
      form, [&](duckdb::BoundColumnRefExpression& column, ExpressionPtr& place) {
        if (column.binding == kClock) place = TimeOf(workspace);
      });
  FoldConstants(workspace.connection(), form);
  return form;
}

bool IsEquality(const QueryShape::Condition& condition, const OpenUse& use) {
  return use.is_negated ? condition.test == "<>" || condition.test == "!=" : condition.test == "=";
}

}  // namespace

std::string ParametersIn(std::string_view text, const ParameterValues& parameters) {
  std::string values;
  for (const auto& [number, value] : parameters) {
    if (text.contains("$" + dialect::ParameterNamed(number)))
      absl::StrAppend(&values, "$", number, "=", SerializeNode(value));
  }
  return values;
}

ConditionForm ConditionForms::Find(Workspace& workspace, const ReuseKey& settings,
                                   const QueryShape::Condition& condition, const OpenUse& use,
                                   const ParameterValues& parameters) {
  // A call or a cast can give text a length or a collation.
  if (use.type.id() == duckdb::LogicalTypeId::VARCHAR && !condition.is_literal) return nullptr;
  const std::string key = absl::StrCat(settings.digest(), use.type.ToString(), use.is_negated ? " not " : " ",
                                       condition.text, "\x01", ParametersIn(condition.text, parameters));
  std::shared_ptr<const Known> known = known_.Find(key);
  if (known && known->today && *known->today != workspace.Today()) known = nullptr;
  try {
    if (!known) known = Make(workspace, settings, key, condition, use, parameters);
    workspace.state().stability.reads_today |= known->today.has_value();
    SettingsWatch::Note(known->followed);
    if (!known->lacks_clock) return known->form;
    workspace.state().stability.stable = false;
    workspace.state().stability.other_input = "now()";
    return ConditionForm(
        Simplify(workspace.connection(), SetClock(workspace, *known->form), IsEquality(condition, use)).release());
  } catch (const std::exception&) {
    workspace.ThrowIfCanceled();
    // PlanCache::Plan finds out whether any other error is a bug that planning the text as it is would hide.
    if (!IsRefusal(embedded::CurrentDuckDbError())) throw;
    return nullptr;  // Binding the whole query gives the error its place in the text.
  }
}

std::shared_ptr<const ConditionForms::Known> ConditionForms::Make(Workspace& workspace, const ReuseKey& settings,
                                                                  const std::string& key,
                                                                  const QueryShape::Condition& condition,
                                                                  const OpenUse& use,
                                                                  const ParameterValues& parameters) {
  Stability& stability = workspace.state().stability;
  const OwnInputs own(stability);
  SettingsWatch watch;
  const auto simplify = [&](ExpressionPtr bound) {
    return bound ? Simplify(workspace.connection(), std::move(bound), IsEquality(condition, use)) : nullptr;
  };
  // A column stands for now(), so that nothing which is bound can rest on its value.
  ExpressionPtr form = BindForm(workspace, condition, use, parameters,
                                duckdb::BoundColumnRefExpression(duckdb::LogicalType::TIMESTAMP_TZ, kClock));
  if (form && std::ranges::contains(ColumnsUsedBy(*form), kClock)) {
    // Some rules of binding treat a column unlike a value, so the form must give what the value itself does.
    FoldConstants(workspace.connection(), form);
    ExpressionPtr of_value = BindForm(workspace, condition, use, parameters, *TimeOf(workspace));
    if (of_value) FoldConstants(workspace.connection(), of_value);
    of_value = simplify(std::move(of_value));
    if (!of_value || !Expression::Equals(of_value, simplify(SetClock(workspace, *form)))) form = nullptr;
  } else {
    form = simplify(std::move(form));
  }
  const bool lacks_clock = form && std::ranges::contains(ColumnsUsedBy(*form), kClock);
  workspace.ThrowIfCanceled();
  if (!settings.CoversAllInputs()) return std::make_shared<Known>(ConditionForm(form.release()), lacks_clock);
  const std::optional<int32_t> today = stability.reads_today ? std::optional(workspace.Today()) : std::nullopt;
  const memory::WorkingFor shared(memory::kNobody);
  auto known = std::make_shared<Known>(ConditionForm(form ? form->Copy().release() : nullptr), lacks_clock, today,
                                       watch.followed);
  known_.Insert(key, known, (lacks_clock ? kBytesPerFormWithClock : kBytesPerForm) + 3 * key.size());
  return known;
}

}  // namespace varve::sql
