#include "sql/dialect/numbers/unheld_numerics.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/planner/expression/list.hpp>

#include "pgtypes/dimensions.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/numbers/companions.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/numbers/place_finder.h"

namespace varve::sql::dialect {
namespace {

using duckdb::BoundCaseExpression;
using duckdb::BoundCastExpression;
using duckdb::BoundFunctionExpression;
using duckdb::ClientContext;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::LogicalType;

// It takes the float, has the narrowest decimal type, and always fails.
constexpr const char* kUnheldDecimal = "unheld_decimal";

void MarkConstant(Syntax& expression) {
  // Every other number with an exponent has been made exact by now.
  if (const auto* constant = dynamic_cast<duckdb::ConstantExpression*>(expression.get());
      constant && constant->value.type() == LogicalType::DOUBLE && !constant->value.IsNull()) {
    expression = MakeCall(kUnheldFloat, std::move(expression));
  }
  const auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get());
  const std::string* text =
      cast && duckdb::PostgresSpellings::IsOpenNumeric(cast->cast_type) ? TextOf(*cast->child) : nullptr;
  if (text && text->find_first_of("0123456789") == std::string::npos)
    expression = MakeCall(kUnheldFloat, std::move(expression));
}

void Unmark(Syntax& expression) {
  duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, [](Syntax& operand) { Unmark(operand); });
  if (auto* mark = AsCall(expression, {kUnheldFloat})) expression = Syntax(std::move(mark->children[0]));
}

// The operands that the binder gives one type.
std::vector<Syntax*> PeersIn(const Syntax& expression) {
  std::vector<Syntax*> peers;
  using enum ExpressionType;
  if (auto* choice = dynamic_cast<duckdb::CaseExpression*>(expression.get())) {
    for (duckdb::CaseCheck& check : choice->case_checks) peers.push_back(&check.then_expr);
    peers.push_back(&choice->else_expr);
  } else if (AsCall(expression, {"least", "greatest"}) ||
             std::ranges::contains(std::array{OPERATOR_COALESCE, COMPARE_BETWEEN, COMPARE_IN, COMPARE_NOT_IN},
                                   expression->GetExpressionType())) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, [&](Syntax& peer) { peers.push_back(&peer); });
  }
  return peers;
}

// What a choice may give. Empty for another expression.
std::vector<Bound*> AlternativesOf(Expression& number) {
  std::vector<Bound*> all;
  if (number.return_type.id() != duckdb::LogicalTypeId::DECIMAL) return all;
  if (auto* choice = dynamic_cast<BoundCaseExpression*>(&number)) {
    for (duckdb::BoundCaseCheck& check : choice->case_checks) all.push_back(&check.then_expr);
    all.push_back(&choice->else_expr);
  } else if (number.GetExpressionType() == ExpressionType::OPERATOR_COALESCE) {
    for (Bound& operand : number.Cast<duckdb::BoundOperatorExpression>().children) all.push_back(&operand);
  } else if (auto* cast = dynamic_cast<BoundCastExpression*>(&number); cast && !IsWrittenCast(*cast)) {
    all.push_back(&cast->child);
  }
  return all;
}

bool MayBeUnheld(const Bound& number) {
  return Calls(*number, {kUnheldDecimal}) ||
         std::ranges::any_of(AlternativesOf(*number), [](const Bound* one) { return MayBeUnheld(*one); });
}

// A column's fact is 1 if it is a choice that may give an unheld number, or a copy of one.
class ChoiceFinder : public ColumnFacts<int> {
 public:
  int Of(const Expression& number) const override {
    const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&number);
    return column ? OfColumn(column->binding).value_or(0) : MayBeUnheld(number.Copy());
  }

 private:
  int OfStored(const LogicalType&) const override { return 0; }
  int OfEither(int one, int other) const override { return one | other; }
};

// Gives the operands of comparisons, without the casts that the binder has added.
std::vector<Bound*> ComparedNumbers(Companions::Operator& plan) {
  std::vector<Bound*> all;
  const auto add = [&](Bound& operand) {
    auto* cast = dynamic_cast<BoundCastExpression*>(operand.get());
    all.push_back(cast && !IsWrittenCast(*cast) ? &cast->child : &operand);
  };
  ForEachOperator(plan, [&](Companions::Operator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(*op, [&](Bound* root) {
      duckdb::ExpressionIterator::EnumerateExpression(*root, [&](Expression& part) {
        const ExpressionClass kind = part.GetExpressionClass();
        if (kind == ExpressionClass::BOUND_COMPARISON || kind == ExpressionClass::BOUND_BETWEEN)
          duckdb::ExpressionIterator::EnumerateChildren(part, add);
      });
    });
    if (op->type != duckdb::LogicalOperatorType::LOGICAL_COMPARISON_JOIN) return;
    for (duckdb::JoinCondition& condition : op->Cast<duckdb::LogicalComparisonJoin>().conditions) {
      add(condition.left);
      add(condition.right);
    }
  });
  return all;
}

class Rewriter {
 public:
  Rewriter(duckdb::Binder& binder, Companions::Operator& plan)
      : binder_(binder), connection_(binder.context), plan_(plan) {}

  void Visit(Companions::Operator& op) const {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(*op, [&](Bound* root) { Rewrite(*root); });
    if (auto* join = dynamic_cast<duckdb::LogicalComparisonJoin*>(op.get())) {
      for (duckdb::JoinCondition& condition : join->conditions) MakeComparable({&condition.left, &condition.right});
    }
    if (op->type == duckdb::LogicalOperatorType::LOGICAL_ORDER_BY) MakeSortable(op);
  }

  // A comparison reads such a column through a companion, so the column is computed only if something else reads it.
  // Returns whether a comparison has thus gained a choice, which must still be visited.
  bool BringChoicesToComparisons() const {
    ChoiceFinder finder;
    finder.Visit(*plan_);
    bool has_changed = false;
    for (Bound* number : ComparedNumbers(plan_)) {
      if ((*number)->GetExpressionClass() != ExpressionClass::BOUND_COLUMN_REF || !finder.Of(**number)) continue;
      const Bound pair = PairBeside(**number, finder);
      const Bound as_float = BindCall(connection_, "struct_extract", pair->Copy(), BindConstant(1));
      Bound exact = BindCall(connection_, "struct_extract", pair->Copy(), BindConstant(2));
      *number = Rejoined(*as_float, std::move(exact));
      has_changed = true;
    }
    return has_changed;
  }

 private:
  Bound PairOf(const Expression& number) const {
    return BindCall(connection_, "row", AsFloat(number), AsDecimal(number));
  }

  Bound PairBeside(const Expression& column, const ChoiceFinder& finder) const {
    std::optional<Companions> pairs;
    const auto describe = [&](const Expression& number) {
      const auto* copy = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&number);
      Bound pair = copy && finder.Of(number) ? pairs->Of(copy->binding) : nullptr;
      return pair ? std::move(pair) : PairOf(number);
    };
    pairs.emplace(binder_, plan_, describe, PairOf(column)->return_type);
    Bound pair = describe(column);
    pairs->Finish();
    plan_->ResolveOperatorTypes();
    return pair;
  }

  // Gives the decimal, or the unheld number where the float is another.
  Bound Rejoined(const Expression& as_float, Bound exact) const {
    Bound is_unheld = IsOtherThan(as_float.Copy(), *exact);
    Bound unheld = BindCast(connection_, BindCall(connection_, kUnheldDecimal, as_float.Copy()), exact->return_type);
    return Unless(std::move(is_unheld), std::move(unheld), std::move(exact));
  }

  // A key that is not also selected is then never computed as a decimal.
  void MakeSortable(Companions::Operator& op) const {
    auto& sort = op->Cast<duckdb::LogicalOrder>();
    auto* input = dynamic_cast<duckdb::LogicalProjection*>(sort.children[0].get());
    if (input == nullptr || std::ranges::none_of(input->expressions, MayBeUnheld)) return;
    plan_->ResolveOperatorTypes();
    ProjectAbove(binder_, op, plan_);
    for (duckdb::BoundOrderByNode& order : sort.orders) {
      auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(order.expression.get());
      if (column == nullptr || column->binding.table_index != input->table_index) continue;
      Bound key = input->expressions[column->binding.column_index]->Copy();
      if (!MayBeUnheld(key)) continue;
      MakeComparable({&key});
      column->return_type = key->return_type;
      column->binding.column_index = input->expressions.size();
      input->expressions.push_back(std::move(key));
    }
  }

  void Rewrite(Bound& expression) const {
    std::vector<Bound*> operands;
    duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](Bound& operand) {
      Rewrite(operand);
      operands.push_back(&operand);
    });
    if (Calls(*expression, {kUnheldFloat})) {
      expression = Bound(std::move(*operands[0]));
      return;
    }
    if (std::ranges::none_of(operands, [](const Bound* operand) { return MayBeUnheld(*operand); })) return;
    if (expression->GetExpressionClass() == ExpressionClass::BOUND_CAST && expression->return_type.IsFloating()) {
      expression = BindCast(connection_, AsFloat(**operands[0]), expression->return_type);
    } else if (Calls(*expression, {"least", "greatest"})) {
      expression = Extreme(expression->Cast<BoundFunctionExpression>());
    } else if (expression->return_type == LogicalType::BOOLEAN && NameOf(*expression).empty() &&
               expression->GetExpressionClass() != ExpressionClass::BOUND_CAST && !expression->IsWindow()) {
      MakeComparable(operands);
    }
  }

  // The same choice among values of another type.
  Bound Convert(Bound number, const LogicalType& type, const std::function<Bound(Bound)>& convert) const {
    if (!MayBeUnheld(number) || Calls(*number, {kUnheldDecimal})) return convert(std::move(number));
    if (auto* cast = dynamic_cast<BoundCastExpression*>(number.get()))
      return Convert(std::move(cast->child), type, convert);
    for (Bound* one : AlternativesOf(*number)) *one = Convert(std::move(*one), type, convert);
    number->return_type = type;
    return number;
  }

  Bound AsFloat(const Expression& number) const {
    return Convert(number.Copy(), LogicalType::DOUBLE, [&](Bound one) {
      if (Calls(*one, {kUnheldDecimal})) return std::move(one->Cast<BoundFunctionExpression>().children[0]);
      // Equal numbers give equal floats if they come from one type.
      return BindCast(connection_, BindCast(connection_, std::move(one), number.return_type), LogicalType::DOUBLE);
    });
  }

  // No unheld number is zero, so zero stands in for them.
  Bound AsDecimal(const Expression& number) const {
    return Convert(number.Copy(), number.return_type, [&](Bound one) {
      return BindCast(connection_, Calls(*one, {kUnheldDecimal}) ? BindConstant(0) : std::move(one),
                      number.return_type);
    });
  }

  Bound IsOtherThan(Bound as_float, const Expression& decimal) const {
    return duckdb::make_uniq<duckdb::BoundComparisonExpression>(
        ExpressionType::COMPARE_DISTINCT_FROM, std::move(as_float),
        BindCast(connection_, decimal.Copy(), LogicalType::DOUBLE));
  }

  static Bound Unless(Bound test, Bound instead, Bound value) {
    return duckdb::make_uniq<BoundCaseExpression>(std::move(test), std::move(instead), std::move(value));
  }

  Bound Extreme(const BoundFunctionExpression& call) const {
    const Bound null = BindConstant(duckdb::Value(call.return_type));
    Bound exact = call.Copy();
    Arguments floats;
    for (Bound& operand : exact->Cast<BoundFunctionExpression>().children) {
      floats.push_back(AsFloat(*operand));
      if (!MayBeUnheld(operand)) continue;
      Bound decimal = AsDecimal(*operand);
      Bound is_unheld = IsOtherThan(floats.back()->Copy(), *decimal);
      operand = Unless(std::move(is_unheld), null->Copy(), std::move(decimal));
    }
    return Rejoined(*BindCall(connection_, call.function.name, std::move(floats)), std::move(exact));
  }

  // Floats order an unheld number among exact ones, and decimals order what floats cannot tell apart.
  void MakeComparable(const std::vector<Bound*>& operands) const {
    bool has_unheld = false;
    bool floats_suffice = false;
    for (Bound* operand : operands) {
      if (!MayBeUnheld(*operand)) continue;
      // A constant that turns out to be exact leaves a plain comparison, which can skip files.
      if (auto exact = ValueOf(connection_, **operand)) {
        *operand = BindConstant(*std::move(exact));
      } else {
        has_unheld = true;
        floats_suffice |= operands.size() == 2 && ValueOf(connection_, *AsFloat(**operand));
      }
    }
    if (!has_unheld) return;
    for (Bound* operand : operands) {
      Bound key = AsFloat(**operand);
      if (!floats_suffice) {
        Bound is_null = BindTest(ExpressionType::OPERATOR_IS_NULL, key->Copy());
        Bound pair = BindCall(connection_, "row", std::move(key), AsDecimal(**operand));
        Bound null = BindConstant(duckdb::Value(pair->return_type));
        key = Unless(std::move(is_null), std::move(null), std::move(pair));
      }
      *operand = std::move(key);
    }
  }

  duckdb::Binder& binder_;
  ClientContext& connection_;
  Companions::Operator& plan_;
};

// What a float may have been made of.
struct Origins {
  Origins operator|(Origins other) const {
    return {unheld || other.unheld, exact || other.exact, long_exact || other.long_exact, real || other.real};
  }
  bool operator==(const Origins&) const = default;
  // PostgreSQL would have an exact number here.
  bool is_mixed() const { return unheld && exact && !real; }

  bool unheld = false;
  bool exact = false;
  bool long_exact = false;  // It may have more digits than a float gives back.
  bool real = false;        // It is a float in PostgreSQL too.
};

class MixFinder : public ColumnFacts<Origins> {
 public:
  // A column of floats gives each row of the VALUES that are inserted into it its type.
  void Check(LogicalOperator& op, bool is_inserted = false) const {
    using enum duckdb::LogicalOperatorType;
    const bool has_own_type =
        is_inserted && (op.type == LOGICAL_EXPRESSION_GET ||
                        (op.type == LOGICAL_PROJECTION && op.children[0]->type == LOGICAL_EXPRESSION_GET));
    for (const auto& child : op.children) Check(*child, has_own_type || op.type == LOGICAL_INSERT);
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(op, [&](Bound* root) { Check(**root); });
    if (has_own_type) return;
    for (const duckdb::ColumnBinding column : op.GetColumnBindings()) RefuseLong(OfColumn(column).value_or(Origins()));
  }

 private:
  static bool HasFloats(const LogicalType& type) {
    return duckdb::TypeVisitor::Contains(type, [](const LogicalType& part) { return part.IsFloating(); });
  }

  static bool IsLong(const Expression& exact) {
    constexpr int kFloatDigits = std::numeric_limits<double>::digits10;
    const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&exact);
    const LogicalType& type = pgtypes::InnermostElement(exact.return_type);
    if (!IsExact(KindOf(type))) return true;
    if (!constant || exact.return_type.IsNested()) return DigitsOf(type).all() > kFloatDigits;
    return !constant->value.IsNull() && CountDigits(Trimmed(DecimalOf(constant->value)).digits) > kFloatDigits;
  }

  Origins Of(const Expression& value) const override {
    if (!HasFloats(value.return_type)) return {};
    if (Calls(value, {kUnheldFloat})) return {.unheld = true};
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value))
      return OfColumn(column->binding).value_or(OfStored(value.return_type));
    if (const auto* cast = dynamic_cast<const BoundCastExpression*>(&value); cast && !IsWrittenCast(*cast)) {
      const LogicalType& from = pgtypes::InnermostElement(cast->child->return_type);
      if (from == LogicalType::SQLNULL || IsText(from)) return {};
      if (!HasFloats(from)) return {.exact = true, .long_exact = IsLong(*cast->child)};
    }
    if (const auto* constant = dynamic_cast<const duckdb::BoundConstantExpression*>(&value))
      return {.real = !constant->value.IsNull()};
    Origins all = OfOperands(value);
    if (IsWrittenCast(value) || !AnyOperand(value, [](const Expression& part) { return HasFloats(part.return_type); }))
      all.real = true;
    // Such a product is unheld itself.
    if (Calls(value, {"*", "/", kCheckedDivide}) && AnyOperand(value, [&](auto& part) { return IsUnheld(part); }))
      all.long_exact = false;
    return all;
  }
  Origins OfStored(const LogicalType& type) const override { return {.real = HasFloats(type)}; }
  Origins OfEither(Origins one, Origins other) const override { return one | other; }

  Origins OfOperands(const Expression& value) const {
    Origins all;
    duckdb::ExpressionIterator::EnumerateChildren(value, [&](const Expression& operand) { all = all | Of(operand); });
    return all;
  }
  bool IsUnheld(const Expression& value) const { return Of(value) == Origins{.unheld = true}; }

  [[noreturn]] static void Refuse() {
    throw Error(sqlstate::kNotSupported,
                "NaN, infinity or a constant of over 38 digits would make a float of an exact number here; write NULL "
                "or a large exact number, or cast to DOUBLE PRECISION");
  }
  static void RefuseLong(Origins origins) {
    if (origins.is_mixed() && origins.long_exact) Refuse();
  }

  // A short number may pass through a float and be compared as one, but nothing may be computed from it there.
  void Check(const Expression& value) const {
    duckdb::ExpressionIterator::EnumerateChildren(value, [&](const Expression& operand) { Check(operand); });
    const ExpressionClass kind = value.GetExpressionClass();
    if (kind == ExpressionClass::BOUND_COMPARISON || kind == ExpressionClass::BOUND_COLUMN_REF) return;
    RefuseLong(HasFloats(value.return_type) ? Of(value) : OfOperands(value));
    const bool computes = value.return_type.IsFloating() && !NameOf(value).empty() && !value.IsFoldable() &&
                          !Calls(value, {"least", "greatest", "min", "max", "first", "any_value", "abs", "error"});
    if (computes && !Of(value).real && AnyOperand(value, [&](auto& operand) { return Of(operand).is_mixed(); }))
      Refuse();
  }
};

}  // namespace

void PlaceUnheldOperands(Syntax& expression) {
  const auto is_marked = [](const Syntax* operand) { return AsCall(*operand, {kUnheldFloat}) != nullptr; };
  if (auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get())) {
    if (pgtypes::InnermostElement(cast->cast_type).IsFloating()) Unmark(cast->child);
    if (duckdb::PostgresSpellings::IsOpenNumeric(cast->cast_type) && is_marked(&cast->child))
      expression = Syntax(std::move(cast->child));
  } else if (auto* call = AsCall(expression, {"-", kAsNumeric, kExactParameter});
             call && call->children.size() == 1 && is_marked(&call->children[0])) {
    Unmark(call->children[0]);
    expression =
        MakeCall(kUnheldFloat, AsCall(expression, {"-"}) ? std::move(expression) : std::move(call->children[0]));
  }
  const std::vector<Syntax*> peers = PeersIn(expression);
  // A choice among constants stays a float, so that it can be shown.
  const auto is_constant = [&](const Syntax* peer) {
    return is_marked(peer) || (*peer)->GetExpressionClass() == ExpressionClass::CONSTANT;
  };
  if (std::ranges::all_of(peers, is_constant)) return;
  for (Syntax* peer : peers) {
    if (auto* mark = AsCall(*peer, {kUnheldFloat})) mark->function_name = kUnheldDecimal;
  }
}

void ResolveUnheldNumerics(duckdb::Binder& binder, Companions::Operator& plan) {
  if (!HasExpression(*plan, [](const Expression& part) { return Calls(part, {kUnheldFloat, kUnheldDecimal}); })) return;
  plan->ResolveOperatorTypes();
  MixFinder finder;
  finder.Visit(*plan);
  finder.Check(*plan);
  const Rewriter rewriter(binder, plan);
  const auto rewrite = [&] {
    ForEachOperator(plan, [&](Companions::Operator& op) { rewriter.Visit(op); });
    plan->ResolveOperatorTypes();
  };
  rewrite();
  if (rewriter.BringChoicesToComparisons()) rewrite();
}

void AddUnheldNumerics(Rules& rules) {
  rules.OnExpression(MarkConstant);
  rules.OnExpression(PlaceUnheldOperands);
  rules.Add(duckdb::ScalarFunction(kUnheldFloat, {LogicalType::DOUBLE}, LogicalType::DOUBLE,
                                   duckdb::ScalarFunction::NopFunction));
  rules.Add(ByRow(kUnheldDecimal, {LogicalType::DOUBLE}, LogicalType::DECIMAL(1, 0), [](Row row) -> int16_t {
    throw Error(sqlstate::kOutOfRange,
                "NUMERIC cannot hold {} beside exact numbers; write NULL, or cast it to DOUBLE PRECISION",
                row.Get<double>(0));
  }));
}

}  // namespace varve::sql::dialect
