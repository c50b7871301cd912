#include "sql/dialect/numbers/row_places.h"

#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/operator/logical_window.hpp>

#include "base/error.h"
#include "catalog/stored_places.h"
#include "embedded/numeric_type.h"
#include "sql/dialect/lambdas.h"
#include "sql/dialect/numbers/array_places.h"
#include "sql/dialect/numbers/column_scales.h"
#include "sql/dialect/numbers/companions.h"
#include "sql/dialect/numbers/faint_numbers.h"
#include "sql/dialect/numbers/inner_places.h"
#include "sql/dialect/numbers/inner_routes.h"
#include "sql/dialect/numbers/lost_places.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/numbers/placed_numbers.h"
#include "sql/dialect/numbers/unknown_places.h"
#include "sql/dialect/numbers/zero_tests.h"
#include "sql/dialect/syntax.h"
#include "sql/dialect/text_output.h"
#include "sql/scan_columns.h"

namespace varve::sql::dialect {
namespace {

using duckdb::BoundCaseExpression;
using duckdb::BoundFunctionExpression;
using duckdb::BoundWindowExpression;
using duckdb::Expression;
using duckdb::ExpressionType;
using duckdb::LogicalType;
using Operator = Companions::Operator;

template <typename... Operand>
Bound Call(std::string_view name, Operand... operands) {
  const duckdb::ScalarFunction& function = PlacedFunction(name);
  return duckdb::make_uniq<BoundFunctionExpression>(function.return_type, function, ArgumentsOf(std::move(operands)...),
                                                    nullptr);
}

Bound Integer(int number) { return BindConstant(duckdb::Value::INTEGER(number)); }

bool IsOfRows(const Expression& call) {
  return call.GetExpressionClass() == duckdb::ExpressionClass::BOUND_AGGREGATE ||
         call.GetExpressionClass() == duckdb::ExpressionClass::BOUND_WINDOW;
}

// The first argument of an aggregate or a window function.
const Expression& InputOf(const Expression& call) {
  return *(call.IsWindow() ? call.Cast<BoundWindowExpression>().children
                           : call.Cast<duckdb::BoundAggregateExpression>().children)[0];
}

Bound AsSumByCount(duckdb::ClientContext& connection, const Expression& average) {
  const auto over_same_rows = [&](const char* name) {
    return OverSameRows(connection, average, name, ArgumentsOf(InputOf(average).Copy()));
  };
  return BindQuotient(over_same_rows("sum"), over_same_rows("count"), DigitsOf(average.return_type).places);
}

bool NeedsPlacesOfRows(const PlaceFinder& finder, const Expression& call) {
  const Places places = finder.Of(InputOf(call));
  return (places.vary || places.are_of_value) && !IsRandom(call);
}

[[noreturn]] void ThrowUnfollowed() {
  throw Error(sqlstate::kNotSupported,
              "a numeric whose places differ from row to row loses them on its way here, as through an array; "
              "first say how many it has, with round(x, 10) or trim_scale(x)");
}

// Null if its table does not keep them.
Bound ReadPlaces(duckdb::LogicalGet& scan, size_t place) {
  if (TableColumnAt(scan, place) == nullptr) return nullptr;
  const catalog::pb::Column& number = *TableColumnAt(scan, place);
  Bound column = std::move(ColumnsOf(scan)[place]);
  if (!number.keeps_places())
    return embedded::IsNumericType(column->return_type) ? Integer(embedded::kNumericPlaces) : nullptr;
  Bound stored = ReadColumn(scan, PositionInScan(scan, catalog::PlacesColumnOf(number)));
  return HasInnerPlaces(column->return_type) ? BindPlacesFromLeast(std::move(column), std::move(stored))
                                             : std::move(stored);
}

// An outer join or a grouping set can leave a companion beside NULL.
Bound UnlessNull(const Expression& column, Bound places) {
  auto is_there =
      duckdb::make_uniq<duckdb::BoundOperatorExpression>(ExpressionType::OPERATOR_IS_NOT_NULL, LogicalType::BOOLEAN);
  is_there->children.push_back(column.Copy());
  Bound none = BindConstant(duckdb::Value(places->return_type));
  return duckdb::make_uniq<BoundCaseExpression>(std::move(is_there), std::move(places), std::move(none));
}

bool HasOutput(const Expression& value) { return Calls(value, {kOutput}) || AnyOperand(value, HasOutput); }

// A sum, difference or product whose type has room for all its places.
bool IsExactArithmetic(const Expression& number) {
  return Calls(number, {"+", "-", "*", kNumericMultiply}) &&
         number.return_type.id() == duckdb::LogicalTypeId::DECIMAL &&
         BoundsPlaces(DigitsOf(number.return_type).places) && !AnyOperand(number, [](const Expression& operand) {
           return !IsExact(KindOf(AsWritten(operand).return_type));
         });
}

class Follower {
 public:
  Follower(duckdb::Binder& binder, Operator& plan)
      : connection_(binder.context),
        companions_(
            binder, plan, [this](const Expression& number) { return PlacesOf(number); }, ReadPlaces),
        inner_routes_(connection_, [this](const Expression& value) { return PlacesOf(value); }) {
    plan->ResolveOperatorTypes();
    finder_.Visit(*plan);
  }

  // Gives everything in it that depends on its operands' places those places.
  void Mend(Expression& expression) {
    auto* call = dynamic_cast<BoundFunctionExpression*>(&expression);
    if (call && (RoundsByPlaces(call->function.name) || Calls(expression, {kPlacesOf}))) {
      for (Bound& operand : call->children) {
        if (operand->return_type != PlacedType() && finder_.Of(*operand).vary) operand = Placed(*operand, kWithPlaces);
      }
    } else if (Calls(expression, {kOutput}) && call->children[0]->return_type.id() == duckdb::LogicalTypeId::DECIMAL) {
      if (const Places places = finder_.Of(*call->children[0]); !places.are_shown() && !places.are_lost) {
        call->children[0] = Placed(*call->children[0], kWithAllPlaces);
        call->function = PlacedFunction(kTextWithPlaces);
      }
    } else if (Calls(expression, {kOutput, kTextsOfNumbers})) {
      SpellNumbers(*call, LogicalType::VARCHAR);
    }
    duckdb::ExpressionIterator::EnumerateChildren(expression, [&](Expression& operand) { Mend(operand); });
  }

  // Has the documents that it makes show their numbers' places. Returns whether any has changed.
  bool MendDocuments(Expression& expression, bool must_be_exact) {
    bool has_changed = false;
    duckdb::ExpressionIterator::EnumerateChildren(
        expression, [&](Expression& operand) { has_changed |= MendDocuments(operand, must_be_exact); });
    if (Calls(expression, {kToJson}))
      has_changed |= SpellNumbers(expression.Cast<BoundFunctionExpression>(), LogicalType::JSON(), must_be_exact);
    return has_changed;
  }

  // Null unless it is a variance of numbers whose places vary.
  Bound MendedVariance(const Expression& call) {
    if (!IsVariance(call) || !NeedsPlacesOfRows(finder_, call)) return nullptr;
    const Expression& number = InputOf(call);
    return OverSameRows(connection_, call, Replacing(NameOf(call)), ArgumentsOf(number.Copy(), PlacesOf(number)));
  }

  void Finish() { companions_.Finish(); }

  // Of a number, or of those in an array or a row.
  Bound PlacesOf(const Expression& number) {
    if (const auto* element = dynamic_cast<const duckdb::BoundUnnestExpression*>(&number)) {
      auto places = duckdb::make_uniq<duckdb::BoundUnnestExpression>(TypeOfPlaces(number.return_type));
      places->child = PlacesOf(*element->child);
      return places;
    }
    if (HasInnerPlaces(number.return_type)) return PlacesWithin(number);
    const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&AsWritten(number));
    if (column && finder_.Of(*column).vary) return UnlessNull(*column, CompanionOf(*column));
    if (IsExactArithmetic(number) && finder_.Of(number).vary) return UnlessNull(number, PlacesOfTerm(number));
    Bound places = IsOfRows(number) ? PlacesOfRows(number) : Call(kPlacesOf, Operand(number, kWithPlaces));
    Mend(*places);
    return places;
  }

 private:
  // What stands in for places that cannot be followed.
  static Bound Unfollowed(const Expression& number) {
    if (HasInnerPlaces(number.return_type)) return BindUnknownPlaces(number.Copy());
    if (!BoundsPlaces(DigitsOf(number.return_type).places)) ThrowUnfollowed();
    return Integer(catalog::kUnknownPlaces);
  }

  Bound CompanionOf(const duckdb::BoundColumnRefExpression& column) {
    Bound companion = companions_.Of(column.binding);
    return companion ? std::move(companion) : Unfollowed(column);
  }

  // Gives `call` texts in place of the numbers in its operand, unless their types show their places.
  bool SpellNumbers(BoundFunctionExpression& call, const LogicalType& spelling, bool must_be_exact = true) {
    Bound& value = call.children[0];
    const Places known = finder_.Of(*value);
    if (known.are_shown() || known.are_lost || !CanSpellNumbers(value->return_type)) return false;
    Bound places = PlacesOf(*value);
    if (!must_be_exact) places = BindHeldPlaces(value->Copy(), std::move(places));
    value = BindNumbersAsTexts(std::move(value), std::move(places), spelling);
    return true;
  }

  Bound PlacesWithin(const Expression& value) {
    Bound places;
    if (const Places known = finder_.Of(value); !known.vary && !known.zero_lacks_them) {
      places = BindPlacesOfType(value.Copy());
    } else if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&value)) {
      places = UnlessNull(*column, CompanionOf(*column));
    } else {
      places = IsOfRows(value) ? PlacesOfRows(value) : inner_routes_.Follow(value);
    }
    if (!places) places = Unfollowed(value);
    Mend(*places);
    return places;
  }

  // Kernels can compute this, unlike a placed number. It need not be NULL where the number is.
  Bound PlacesOfTerm(const Expression& given) {
    const Expression& term = AsWritten(given);
    if (finder_.Of(term) == Places()) return Integer(DigitsOf(term.return_type).places);
    if (!IsExactArithmetic(term)) return PlacesOf(term);
    const Arguments& operands = term.Cast<BoundFunctionExpression>().children;
    if (operands.size() == 1) return PlacesOfTerm(*operands[0]);
    return BindCall(connection_, Calls(term, {"*", kNumericMultiply}) ? "+" : "greatest", PlacesOfTerm(*operands[0]),
                    PlacesOfTerm(*operands[1]));
  }

  Bound PlacesOfRows(const Expression& call) {
    const Expression& input = InputOf(call);
    const auto over_same_rows = [&](std::string_view name, auto... others) {
      return OverSameRows(connection_, call, name, ArgumentsOf(PlacesOf(input), std::move(others)...));
    };
    if (call.return_type == LogicalType::LIST(input.return_type)) return PlacesOfGathered(call);
    if (Calls(call, {"sum"})) return over_same_rows("max");
    if (Calls(call, {"min", "max"})) return over_same_rows(fmt::format("arg_{}", NameOf(call)), input.Copy());
    if (Calls(call, {"first", "last", "any_value"})) return over_same_rows(NameOf(call));
    if (Calls(call, {kNumericAverage})) return PlacesOf(*AsSumByCount(connection_, call));
    if (IsVariance(call)) {
      const char* name = NameOf(call).ends_with("_pop") ? kPlacesOfPopulationVariance : kPlacesOfSampleVariance;
      return OverSameRows(connection_, call, name, ArgumentsOf(input.Copy(), PlacesOf(input)));
    }
    if (Calls(call, {"mode", "quantile_disc"}) && !call.IsWindow()) return PlacesOfPicked(call);
    if (!NameOf(call).empty()) return Unfollowed(call);
    // Such as lag, which takes one row's value.
    Bound copy = call.Copy();
    auto& window = copy->Cast<BoundWindowExpression>();
    window.return_type = TypeOfPlaces(call.return_type);
    window.children[0] = PlacesOf(input);
    if (window.default_expr) window.default_expr = PlacesOf(*window.default_expr);
    return copy;
  }

  // Of an aggregate that gives an array of its rows' values. Two that take all rows take them in the same order.
  Bound PlacesOfGathered(const Expression& call) {
    const Expression& input = InputOf(call);
    if (!Calls(call, {"list", "array_agg"}) || !CanSpellNumbers(input.return_type)) return Unfollowed(call);
    const auto gathered = [&](Bound value) {
      return OverSameRows(connection_, call, NameOf(call), ArgumentsOf(std::move(value)));
    };
    const auto* window = dynamic_cast<const BoundWindowExpression*>(&call);
    if (!(window ? window->distinct : call.Cast<duckdb::BoundAggregateExpression>().IsDistinct()))
      return gathered(PlacesOf(input));
    if (window) return Unfollowed(call);
    Arguments all = ArgumentsOf(gathered(input.Copy()), gathered(PlacesOf(input)));
    for (const Bound& list : all)
      list->Cast<duckdb::BoundAggregateExpression>().aggr_type = duckdb::AggregateType::NON_DISTINCT;
    return BindPlacesFromLeast(call.Copy(), BindLeastPlaces(std::move(all[0]), std::move(all[1])));
  }

  // Of an aggregate that gives one of its rows' values. Any row with that value will do, as in PostgreSQL.
  Bound PlacesOfPicked(const Expression& call) {
    const Expression& input = InputOf(call);
    const auto sorted = [&](Bound element) {
      Bound list = OverSameRows(connection_, call, "list", ArgumentsOf(std::move(element)));
      auto& aggregate = list->Cast<duckdb::BoundAggregateExpression>();
      aggregate.aggr_type = duckdb::AggregateType::NON_DISTINCT;
      aggregate.order_bys = duckdb::make_uniq<duckdb::BoundOrderModifier>();
      aggregate.order_bys->orders.emplace_back(duckdb::OrderType::ASCENDING, duckdb::OrderByNullType::NULLS_LAST,
                                               input.Copy());
      return list;
    };
    return BindCall(connection_, "list_extract", sorted(PlacesOf(input)),
                    BindCall(connection_, "list_position", sorted(input.Copy()), call.Copy()));
  }

  // Something that ExactColumn reads with the places of `given`. `join` joins a column to its companion.
  Bound Operand(const Expression& given, const char* join) {
    const Expression& number = AsWritten(given);
    const Places places = finder_.Of(number);
    if (number.return_type == PlacedType() || (!places.vary && !places.zero_lacks_them)) return number.Copy();
    if (FixesPlaces(number)) return Call(join, number.Copy(), Integer(DigitsOf(number.return_type).places));
    if (const auto* column = dynamic_cast<const duckdb::BoundColumnRefExpression*>(&number)) {
      return Call(join, number.Copy(), CompanionOf(*column));
    }
    if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&number)) {
      return IsExact(KindOf(cast->child)) ? Call(join, number.Copy(), PlacesOf(*cast->child))
                                          : ReadFromText(*cast, join);
    }
    const auto* call = dynamic_cast<const BoundFunctionExpression*>(&number);
    return call ? PlacedCall(*call, join) : PlacedChoice(number.Copy(), join);
  }

  Bound ReadFromText(const duckdb::BoundCastExpression& cast, const char* join) {
    Bound number = cast.Copy();
    Bound& text = number->Cast<duckdb::BoundCastExpression>().child;
    // The text of another number would double at each level.
    Bound nested;
    if (HasOutput(*text))
      nested = std::exchange(text, duckdb::make_uniq<duckdb::BoundReferenceExpression>(text->return_type, 1));
    Bound places = Call(kPlacesOfText, BindCast(connection_, text->Copy(), LogicalType::VARCHAR));
    Bound placed = Call(join, std::move(number), std::move(places));
    return nested ? BindLambda(connection_, std::move(placed), ArgumentsOf(std::move(nested))) : std::move(placed);
  }

  Bound Placed(const Expression& number, const char* join) {
    Bound operand = Operand(number, join);
    return operand->return_type == PlacedType() ? std::move(operand) : Call(kPlacedSum, std::move(operand), Integer(0));
  }

  Bound PlacedChoice(Bound choice, const char* join) {
    const auto place = [&](Bound& alternative) { alternative = Placed(*alternative, join); };
    if (auto* cases = dynamic_cast<BoundCaseExpression*>(choice.get())) {
      for (duckdb::BoundCaseCheck& check : cases->case_checks) place(check.then_expr);
      place(cases->else_expr);
    } else if (choice->GetExpressionType() == ExpressionType::OPERATOR_COALESCE) {
      std::ranges::for_each(choice->Cast<duckdb::BoundOperatorExpression>().children, place);
    } else {
      ThrowUnfollowed();
    }
    choice->return_type = PlacedType();
    return choice;
  }

  Bound PlacedCall(const BoundFunctionExpression& call, const char* join) {
    const Arguments& operands = call.children;
    if (Calls(call, {"+", "-", "abs", "@"})) {
      const char* name = Calls(call, {"+"}) ? kPlacedSum : Calls(call, {"-"}) ? kPlacedDifference : kPlacedDistance;
      return Call(name, operands.size() == 2 ? Operand(*operands[0], join) : Integer(0),
                  Operand(*operands.back(), join));
    }
    if (Calls(call, {kGivenPlaces}) && !operands[1]->IsFoldable())
      return Call(join, operands[0]->Copy(), BindCast(connection_, operands[1]->Copy(), LogicalType::INTEGER));
    if (Calls(call, {kUnrounded, kUnlessUnderflow})) return Placed(*operands[0], join);
    if (Calls(call, {"%", kCheckedRemainder})) {
      return Call(join, call.Copy(), BindCall(connection_, "greatest", PlacesOf(*operands[0]), PlacesOf(*operands[1])));
    }
    if (Calls(call, {"greatest", "least"})) return PlacedChoice(AsFirstEqual(call), join);
    if (Bound of_part = inner_routes_.Follow(call)) return Call(join, call.Copy(), std::move(of_part));
    const bool is_product = Calls(call, {"*", kNumericMultiply});
    if (!is_product && !RoundsByPlaces(call.function.name)) return Call(join, call.Copy(), Unfollowed(call));
    Bound result = is_product ? BindProduct(Operand(*operands[0], join), Operand(*operands[1], join), 0) : call.Copy();
    result->return_type = result->Cast<BoundFunctionExpression>().function.return_type = PlacedType();
    return result;
  }

  duckdb::ClientContext& connection_;
  PlaceFinder finder_;
  Companions companions_;
  InnerRoutes inner_routes_;
};

std::vector<Expression*> ExpressionsOf(Operator& plan) {
  std::vector<Expression*> all;
  ForEachOperator(plan, [&](Operator& op) {
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(*op, [&](Bound* root) { all.push_back(root->get()); });
  });
  return all;
}

bool MayDependOnPlaces(const Expression& expression) {
  return RoundsByPlaces(NameOf(expression)) ||
         Calls(expression, {kOutput, kTextsOfNumbers, kNumericAverage, kPlacesOf}) || IsVariance(expression) ||
         AnyOperand(expression, MayDependOnPlaces);
}

// An average whose rows have places of their own becomes a quotient, in a projection over its operator.
void SpellOutAverages(duckdb::Binder& binder, Operator& plan) {
  plan->ResolveOperatorTypes();
  PlaceFinder finder;
  finder.Visit(*plan);
  const auto is_spelled = [&](const Bound& call) {
    return Calls(*call, {kNumericAverage}) && NeedsPlacesOfRows(finder, *call);
  };
  ForEachOperator(plan, [&](Operator& slot) {
    duckdb::LogicalOperator& op = *slot;
    if (std::ranges::none_of(op.expressions, is_spelled)) return;
    const auto* grouping = dynamic_cast<duckdb::LogicalAggregate*>(&op);
    const duckdb::idx_t table = grouping ? grouping->aggregate_index : op.GetTableIndex()[0];
    for (Bound& column : ProjectAbove(binder, slot, plan).expressions) {
      const duckdb::ColumnBinding old = column->Cast<duckdb::BoundColumnRefExpression>().binding;
      if (old.table_index == table && is_spelled(op.expressions[old.column_index]))
        column = AppendCalls(table, op.expressions, AsSumByCount(binder.context, *op.expressions[old.column_index]));
    }
    plan->ResolveOperatorTypes();
    finder.Visit(*plan);
  });
}

// Finds each call such as random() on which an exact number depends.
void FindDraws(Bound& part, bool is_in_number, std::vector<Bound*>& draws) {
  const auto* call = dynamic_cast<BoundFunctionExpression*>(part.get());
  if (is_in_number && call && call->children.empty() && call->IsVolatile()) draws.push_back(&part);
  is_in_number |= part->return_type.id() == duckdb::LogicalTypeId::DECIMAL;
  duckdb::ExpressionIterator::EnumerateChildren(*part, [&](Bound& child) { FindDraws(child, is_in_number, draws); });
}

// A number and its places are computed apart, and must not each get a random() of their own.
void DrawOnce(duckdb::Binder& binder, Operator& plan) {
  using enum duckdb::LogicalOperatorType;
  constexpr std::array kMakeColumns{LOGICAL_PROJECTION, LOGICAL_AGGREGATE_AND_GROUP_BY, LOGICAL_WINDOW,
                                    LOGICAL_EXPRESSION_GET};
  ForEachOperator(plan, [&](Operator& op) {
    if (!std::ranges::contains(kMakeColumns, op->type)) return;
    std::vector<Bound*> draws;
    duckdb::LogicalOperatorVisitor::EnumerateExpressions(
        *op, [&](Bound* root) { FindDraws(*root, /*is_in_number=*/false, draws); });
    if (draws.empty()) return;
    duckdb::LogicalOperator& below = ProjectAbove(binder, op->children[0], plan);
    for (Bound* draw : draws) {
      const duckdb::ColumnBinding drawn(below.GetTableIndex()[0], below.expressions.size());
      below.expressions.push_back(
          std::exchange(*draw, duckdb::make_uniq<duckdb::BoundColumnRefExpression>((*draw)->return_type, drawn)));
    }
    plan->ResolveOperatorTypes();
  });
}

// What all the rows that `call` of `op` takes together have in common.
Arguments KeysOf(const duckdb::LogicalOperator& op, const Expression& call) {
  Arguments keys;
  const auto* window = dynamic_cast<const BoundWindowExpression*>(&call);
  if (window) {
    for (const Bound& key : window->partitions) keys.push_back(key->Copy());
  } else {
    const auto& grouping = op.Cast<duckdb::LogicalAggregate>();
    if (grouping.grouping_sets.size() > 1) ThrowUnfollowed();
    for (const Bound& key : grouping.groups) keys.push_back(key->Copy());
  }
  const Bound& filter = window ? window->filter_expr : call.Cast<duckdb::BoundAggregateExpression>().filter;
  if (filter) keys.push_back(filter->Copy());
  std::erase_if(keys, [](const Bound& key) { return IsRandom(*key); });
  return keys;
}

// A variance takes pairs of a number and its places, so DISTINCT would tell 1 from 1.0. One stands in for its equals.
void UnifyDistinctNumbers(duckdb::Binder& binder, Operator& plan) {
  PlaceFinder finder;
  finder.Visit(*plan);
  ForEachOperator(plan, [&](Operator& op) {
    for (const Bound& call : op->expressions) {
      if (!IsVariance(*call) || !finder.Of(InputOf(*call)).vary) continue;
      auto* window = dynamic_cast<BoundWindowExpression*>(call.get());
      if (!(window ? window->distinct : call->Cast<duckdb::BoundAggregateExpression>().IsDistinct())) continue;
      Bound& number = (window ? window->children : call->Cast<duckdb::BoundAggregateExpression>().children)[0];
      auto first = duckdb::make_uniq<BoundWindowExpression>(ExpressionType::WINDOW_FIRST_VALUE, number->return_type,
                                                            nullptr, nullptr);
      first->start = duckdb::WindowBoundary::UNBOUNDED_PRECEDING;
      first->end = duckdb::WindowBoundary::UNBOUNDED_FOLLOWING;
      first->partitions = KeysOf(*op, *call);
      first->partitions.push_back(number->Copy());
      first->children.push_back(std::move(number));
      auto firsts = duckdb::make_uniq<duckdb::LogicalWindow>(binder.GenerateTableIndex());
      number = AppendCalls(firsts->window_index, firsts->expressions, std::move(first));
      firsts->AddChild(std::move(op->children[0]));
      op->children[0] = std::move(firsts);
    }
  });
}

void MendNumbers(duckdb::Binder& binder, Operator& plan) {
  DrawOnce(binder, plan);
  SpellOutAverages(binder, plan);
  UnifyDistinctNumbers(binder, plan);
  std::vector<duckdb::LogicalOperator*> operators;
  ForEachOperator(plan, [&](Operator& op) { operators.push_back(op.get()); });
  Follower follower(binder, plan);
  for (duckdb::LogicalOperator* op : operators) {
    // Companions may be appended meanwhile.
    for (size_t i = op->expressions.size(); i-- > 0;) {
      if (Bound mended = follower.MendedVariance(*op->expressions[i])) op->expressions[i] = std::move(mended);
    }
  }
  for (Expression* root : ExpressionsOf(plan)) follower.Mend(*root);
  follower.Finish();
  plan->ResolveOperatorTypes();
}

bool MakesDocument(const Expression& value) { return Calls(value, {kToJson}) || AnyOperand(value, MakesDocument); }

// Returns whether any has changed. One that holds another may then be mended too.
bool MendDocuments(duckdb::Binder& binder, Operator& plan, bool must_be_exact) {
  Follower follower(binder, plan);
  bool has_changed = false;
  try {
    for (Expression* root : ExpressionsOf(plan)) has_changed |= follower.MendDocuments(*root, must_be_exact);
  } catch (const Error& error) {
    if (must_be_exact || error.code() != sqlstate::kNotSupported) throw;
    has_changed = false;
  }
  follower.Finish();
  plan->ResolveOperatorTypes();
  return has_changed;
}

}  // namespace

void FollowRowPlaces(duckdb::Binder& binder, Operator& plan) {
  EstimateFaintNumbers(binder, plan);
  GuardZeroTests(binder, *plan);
  if (std::ranges::any_of(ExpressionsOf(plan), [](Expression* root) { return MayDependOnPlaces(*root); }))
    MendNumbers(binder, plan);
  // A document's numbers need their places only if it becomes text.
  for (bool may_mend = true; may_mend && HasTextOfLostPlaces(*plan);)
    may_mend = MendDocuments(binder, plan, /*must_be_exact=*/true);
}

void ShowPlacesInDocuments(duckdb::Binder& binder, Operator& plan) {
  bool may_mend = std::ranges::any_of(ExpressionsOf(plan), [](Expression* root) { return MakesDocument(*root); });
  while (may_mend) may_mend = MendDocuments(binder, plan, /*must_be_exact=*/false);
}

Bound PlacesToStore(duckdb::Binder& binder, Operator& plan, const Expression& number) {
  DrawOnce(binder, plan);
  Follower follower(binder, plan);
  Bound places;
  try {
    places = follower.PlacesOf(number);
    if (HasInnerPlaces(number.return_type)) places = BindLeastPlaces(number.Copy(), std::move(places));
  } catch (const Error& error) {
    if (error.code() != sqlstate::kNotSupported) throw;
    places = UnlessNull(number, Integer(catalog::kUnknownPlaces));
  }
  follower.Finish();
  plan->ResolveOperatorTypes();
  return places;
}

Bound PlacesOfConstantArray(duckdb::ClientContext& connection, const Expression& array) try {
  Operator no_plan = duckdb::make_uniq<duckdb::LogicalDummyScan>(0);
  return Follower(*duckdb::Binder::CreateBinder(connection), no_plan).PlacesOf(array);
} catch (const Error& error) {
  if (error.code() != sqlstate::kNotSupported) throw;
  return nullptr;
}

}  // namespace varve::sql::dialect
