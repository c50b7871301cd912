// In PostgreSQL each numeric has its own number of places, which shows when it becomes text. Here a type has one for
// all its values. So an expression whose places differ from row to row is computed on its operands' texts, which have
// theirs.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/parser/tableref/pivotref.hpp>
#include <duckdb/planner/expression/list.hpp>

#include <absl/strings/ascii.h>

#include "embedded/numeric_type.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/numbers/lost_places.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/text_lengths.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::ExpressionType;
using duckdb::LogicalType;

// (operation, operand [, operand]), all as text.
constexpr const char* kComputeAsText = "numeric_compute_as_text";
// Gives an exact number as it is, and NULL for anything else.
constexpr const char* kIfExact = "numeric_if_exact";
// (average, sum, count)
constexpr const char* kAverageAsQuotient = "numeric_avg_as_quotient";

Decimal Read(std::string_view text) {
  const bool is_negative = text.starts_with('-');
  Decimal number{.places = text.contains('.') ? static_cast<int>(text.size() - text.find('.') - 1) : 0};
  for (const char digit : text.substr(is_negative)) {
    if (digit == '.') continue;
    if (!absl::ascii_isdigit(digit) || number.places > embedded::kMostDigits ||
        number.digits >= TenToThe(embedded::kMostDigits - 1)) {
      throw duckdb::OutOfRangeException("%s is not a number of up to 38 digits", std::string(text));
    }
    number.digits = 10 * number.digits + (digit - '0');
  }
  return {is_negative ? -number.digits : number.digits, number.places};
}

// Places are given up where the result might otherwise exceed 38 digits.
Decimal Compute(std::string_view operation, Decimal left, Decimal right) {
  if (operation == kNumericDivide) return Divide(left, right);
  const auto whole = [](Decimal number) { return CountDigits(number.digits) - number.places; };
  const auto room = [](int taken) { return std::clamp(embedded::kMostDigits - taken, 0, embedded::kMostDigits); };
  if (operation == "*" || operation == kNumericMultiply) {
    const int places = std::min(left.places + right.places, room(whole(left) + whole(right)));
    return {Multiply(left, right, places), places};
  }
  if (operation == "-" || (operation == "abs" && right.digits < 0)) right.digits = -right.digits;
  const int places = std::min(std::max(left.places, right.places), room(std::max(whole(left), whole(right)) + 1));
  const duckdb::hugeint_t sum =
      duckdb::Hugeint::Add(ToHugeint(Rescale(left, places)), ToHugeint(Rescale(right, places)));
  return {Rescale({ToInt128(sum), places}, places), places};
}

std::string ComputeAsText(Row row) {
  const Decimal left = row.size() == 3 ? Read(row.Text(1)) : Decimal();
  const Decimal result = Compute(row.Text(0), left, Read(row.Text(row.size() - 1)));
  std::string text = fmt::format("{:0{}}", result.digits, result.places + (result.digits < 0 ? 2 : 1));
  if (result.places > 0) text.insert(text.size() - result.places, ".");
  return text;
}

// Looks through the casts that only gave it the type of its neighbours.
Bound& AsWritten(Bound& number) {
  auto* cast = dynamic_cast<duckdb::BoundCastExpression*>(number.get());
  const bool only_widens = cast != nullptr && !IsWrittenCast(*cast) && IsExact(KindOf(cast->child)) &&
                           DigitsOf(cast->child->return_type).places <= DigitsOf(cast->return_type).places;
  return only_widens ? AsWritten(cast->child) : number;
}

duckdb::BoundFunctionExpression* AsArithmetic(const Bound& number) {
  constexpr std::array kOperations{"+", "-", "*", "abs", kNumericMultiply, kNumericDivide};
  auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(number.get());
  return call != nullptr && std::ranges::contains(kOperations, call->function.name) ? call : nullptr;
}

bool HasPlacesByRow(const Bound& number) {
  if (number->return_type.id() != duckdb::LogicalTypeId::DECIMAL) return false;
  if (auto* call = AsArithmetic(number)) {
    return AsQuotient(*call) != nullptr || std::ranges::any_of(call->children, HasPlacesByRow, AsWritten);
  }
  const ExpressionType type = number->GetExpressionType();
  return type == ExpressionType::CASE_EXPR || type == ExpressionType::OPERATOR_COALESCE;
}

Bound BindTextWithPlacesByRow(ClientContext& connection, Bound number) {
  const duckdb::PostgresDialect also_for_inner_casts;
  const auto as_text = [&](Bound& part) {
    part = BindCast(connection, std::move(AsWritten(part)), LogicalType::VARCHAR);
  };
  if (auto* call = AsArithmetic(number)) {
    std::ranges::for_each(call->children, as_text);
    call->children.insert(call->children.begin(), BindConstant(call->function.name));
    return BindCall(connection, kComputeAsText, std::move(call->children));
  }
  if (auto* choice = dynamic_cast<duckdb::BoundCaseExpression*>(number.get())) {
    for (duckdb::BoundCaseCheck& check : choice->case_checks) as_text(check.then_expr);
    as_text(choice->else_expr);
  } else {
    std::ranges::for_each(number->Cast<duckdb::BoundOperatorExpression>().children, as_text);
  }
  number->return_type = LogicalType::VARCHAR;
  return number;
}

void BeforeCastToText(ClientContext& connection, Bound& operand, const LogicalType& target, bool) {
  if (IsText(target) && HasPlacesByRow(operand)) operand = BindTextWithPlacesByRow(connection, std::move(operand));
}

// The places of an average depend on its sum and its count, which its value does not tell.
template <typename Call>
bool AddSumAndCount(Syntax& expression) {
  const auto* average = dynamic_cast<Call*>(expression.get());
  // Copies of copies would triple with each level.
  if (!average || average->function_name != Replacing("avg") || average->children.size() != 1 ||
      average->ToString().contains(kAverageAsQuotient)) {
    return false;
  }
  const auto of_same_rows = [&](const char* aggregate) {
    Syntax copy = average->Copy();
    auto& call = copy->Cast<Call>();
    call.function_name = aggregate;
    call.children[0] = MakeCall(kIfExact, std::move(call.children[0]));
    return copy;
  };
  expression = MakeCall(kAverageAsQuotient, average->Copy(), of_same_rows("sum"), of_same_rows("count"));
  return true;
}

void SpellOutAverages(Syntax& number) {
  if (AddSumAndCount<duckdb::FunctionExpression>(number) || AddSumAndCount<duckdb::WindowExpression>(number)) return;
  if (AsCall(number, {"+", "-", "*", "/", "abs", "nullif"}) ||
      number->GetExpressionType() == ExpressionType::CASE_EXPR ||
      number->GetExpressionType() == ExpressionType::OPERATOR_COALESCE) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(*number, SpellOutAverages);
  }
}

void SpellOutAveragesInText(Syntax& expression) {
  const auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get());
  if ((cast && IsText(WithoutLengths(cast->cast_type))) ||
      AsCall(expression, {"||", "concat", "concat_ws", "format"})) {
    duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, SpellOutAverages);
  }
}

void RestoreAverages(Syntax& expression) {
  if (auto* call = AsCall(expression, {kAverageAsQuotient}); call && !call->children.empty()) {
    expression = MakeCall(kAnyPlaces, std::move(call->children[0]));
  }
  duckdb::ParsedExpressionIterator::EnumerateChildren(*expression, RestoreAverages);
}

// Each of its values may have only one aggregate.
void RestoreAveragesInPivot(Table& table) {
  if (auto* pivot = dynamic_cast<duckdb::PivotRef*>(table.get()))
    std::ranges::for_each(pivot->aggregates, RestoreAverages);
}

Bound ResolveIfExact(ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  return IsExact(KindOf(arguments[0])) ? std::move(arguments[0]) : BindConstant(duckdb::Value(LogicalType::INTEGER));
}

Bound ResolveAverageAsQuotient(ClientContext&, Arguments& arguments) {
  if (arguments.size() != 3) return nullptr;
  if (!std::ranges::all_of(arguments, [](const Bound& part) { return IsExact(KindOf(part)); })) {
    return std::move(arguments[0]);
  }
  return BindQuotient(std::move(arguments[1]), std::move(arguments[2]), DigitsOf(arguments[0]).places);
}

}  // namespace

void AddShownPlaces(Rules& rules) {
  duckdb::ScalarFunctionSet compute(kComputeAsText);
  for (const size_t count : {2, 3}) {
    const LogicalType text = LogicalType::VARCHAR;
    compute.AddFunction(ByRow(kComputeAsText, duckdb::vector<LogicalType>(count, text), text, ComputeAsText));
  }
  rules.Add(compute);
  rules.OnCast(BeforeCastToText);
  rules.OnExpression(SpellOutAveragesInText);
  rules.OnTable(RestoreAveragesInPivot);
  rules.Add(kIfExact, ResolveIfExact);
  rules.Add(kAverageAsQuotient, ResolveAverageAsQuotient);
}

}  // namespace varve::sql::dialect
