#include "sql/bind/text_operands.h"

#include <duckdb/function/scalar/struct_utils.hpp>
#include <duckdb/planner/expression/list.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/planner/operator/list.hpp>

#include <functional>
#include <ranges>

#include "base/error.h"
#include "pgtypes/dimensions.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/lambdas.h"
#include "sql/dialect/numbers/place_finder.h"
#include "sql/dialect/quoted_in.h"
#include "sql/dialect/text_lengths.h"
#include "sql/dialect/typed_text.h"

namespace varve::sql {
namespace {

using dialect::BindCall;
using dialect::BindConstant;
using dialect::BindFit;
using dialect::IsText;
using duckdb::Expression;
using duckdb::ExpressionClass;
using duckdb::ExpressionType;
using duckdb::LogicalOperator;
using duckdb::Value;
using embedded::TextLength;

// Such as the mark of a cast to text[].
bool KeepsItsType(const duckdb::BoundCastExpression& cast) {
  const duckdb::LogicalType& type = cast.return_type;
  if (type.id() != duckdb::LogicalTypeId::LIST) return IsText(type) && IsText(cast.child->return_type);
  return IsText(pgtypes::InnermostElement(type)) && cast.child->return_type == type;
}

// This call also tells that an untyped parameter in it is a bpchar.
ExpressionPtr ComparedAsChar(duckdb::ClientContext& connection, ExpressionPtr text) {
  return BindCall(connection, "rtrim", std::move(text), BindConstant(" "));
}

// By this alias the binder marks an item of IN that reads only subqueries and outer queries' columns, but no column of
// its own query. In a plan, all of those are columns.
constexpr std::string_view kReadsNoColumn = "__reads_no_column";

bool IsConstantItem(const Expression& item) {
  if (item.IsScalar() || item.GetAlias() == kReadsNoColumn) return true;
  return !IsReference(item) && !dialect::AnyOperand(item, std::not_fn(IsConstantItem));
}

// PostgreSQL gives x and the constants of x IN (...) a common type, if there are several of those.
Operands ConstantsOfOneType(const Operands& operands) {
  const auto is_constant = [](const ExpressionPtr* item) { return IsConstantItem(**item); };
  const Operands constants(std::from_range, operands | std::views::drop(1) | std::views::filter(is_constant));
  return constants.size() > 1 ? constants : Operands();
}

// Of what `call` takes from an array or a row of that shape.
TextShape PartOf(const Expression& call, const TextShape& whole) {
  const auto* function = dynamic_cast<const duckdb::BoundFunctionExpression*>(&call);
  const auto* field = function ? dynamic_cast<duckdb::StructExtractBindData*>(function->bind_info.get()) : nullptr;
  return field ? whole.Field(field->index) : whole;
}

}  // namespace

void RefuseNestedPadding() {
  throw Error(sqlstate::kNotSupported,
              "the padding of char values in an array or a row is not followed here; cast them to text first");
}

TextShape TextOperands::Unite(const Operands& choices) const {
  const Shapes shapes = known_.ShapesOf(choices);
  const TextShape common = CommonShape(shapes);
  for (const auto [choice, shape] : std::views::zip(choices, shapes))
    *choice = HeldAs(std::move(*choice), shape, common);
  return common;
}

ExpressionPtr TextOperands::HeldAs(ExpressionPtr value, const TextShape& shape, const TextShape& common) const {
  if (value->return_type.IsNested()) return Converted(connection_, std::move(value), shape, common);
  return common.length == kBpchar && !shape.length.is_padded ? BindFit(connection_, std::move(value), kBpchar)
                                                             : std::move(value);
}

void TextOperands::CompareAlike(const Operands& operands) const {
  const Shapes shapes = known_.ShapesOf(operands);
  if (std::ranges::none_of(shapes, &TextShape::HasChar)) return;
  // PostgreSQL compares no text[] with an array of char. Here it counts as one, as those of 0.3.0 are stored as text[].
  const bool are_arrays = std::ranges::all_of(operands, [](const ExpressionPtr* operand) {
    return (*operand)->return_type.IsNested() && IsText(pgtypes::InnermostElement((*operand)->return_type));
  });
  for (const auto [operand, shape] : std::views::zip(operands, shapes)) {
    // A literal or a varchar is taken for a char beside one, as text is not.
    const bool yields = shape.is_literal || (shape.length && !shape.length.is_padded);
    if ((*operand)->return_type.IsNested()) {
      *operand = AsCompared(connection_, std::move(*operand), are_arrays ? TextShape{kBpchar} : shape, shapes);
    } else if (yields && IsText((*operand)->return_type)) {
      *operand = ComparedAsChar(connection_, std::move(*operand));
    }
  }
}

void TextOperands::UniteListedConstants(const Operands& operands) const {
  if (!known_.LengthOf(**operands[0]).is_padded) return;
  for (ExpressionPtr* item : ConstantsOfOneType(operands)) {
    if (!IsLiteral(**item)) *item = BindFit(connection_, std::move(*item), kBpchar);
  }
}

// Beside a char, the operand of IN or BETWEEN may count as one, but it does not beside the other values.
bool TextOperands::NeedsEachComparison(Expression& test) const {
  using enum ExpressionType;
  if (!std::ranges::contains(std::array{COMPARE_IN, COMPARE_NOT_IN, COMPARE_BETWEEN}, test.GetExpressionType()))
    return false;
  const Operands operands = InputsOf(test);
  const Shapes shapes = known_.ShapesOf(operands);
  if (shapes[0].HasChar() || shapes[0].IsPlainText() || std::ranges::none_of(shapes, &TextShape::HasChar)) return false;
  if (dialect::IsRandom(**operands[0])) RefusePadding();
  return IsText((*operands[0])->return_type);
}

ExpressionPtr TextOperands::CompareWithEach(Expression& test) const {
  using enum ExpressionType;
  const ExpressionType type = test.GetExpressionType();
  const Operands operands = InputsOf(test);
  auto all =
      duckdb::make_uniq<duckdb::BoundConjunctionExpression>(type == COMPARE_IN ? CONJUNCTION_OR : CONJUNCTION_AND);
  Operands united = type == COMPARE_BETWEEN ? Operands() : ConstantsOfOneType(operands);
  united.insert(united.begin(), operands[0]);
  const bool unites_as_char = CommonShape(known_.ShapesOf(united)).length.is_padded;
  for (size_t i = 1; i < operands.size(); ++i) {
    const ExpressionType bound = i == 1 ? COMPARE_GREATERTHANOREQUALTO : COMPARE_LESSTHANOREQUALTO;
    auto one = duckdb::make_uniq<duckdb::BoundComparisonExpression>(type == COMPARE_BETWEEN ? bound
                                                                    : type == COMPARE_IN    ? COMPARE_EQUAL
                                                                                            : COMPARE_NOTEQUAL,
                                                                    (*operands[0])->Copy(), std::move(*operands[i]));
    if (!std::ranges::contains(united, operands[i])) {
      CompareAlike({&one->left, &one->right});
    } else if (unites_as_char) {
      for (ExpressionPtr* side : {&one->left, &one->right}) *side = ComparedAsChar(connection_, std::move(*side));
    }
    all->children.push_back(std::move(one));
  }
  return all->children.size() == 1 ? std::move(all->children[0]) : ExpressionPtr(std::move(all));
}

void TextOperands::TakeAsText(const Operands& operands) const {
  for (ExpressionPtr* operand : operands) {
    if (!(*operand)->return_type.IsNested()) continue;
    const TextShape shape = known_.ShapeOf(**operand);
    *operand = Converted(connection_, std::move(*operand), shape, {});
  }
}

// Arrays and rows may be told apart and ordered with their padding only where it is the same for all.
bool TextOperands::HasUnevenPadding(const ExpressionPtr* key) const {
  return (*key)->return_type.IsNested() && known_.ShapeOf(**key).HasBpchar();
}

bool TextOperands::TrimKeys(const Operands& keys) const {
  const Operands uneven(std::from_range, keys | std::views::filter([&](auto* key) { return HasUnevenPadding(key); }));
  TakeAsText(uneven);
  return !uneven.empty();
}

void TextOperands::TrimGroups(duckdb::LogicalAggregate& grouping) {
  for (auto [place, key] : grouping.groups | std::views::enumerate) {
    if (!HasUnevenPadding(&key)) continue;
    if (dialect::IsRandom(*key)) RefuseNestedPadding();
    const duckdb::LogicalType type = key->return_type;
    const auto column = [&](duckdb::ColumnBinding binding) {
      return duckdb::make_uniq<duckdb::BoundColumnRefExpression>(type, binding);
    };
    const duckdb::ColumnBinding trimmed(grouping.group_index, place);
    const duckdb::ColumnBinding padded(grouping.aggregate_index, grouping.expressions.size());
    grouping.expressions.push_back(dialect::BindAggregate(connection_, "min", ListOf(key->Copy())));
    padded_keys_[trimmed] = duckdb::make_uniq<duckdb::BoundCaseExpression>(
        dialect::BindTest(duckdb::ExpressionType::OPERATOR_IS_NOT_NULL, column(trimmed)), column(padded),
        BindConstant(Value(type)));
    TakeAsText({&key});
    known_.passed_columns.PassNewOnes();
  }
}

// Has min or max of unevenly padded arrays compare them without their padding. Returns whether it is one of those.
bool TextOperands::PickByTrimmed(ExpressionPtr& extreme) {
  auto* call = dynamic_cast<duckdb::BoundAggregateExpression*>(extreme.get());
  if (!call || !dialect::Calls(*call, {"min", "max"}) || call->children.size() != 1 ||
      !HasUnevenPadding(call->children.data()) || dialect::IsRandom(*call)) {
    return false;
  }
  const TextShape shape = known_.ShapeOf(*call->children[0]);
  ExpressionPtr trimmed = Converted(connection_, call->children[0]->Copy(), shape, {});
  extreme = dialect::BindAggregate(connection_, "arg_" + call->function.name,
                                   dialect::ArgumentsOf(std::move(call->children[0]), std::move(trimmed)),
                                   std::move(call->filter));
  known_.nested[extreme.get()] = shape;
  return true;
}

void TextOperands::RequireNoNestedChar(const Operands& operands) const {
  for (const ExpressionPtr* operand : operands) {
    if ((*operand)->return_type.IsNested() && known_.ShapeOf(**operand).HasChar()) RefuseNestedPadding();
  }
}

// It gives its first operand as that is compared: as a char if either is one and neither is text, and else as text.
void TextOperands::FollowNullif(LogicalOperator& op, duckdb::BoundCaseExpression& nullif) {
  duckdb::BoundComparisonExpression& test = *TestOfNullif(nullif);
  ExpressionPtr& result = nullif.else_expr;
  const Operands compared{&test.left, &test.right};
  for (ExpressionPtr* part : {&test.left, &test.right, &result}) MindSpaces(op, *part);
  const Shapes shapes = known_.ShapesOf(compared);
  CompareAlike(compared);
  const bool is_char =
      std::ranges::any_of(shapes, &TextShape::HasChar) && std::ranges::none_of(shapes, &TextShape::IsPlainText);
  if (is_char) result = HeldAs(std::move(result), shapes[0], {kBpchar});
  // Unlike a written NULL, its own does not lift the length.
  if (is_char && shapes[0].HasChar())
    nullif.case_checks[0].then_expr =
        duckdb::make_uniq<dialect::TypedText>(Value(result->return_type), shapes[0].length);
  result->SetAlias(is_char ? "" : dialect::kTextOfNullif);
}

void TextOperands::MindSpaces(LogicalOperator& op, ExpressionPtr& expression) {
  if (TestOfNullif(*expression)) return FollowNullif(op, expression->Cast<duckdb::BoundCaseExpression>());
  duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& operand) { MindSpaces(op, operand); });
  if (dialect::IsSplitFromItsList(*expression) &&
      std::ranges::any_of(known_.ShapesOf(InputsOf(*expression)), &TextShape::HasChar)) {
    throw Error(
        sqlstate::kNotSupported,
        "the type of a quoted value before IN is unclear, since the list has a char(n) and a subquery or an outer "
        "query's column; cast the quoted value to text or bpchar");
  }
  if (NeedsEachComparison(*expression)) {
    expression = CompareWithEach(*expression);
    return;
  }
  if (PickByTrimmed(expression)) return;
  TextShape shape = IsReference(*expression) ? known_.ShapeOf(*expression) : FollowRoute(op, *expression);
  shape.is_declared &= KeepsDeclaredLength(*expression);
  if (const auto* column = dynamic_cast<duckdb::BoundColumnRefExpression*>(expression.get());
      column && padded_keys_.contains(column->binding)) {
    expression = padded_keys_.at(column->binding)->Copy();
  }
  // An unnest must stay at its root, so its column is trimmed where it is read.
  if (expression->return_type.IsNested() || expression->GetExpressionClass() == ExpressionClass::BOUND_UNNEST) {
    known_.nested[expression.get()] = std::move(shape);
  } else if (shape.has_spaces || (shape.length && RouteOf(*expression) == TextRoute::kTakesPart)) {
    expression = BindFit(connection_, std::move(expression), shape.length);
  } else if (const auto* type_of = AsCall(*expression, {dialect::kTypeOfText})) {
    Expression& value = *type_of->children[0];
    expression = BindConstant(Value::BIGINT(dialect::OidOfText(known_.ShapeOf(value).length, value.return_type)));
  }
}

// Prepares its operands. The result counts only for an array or a row, and for what is taken out of one.
TextShape TextOperands::FollowRoute(LogicalOperator& op, Expression& expression) {
  if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(&expression)) return FollowCast(*cast);
  if (dialect::LambdaOf(expression)) return FollowLambda(op, expression);
  auto* fit = AsCall(expression, {embedded::kFitTextFunction});
  if (fit && fit->return_type.IsNested()) return FollowTypedArray(fit->children[0], known_.LengthGivenBy(*fit));
  if (fit && known_.LengthOf(*fit) == kBpchar) {
    if (auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(fit->children[0].get())) padding_.Pad(op, cast->child);
  }
  const Operands inputs = InputsOf(expression);
  const Operands keys = KeysOf(expression);
  if (inputs.empty() && keys.empty() && !AsCall(expression, {"list_value"})) return known_.ShapeOf(expression);
  const auto pad_all = [&] {
    for (ExpressionPtr* input : inputs) padding_.Pad(op, *input);
  };
  const TextRoute route = RouteOf(expression);
  if (route == TextRoute::kTakesText) TakeAsText(inputs);
  // An operand that is also a key would lose its padding.
  for (ExpressionPtr* key : keys) {
    if (HasUnevenPadding(key) && std::ranges::contains(inputs, key)) RefuseNestedPadding();
  }
  TrimKeys(keys);
  TextShape shape;
  switch (route) {
    using enum TextRoute;
    case kChooses:
      shape = Unite(ChoicesOf(expression));
      // Operands that are each padded evenly need not be so among each other.
      if (expression.return_type.IsNested() && shape.HasBpchar() && std::ranges::contains(keys, inputs.at(0)))
        RefuseNestedPadding();
      return shape;
    case kGathers:
      shape = Unite(inputs);
      if (shape.length.is_padded) pad_all();
      return shape.has_value ? shape.Settled() : shape;  // ARRAY['a'] is a text[].
    case kJoins:
      return Unite(
          {std::from_range, inputs | std::views::filter([](auto* input) { return (*input)->return_type.IsNested(); })});
    case kMakesRow:
      shape.fields = known_.ShapesOf(inputs);
      pad_all();
      return shape;
    case kTakesPart:
      return (*inputs[0])->return_type.IsNested()
                 ? TakenOut(PartOf(expression, known_.ShapeOf(**inputs[0])), expression.return_type)
                 : shape;
    case kCompares:
      // Beside text, each of the others is taken as text.
      if (IsText((*inputs[0])->return_type) && known_.ShapeOf(**inputs[0]).IsPlainText()) return shape;
      if (expression.GetExpressionClass() == ExpressionClass::BOUND_OPERATOR) UniteListedConstants(inputs);
      CompareAlike(inputs);
      return shape;
    case kShows:
      pad_all();
      return shape;
    case kFormats:
      for (ExpressionPtr* input : inputs | std::views::drop(1)) padding_.Pad(op, *input);
      return shape;
    case kEmbeds:
    case kMeasures:
    case kTakesText:
      return shape;
    case kMatches:
      padding_.Pad(op, *inputs[0]);
      [[fallthrough]];
    case kUnlisted:
      RequireNoNestedChar(inputs);
  }
  return shape;
}

// Of an array that was cast to varchar[] or char[], or declared so. A char(n) has been padded before.
TextShape TextOperands::FollowTypedArray(ExpressionPtr& array, TextLength length) const {
  const TextLength held = known_.ShapeOf(*array).length;
  if (!length.is_padded) TakeAsText({&array});
  return {.length = length == kBpchar && held.is_padded ? held : length, .is_declared = length.is_limited()};
}

TextShape TextOperands::FollowCast(duckdb::BoundCastExpression& cast) const {
  if (!cast.return_type.IsNested() || !cast.child->return_type.IsNested())
    return {.is_literal = IsLiteral(cast), .has_value = !HasNoValue(cast)};
  TextShape shape = known_.ShapeOf(*cast.child);
  if (!KeepsItsType(cast) && dialect::HaveSameParts(cast.child->return_type, cast.return_type)) return shape;
  TakeAsText({&cast.child});
  return {};
}

// The body knows its parameters, last first, and then the call's further operands, by their numbers.
TextShape TextOperands::FollowLambda(LogicalOperator& op, Expression& call) {
  duckdb::ListLambdaBindData& lambda = *dialect::LambdaOf(call);
  const Operands inputs = InputsOf(call);
  const bool filters = dialect::Calls(call, {"list_filter"});
  if (!filters && !dialect::Calls(call, {"list_transform"})) {
    RequireNoNestedChar(inputs);
    return {};
  }
  Shapes given = known_.ShapesOf(inputs);
  TextShape of_list = given[0];
  if ((*inputs[0])->return_type.id() == duckdb::LogicalTypeId::LIST)
    given[0] = TakenOut(of_list, duckdb::ListType::GetChildType((*inputs[0])->return_type));
  if (lambda.has_index) given.emplace(given.begin());
  std::swap(given, known_.given_to_lambda);
  MindSpaces(op, lambda.lambda_expr);
  if (!filters) {
    of_list = known_.ShapeOf(*lambda.lambda_expr).Settled();
    padding_.Pad(op, lambda.lambda_expr);
  }
  std::swap(given, known_.given_to_lambda);
  return of_list;
}

void TextOperands::RemoveMarks(ExpressionPtr& expression) const {
  duckdb::ExpressionIterator::EnumerateChildren(*expression, [&](ExpressionPtr& operand) { RemoveMarks(operand); });
  if (auto* fit = AsCall(*expression, {embedded::kFitTextFunction}); fit && !known_.LengthOf(*fit).is_padded) {
    expression = std::move(fit->children[0]);
  }
  auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(expression.get());
  if (cast && KeepsItsType(*cast) && cast->child->GetExpressionClass() != ExpressionClass::BOUND_CONSTANT) {
    expression = std::move(cast->child);
  }
}

}  // namespace varve::sql
