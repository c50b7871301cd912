#include "sql/parameters/kind_of_text.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/logical_operator_visitor.hpp>

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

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

// By the label that follows the text of each mark.
using MarkedKinds = std::map<std::string, TextLength>;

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
Syntax WithMarkedType(Syntax value, const duckdb::ParsedExpression& typed, const std::string& label = "") {
  auto type = duckdb::make_uniq<duckdb::CastExpression>(duckdb::LogicalType::VARCHAR,
                                                        dialect::MakeCall(dialect::kTypeOfText, typed.Copy()));
  auto marked = duckdb::make_uniq<duckdb::CaseExpression>();
  marked->alias = value->alias;
  marked->case_checks.push_back(
      {duckdb::make_uniq<duckdb::ComparisonExpression>(ExpressionType::COMPARE_EQUAL,
                                                       dialect::MakeConstant(kMarkOfType + label), std::move(type)),
       std::move(value)});
  marked->else_expr = dialect::MakeConstant(duckdb::Value());
  return marked;
}

// Gives a test of whether an expression is that use.
auto FindFirstUse(duckdb::SQLStatement& statement, const std::string& number) {
  NumberUses(statement);
  const auto place_of = [number](const Syntax& part) {
    const auto* use = dynamic_cast<const duckdb::ParameterExpression*>(part.get());
    return use && use->identifier == number ? std::optional(use->GetQueryLocation().GetIndex()) : std::nullopt;
  };
  duckdb::idx_t first = UINT64_MAX;
  SyntaxVisitor{.before_children = [&](Syntax& part) {
    first = std::min(first, place_of(part).value_or(first));
  }}.Visit(statement);
  return [=](const Syntax& part) { return first == place_of(part); };
}

void MarkFirstUse(duckdb::SQLStatement& statement, const std::string& number) {
  const auto is_first = FindFirstUse(statement, number);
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
void FindMarks(const Expression& expression, const Expression* user, MarkedKinds& kinds) {
  const auto* test = dynamic_cast<const duckdb::BoundComparisonExpression*>(&expression);
  const std::string text = TextOf(test ? *test->left : expression);
  if (std::string_view label = text; test && absl::ConsumePrefix(&label, kMarkOfType)) {
    if (pgtypes::TypeOid oid = 0; absl::SimpleAtoi(TextOf(*test->right), &oid)) kinds.emplace(label, KindWithOid(oid));
  } else if (!test && absl::ConsumePrefix(&label, kMarkOfOperand)) {
    if (const auto kind = KindOfOperand(user)) kinds.emplace(label, *kind);
  } else {
    duckdb::ExpressionIterator::EnumerateChildren(expression,
                                                  [&](const Expression& part) { FindMarks(part, &expression, kinds); });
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

void FindMarks(duckdb::LogicalOperator& op, MarkedKinds& kinds) {
  duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](auto* root) {
    if (MakesMarkedColumnChar(op, **root)) kinds[""] = TextLength{TextLength::kAny, true};
    FindMarks(**root, nullptr, kinds);
  });
  for (const auto& child : op.children) FindMarks(*child, kinds);
}

// A copy of a statement with the uses of all its untyped arrays marked, so that one binding serves however many.
class MarkedArrays {
 public:
  MarkedArrays(const ParsedQuery& query, const std::set<size_t>& arrays, bool is_plain)
      : query_(query), arrays_(arrays), statement_(TreeOf(query)->Copy()) {
    NumberUses(*statement_);
    // The outside comes first, so that a peer is copied before it has marks of its own.
    std::vector<std::pair<Syntax*, Syntax>> replacements;
    SyntaxVisitor{.before_children = [&](Syntax& user) {
      if (auto replacement = NoteOperands(*user, !is_plain)) replacements.push_back(*std::move(replacement));
    }}.Visit(*statement_);
    for (auto& [use, marked] : replacements) *use = std::move(marked);
    SyntaxVisitor{.after_children = [&](Syntax& part) { MarkAny(part, is_plain); }}.Visit(*statement_);
  }

  KindsByIndex Kinds(const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind) const {
    std::optional<MarkedKinds> marked;
    KindsByIndex kinds;
    for (const Use& use : uses_ | std::views::values) {
      if (use.kind || use.is_unmarked) kinds.emplace(use.index, use.kind);
      if (kinds.contains(use.index)) continue;
      if (!marked) FindMarks(*bind(*statement_).plan, marked.emplace());
      if (marked->contains(use.label)) kinds.emplace(use.index, marked->at(use.label));
    }
    return kinds;
  }

 private:
  struct Use {
    size_t index = 0;
    std::optional<TextLength> kind;  // If the syntax tells.
    std::string label;
    bool is_unmarked = false;  // It would tell, but this copy has no mark for it.
  };

  // Empty unless it is one of the arrays.
  std::optional<size_t> IndexOf(const Syntax& part) const {
    const auto* use = dynamic_cast<const duckdb::ParameterExpression*>(part.get());
    const size_t index = use ? std::stoul(use->identifier) - 1 : SIZE_MAX;
    return arrays_.contains(index) ? std::optional(index) : std::nullopt;
  }

  static size_t PlaceOf(const Syntax& use) { return use->GetQueryLocation().GetIndex(); }

  // The arrays among them share one mark. Gives the use that is to carry it, and what to put in its place.
  std::optional<std::pair<Syntax*, Syntax>> NoteOperands(duckdb::ParsedExpression& user, bool marks_peers) {
    std::vector<Syntax*> uses;
    duckdb::ParsedExpressionIterator::EnumerateChildren(user, [&](Syntax& operand) {
      if (IndexOf(operand)) uses.push_back(&operand);
    });
    if (uses.empty()) return std::nullopt;
    const Syntax peer = PeerOfArray(user);
    std::optional<TextLength> kind;
    const auto cast = query_.cast_arrays.find(IndexOf(*uses[0]).value());
    if (user.GetExpressionClass() == ExpressionClass::CAST && cast != query_.cast_arrays.end())
      kind = KindWithOid(cast->second);
    if (peer && peer->GetExpressionClass() == ExpressionClass::LAMBDA) kind = TextLength();  // As in x LIKE ANY($1).
    if (!kind && !peer) return std::nullopt;
    const std::string label = std::to_string(PlaceOf(*uses[0]));
    for (const Syntax* use : uses) uses_[PlaceOf(*use)] = {IndexOf(*use).value(), kind, label, !kind && !marks_peers};
    if (kind || !marks_peers) return std::nullopt;
    return std::pair(uses[0], WithMarkedType((*uses[0])->Copy(), *peer, label));
  }

  void MarkAny(Syntax& part, bool is_plain) {
    const Syntax* array = ParameterOfAny(*part);
    const std::optional<size_t> index = array ? IndexOf(*array) : std::nullopt;
    if (!index) return;
    const std::string label = is_plain ? part->ToString() : std::to_string(PlaceOf(*array));
    uses_[PlaceOf(*array)] = {*index, std::nullopt, label};
    DropAny(part);
    part->Cast<duckdb::ComparisonExpression>().right = dialect::MakeConstant(kMarkOfOperand + label);
  }

  const ParsedQuery& query_;
  const std::set<size_t>& arrays_;
  const duckdb::unique_ptr<duckdb::SQLStatement> statement_;
  std::map<size_t, Use> uses_;  // By their places. Only those that may tell.
};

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
  MarkedKinds kinds;
  FindMarks(*bind(*marked).plan, kinds);
  return kinds.contains("") ? std::optional(kinds.at("")) : std::nullopt;
}

KindsByIndex KindsOfElements(const ParsedQuery& query, const std::set<size_t>& arrays,
                             const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind) {
  // Marks may be refused where a constant must be, or where expressions must be alike, as a key and its repeat in
  // HAVING. The plain ones are only those of ANY, and keep alike what is written alike.
  for (const bool is_plain : {false, true}) {
    try {
      return MarkedArrays(query, arrays, is_plain).Kinds(bind);
    } catch (...) {
      if (!IsRefusal(embedded::CurrentDuckDbError())) throw;
    }
  }
  KindsByIndex unknown;
  for (const size_t index : arrays) unknown[index] = std::nullopt;
  return unknown;
}

}  // namespace varve::sql
