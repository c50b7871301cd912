#include "sql/plans/condition_forms.h"

#include <duckdb/optimizer/optimizer.hpp>
#include <duckdb/parser/expression/bound_expression.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_binder/constant_binder.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/logical_projection.hpp>

#include <absl/strings/str_cat.h>

#include "sql/bind/dialect_scope.h"
#include "sql/dialect/numbers/array_places.h"
#include "sql/parse/trees.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionType;

constexpr size_t kBytesPerForm = 1024;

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

ExpressionPtr BindForm(Workspace& workspace, const QueryShape::Condition& condition, const OpenUse& use,
                       ParameterValues parameters) {
  duckdb::ClientContext& connection = workspace.connection();
  const auto scope = DialectScope(connection);
  const auto tree = ParseTree("SELECT x " + condition.text,
                              duckdb::PostgresDialect::IsActive() ? Dialect::kPostgres : Dialect::kDuckDb);
  auto term = tree->Cast<duckdb::SelectStatement>().node->Cast<duckdb::SelectNode>().select_list.at(0)->Copy();
  term->ClearAlias();
  auto* operand = OperandOf(*term);
  if (operand == nullptr || (*operand)->GetExpressionClass() != duckdb::ExpressionClass::COLUMN_REF) return nullptr;
  *operand = duckdb::make_uniq<duckdb::BoundExpression>(
      duckdb::make_uniq<duckdb::BoundColumnRefExpression>(use.type, duckdb::ColumnBinding(0, 0)));
  if (const ExpressionType test = term->GetExpressionType(); use.is_negated) {
    term->SetExpressionTypeUnsafe(test == ExpressionType::COMPARE_IN ? ExpressionType::COMPARE_NOT_IN
                                                                     : duckdb::NegateComparisonExpression(test));
  }
  const bool is_equality = term->GetExpressionType() == ExpressionType::COMPARE_EQUAL;

  duckdb::BoundParameterMap values(parameters);
  const auto binder = duckdb::Binder::CreateBinder(connection);
  binder->parameters = &values;
  Stability& stability = workspace.state().stability;
  binder->SetCatalogLookupCallback([&stability](duckdb::CatalogEntry& entry) { stability.NoteLookup(entry); });
  // In a filter, the rewriter could make false of NULL.
  duckdb::LogicalProjection holder(0, ListOf(duckdb::ConstantBinder(*binder, connection, "WHERE").Bind(term)));
  stability.NoteExpression(*holder.expressions[0]);
  duckdb::Optimizer(*binder, connection).rewriter.VisitOperator(holder);
  ExpressionPtr& form = holder.expressions[0];
  return !form->IsFoldable() && IsPlain(*form) && (!is_equality || PassesOneValue(*form)) ? std::move(form) : nullptr;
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
  if (const auto known = known_.Find(key)) return *known;

  ExpressionPtr bound;
  try {
    bound = BindForm(workspace, condition, use, parameters);
  } catch (const std::exception&) {
    return nullptr;  // Binding the whole query gives the error its place in the text.
  }
  workspace.ThrowIfCanceled();
  if (!settings.CoversAllInputs() || workspace.state().stability.reads_today) return ConditionForm(bound.release());
  const memory::WorkingFor shared(memory::kNobody);
  const auto form = std::make_shared<ConditionForm>(bound ? bound->Copy().release() : nullptr);
  known_.Insert(key, form, kBytesPerForm + 3 * key.size());
  return *form;
}

}  // namespace varve::sql
