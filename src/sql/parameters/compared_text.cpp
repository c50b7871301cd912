#include "sql/parameters/compared_text.h"

#include <duckdb/parser/expression/parameter_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/syntax.h"
#include "sql/parameters/use_order.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using embedded::TextLength;

constexpr const char* kMark = "\x01 the first use";

bool Compares(const duckdb::ParsedExpression& expression) {
  const ExpressionType test = expression.GetExpressionType();
  return expression.GetExpressionClass() == ExpressionClass::COMPARISON || test == ExpressionType::COMPARE_BETWEEN ||
         test == ExpressionType::COMPARE_IN || test == ExpressionType::COMPARE_NOT_IN;
}

// Returns whether it is an operand of a comparison, and marks it only then.
bool MarkFirstUse(duckdb::SQLStatement& statement, const std::string& number) {
  NumberUses(statement);
  const auto place_of = [&](const SyntaxVisitor::Expression& part) {
    const auto* use = dynamic_cast<const duckdb::ParameterExpression*>(part.get());
    return use && use->identifier == number ? std::optional(use->GetQueryLocation().GetIndex()) : std::nullopt;
  };
  duckdb::idx_t first = UINT64_MAX;
  SyntaxVisitor{.before_children = [&](SyntaxVisitor::Expression& part) {
    first = std::min(first, place_of(part).value_or(first));
  }}.Visit(statement);
  bool is_marked = false;
  SyntaxVisitor{.before_children = [&](SyntaxVisitor::Expression& part) {
    if (!Compares(*part)) return;
    duckdb::ParsedExpressionIterator::EnumerateChildren(*part, [&](SyntaxVisitor::Expression& operand) {
      if (place_of(operand) != first) return;
      operand = dialect::MakeConstant(kMark);
      is_marked = true;
    });
  }}.Visit(statement);
  return is_marked;
}

// A literal is trimmed where it meets a char. BETWEEN may have made two of the mark, and the first counts.
void FindMark(const Expression& expression, bool is_trimmed, std::optional<TextLength>& type) {
  const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&expression);
  if (!type && constant && constant->value.ToString() == kMark)
    type = is_trimmed ? TextLength{TextLength::kAny, true} : TextLength();
  if (expression.GetExpressionClass() != ExpressionClass::BOUND_CAST)
    is_trimmed = dialect::Calls(expression, {"rtrim"});
  duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                [&](const Expression& part) { FindMark(part, is_trimmed, type); });
}

void FindMark(duckdb::LogicalOperator& op, std::optional<TextLength>& type) {
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](auto* root) { FindMark(**root, false, type); });
  for (const auto& child : op.children) FindMark(*child, type);
}

}  // namespace

std::optional<TextLength> TypeOfComparedText(const duckdb::SQLStatement& statement, const std::string& number,
                                             const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind) {
  const auto marked = statement.Copy();
  if (!MarkFirstUse(*marked, number)) return std::nullopt;
  std::optional<TextLength> type;
  FindMark(*bind(*marked).plan, type);
  return type;
}

}  // namespace varve::sql
