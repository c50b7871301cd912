#include "sql/parameters/kind_of_text.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <absl/strings/numbers.h>

#include <map>
#include <ranges>
#include <set>

#include "base/fallback.h"
#include "embedded/instance.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/syntax.h"
#include "sql/dialect/text_lengths.h"
#include "sql/parameters/use_order.h"
#include "sql/parse/trees.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using dialect::Syntax;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using embedded::TextLength;

constexpr const char* kMarkOfOperand = "\x01 the first use, as an operand";
constexpr const char* kMarkOfColumn = "\x01 the first use, as a column";
constexpr const char* kMarkOfType = "\x01 the type of the first use";

bool IsListTest(const duckdb::ParsedExpression& expression) {
  const ExpressionType test = expression.GetExpressionType();
  return test == ExpressionType::COMPARE_IN || test == ExpressionType::COMPARE_NOT_IN;
}

bool TypesItsOperands(const duckdb::ParsedExpression& expression) {
  using enum ExpressionClass;
  return std::ranges::contains(std::array{COMPARISON, BETWEEN, FUNCTION, SUBQUERY}, expression.GetExpressionClass()) ||
         IsListTest(expression);
}

// Of a written cast to char(n) or varchar(n), this is the plain cast inside the calls that cut and pad it.
duckdb::ParsedExpression& WithoutLength(const Syntax& value) {
  if (!dialect::AsCall(value, {embedded::kFitTextFunction})) return *value;
  duckdb::ParsedExpression* inner = value.get();
  for (;;) {
    const auto* call = dynamic_cast<duckdb::FunctionExpression*>(inner);
    if (call == nullptr || call->children.empty()) return *inner;
    inner = call->children[0].get();
  }
}

// An expression with the type that `user` gives to that operand. Null if the operand is compared or taken as text.
const duckdb::ParsedExpression* OfSameType(const Syntax& user, const Syntax& operand) {
  if (IsListTest(*user)) {
    const auto& operands = user->Cast<duckdb::OperatorExpression>().children;
    const auto constants = std::ranges::count_if(operands | std::views::drop(1), &duckdb::ParsedExpression::IsScalar);
    return constants > 1 && operand != operands[0] ? operands[0].get() : nullptr;
  }
  const ExpressionType type = WithoutLength(user).GetExpressionType();
  const bool keeps_type =
      IsChoice(*user) || type == ExpressionType::OPERATOR_CAST || type == ExpressionType::WINDOW_LAG ||
      type == ExpressionType::WINDOW_LEAD ||
      dialect::AsCall(user, {"array_append", "array_prepend", "pg_prepend_quoted", "array_remove", "array_replace"});
  return keeps_type ? user.get() : nullptr;
}

// CASE WHEN mark = type of `typed` THEN value END
Syntax WithMarkedType(Syntax value, const duckdb::ParsedExpression& typed) {
  auto type = duckdb::make_uniq<duckdb::CastExpression>(duckdb::LogicalType::VARCHAR,
                                                        dialect::MakeCall(dialect::kTypeOfText, typed.Copy()));
  auto marked = duckdb::make_uniq<duckdb::CaseExpression>();
  marked->alias = value->alias;
  marked->case_checks.push_back(
      {duckdb::make_uniq<duckdb::ComparisonExpression>(ExpressionType::COMPARE_EQUAL,
                                                       dialect::MakeConstant(kMarkOfType), std::move(type)),
       std::move(value)});
  marked->else_expr = dialect::MakeConstant(duckdb::Value());
  return marked;
}

using Place = duckdb::idx_t;

// Empty unless it is a use of that parameter.
std::optional<Place> PlaceOf(const Syntax& part, const std::string& number) {
  const auto* use = dynamic_cast<const duckdb::ParameterExpression*>(part.get());
  return use && use->identifier == number ? std::optional(use->GetQueryLocation().GetIndex()) : std::nullopt;
}

std::set<Place> PlaceUses(duckdb::SQLStatement& statement, const std::string& number) {
  NumberUses(statement);
  std::set<Place> places;
  SyntaxVisitor{.before_children = [&](Syntax& part) {
    if (const auto place = PlaceOf(part, number)) places.insert(*place);
  }}.Visit(statement);
  return places;
}

void MarkFirstUse(duckdb::SQLStatement& statement, const std::string& number) {
  const std::set<Place> places = PlaceUses(statement, number);
  const auto is_first = [&](const Syntax& part) { return !places.empty() && PlaceOf(part, number) == *places.begin(); };
  // A key of GROUP BY shares its place with the column that is written alike, so there may be several.
  std::map<Syntax*, Syntax*> users;
  SyntaxVisitor{.before_children = [&](Syntax& part) {
    if (is_first(part)) users.try_emplace(&part, nullptr);
    duckdb::ParsedExpressionIterator::EnumerateChildren(WithoutLength(part), [&](Syntax& operand) {
      if (is_first(operand)) users.try_emplace(&operand, &part);
    });
  }}.Visit(statement);
  for (const auto& [use, user] : users) {
    if (const duckdb::ParsedExpression* typed = user ? OfSameType(*user, *use) : nullptr) {
      *user = WithMarkedType(std::move(*user), *typed);
    } else {
      Syntax mark = dialect::MakeConstant(user && TypesItsOperands(**user) ? kMarkOfOperand : kMarkOfColumn);
      mark->alias = (*use)->alias;
      *use = std::move(mark);
    }
  }
}

// What gives its type to an untyped array among the operands of `user`. Null if nothing does.
Syntax PeerOfArray(const duckdb::ParsedExpression& user) {
  using enum ExpressionClass;
  Syntax peer;
  if (IsChoice(user)) {
    peer = user.Copy();
    duckdb::ParsedExpressionIterator::EnumerateChildren(*peer, [](Syntax& operand) {
      if (operand->GetExpressionClass() == PARAMETER) operand = dialect::MakeConstant(duckdb::Value());
    });
  } else if (TypesItsOperands(user)) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(user, [&](const duckdb::ParsedExpression& operand) {
      if (!peer && !std::ranges::contains(std::array{CONSTANT, PARAMETER}, operand.GetExpressionClass()))
        peer = operand.Copy();
    });
  }
  return peer;
}

// Empty unless it is a constant.
std::string TextOf(const Expression& value) {
  if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&value)) return TextOf(*cast->child);
  const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&value);
  return constant ? constant->value.ToString() : "";
}

TextLength KindWithOid(pgtypes::TypeOid oid) {
  const pgtypes::TypeOid text = pgtypes::ElementOid(oid).value_or(oid);
  return text == pgtypes::oid::kText ? TextLength() : TextLength{TextLength::kAny, text == pgtypes::oid::kBpchar};
}

// A literal is trimmed where it meets a char. What it meets inside an array or a row does not show.
std::optional<TextLength> KindOfOperand(const Expression* user) {
  if (user == nullptr) return TextLength();
  if (dialect::Calls(*user, {"rtrim"}) && !user->GetQueryLocation().IsValid())
    return TextLength{TextLength::kAny, true};
  bool is_nested = user->return_type.IsNested();
  duckdb::ExpressionIterator::EnumerateChildren(
      *user, [&](const Expression& operand) { is_nested |= operand.return_type.IsNested(); });
  return is_nested ? std::nullopt : std::optional(TextLength());
}

// BETWEEN may have made two of the mark, and the first counts.
void FindMark(const Expression& expression, const Expression* user, std::optional<TextLength>& kind) {
  if (kind) return;
  const auto* test = dynamic_cast<const duckdb::BoundComparisonExpression*>(&expression);
  if (test && TextOf(*test->left) == kMarkOfType) {
    if (pgtypes::TypeOid oid = 0; absl::SimpleAtoi(TextOf(*test->right), &oid)) kind = KindWithOid(oid);
  } else if (TextOf(expression) == kMarkOfOperand) {
    kind = KindOfOperand(user);
  } else {
    duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                  [&](const Expression& part) { FindMark(part, &expression, kind); });
  }
}

// So it is in VALUES or a set operation, if another row or side has a char.
bool MakesMarkedColumnChar(const duckdb::LogicalOperator& op, const Expression& value) {
  if (!dialect::Calls(value, {embedded::kFitTextFunction})) return false;
  const auto& operands = value.Cast<duckdb::BoundFunctionExpression>().children;
  if (TextOf(*operands[1]) != std::to_string(TextLength::kAny)) return false;
  const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(operands[0].get());
  const bool is_projected =
      column && op.children.size() == 1 && op.children[0]->type == duckdb::LogicalOperatorType::LOGICAL_PROJECTION;
  return TextOf(is_projected ? *op.children[0]->expressions[column->binding.column_index] : *operands[0]) ==
         kMarkOfColumn;
}

void FindMark(duckdb::LogicalOperator& op, std::optional<TextLength>& kind) {
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](auto* root) {
    if (MakesMarkedColumnChar(op, **root)) kind = TextLength{TextLength::kAny, true};
    FindMark(**root, nullptr, kind);
  });
  for (const auto& child : op.children) FindMark(*child, kind);
}

}  // namespace

bool IsChoice(const duckdb::ParsedExpression& expression) {
  const auto* call = dynamic_cast<const duckdb::FunctionExpression*>(&expression);
  const std::string_view name = call ? dialect::WrittenName(call->function_name) : "";
  return expression.GetExpressionClass() == ExpressionClass::CASE ||
         expression.GetExpressionType() == ExpressionType::OPERATOR_COALESCE ||
         expression.GetExpressionType() == ExpressionType::ARRAY_CONSTRUCTOR || name == "greatest" || name == "least" ||
         name == "nullif" || name == "list_value";
}

std::optional<TextLength> KindOfText(const duckdb::SQLStatement& statement, const std::string& number,
                                     const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind) {
  const auto marked = statement.Copy();
  MarkFirstUse(*marked, number);
  std::optional<TextLength> kind;
  FindMark(*bind(*marked).plan, kind);
  return kind;
}

std::optional<TextLength> KindOfElements(const ParsedQuery& query, size_t index,
                                         const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind) {
  const std::string number = std::to_string(index + 1);
  const auto numbered = TreeOf(query)->Copy();
  for (const Place place : PlaceUses(*numbered, number)) {
    const auto marked = numbered->Copy();
    std::optional<TextLength> kind;
    bool has_mark = false;
    // The inside comes first, so that what replaces a use is not visited.
    SyntaxVisitor{.after_children = [&](Syntax& user) {
      if (const Syntax* array = ParameterOfAny(*user); array && PlaceOf(*array, number) == place) {
        DropAny(user);
        user->Cast<duckdb::ComparisonExpression>().right = dialect::MakeConstant(kMarkOfOperand);
        has_mark = true;
      }
      duckdb::ParsedExpressionIterator::EnumerateChildren(*user, [&](Syntax& operand) {
        if (PlaceOf(operand, number) != place) return;
        const Syntax peer = PeerOfArray(*user);
        if (user->GetExpressionClass() == ExpressionClass::CAST && query.cast_arrays.contains(index)) {
          kind = KindWithOid(query.cast_arrays.at(index));
        } else if (peer && peer->GetExpressionClass() == ExpressionClass::LAMBDA) {
          kind = TextLength();  // As in x LIKE ANY($1).
        } else if (peer) {
          operand = WithMarkedType(operand->Copy(), *peer);
          has_mark = true;
        }
      });
    }}.Visit(*marked);
    try {
      if (!kind && has_mark) FindMark(*bind(*marked).plan, kind);
    } catch (...) {
      // The statement binds without the mark, so only this use fails to tell.
      if (!IsRefusal(embedded::CurrentDuckDbError())) throw;
    }
    if (kind) return kind;
  }
  return std::nullopt;
}

}  // namespace varve::sql
