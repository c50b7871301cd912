#include "sql/dialect/numbers/placed_numbers.h"

#include <duckdb/common/exception/binder_exception.hpp>

#include <fmt/format.h>

#include "catalog/stored_places.h"
#include "pgtypes/numeric.h"
#include "sql/dialect/numbers/exact_column.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::DataChunk;
using duckdb::ExpressionState;
using duckdb::idx_t;
using duckdb::LogicalType;
using duckdb::Vector;

Decimal WithPlaces(Decimal number, Decimal wanted) {
  if (wanted.digits >= catalog::kUnknownPlaces) ThrowUnknownPlaces();
  const int places = PlacesThatFit(static_cast<int>(wanted.digits), WholeDigits(number));
  return {Rescale(number, places), places};
}

// A type with fewer places than an average of bigints was chosen because it holds all digits.
void RequireHeld(int places, int held) {
  if (!BoundsPlaces(held) && places > held && places < catalog::kUnknownPlaces)
    throw duckdb::OutOfRangeException("a numeric with over %d places cannot become text here; round it", held);
}

Decimal Sum(Decimal left, Decimal right) {
  const int places =
      PlacesThatFit(std::max(left.places, right.places), std::max(WholeDigits(left), WholeDigits(right)) + 1);
  const auto sum = duckdb::Hugeint::Add(ToHugeint(Rescale(left, places)), ToHugeint(Rescale(right, places)));
  return {Rescale({ToInt128(sum), places}, places), places};
}

Decimal Difference(Decimal left, Decimal right) { return Sum(left, {-right.digits, right.places}); }

Decimal Distance(Decimal left, Decimal right) {
  const Decimal difference = Difference(left, right);
  return {std::max(difference.digits, -difference.digits), difference.places};
}

template <auto kCompute>
void ForRows(DataChunk& operands, ExpressionState&, Vector& result) {
  ComputePlaced(operands, result, kCompute);
}

void WithPlacesIfKnown(DataChunk& operands, ExpressionState&, Vector& result) {
  const int held = DigitsOf(operands.data[0].GetType()).places;
  ComputePlaced(operands, result, [=](Decimal number, Decimal wanted) {
    if (wanted.digits < catalog::kUnknownPlaces) return WithPlaces(number, wanted);
    return Decimal{number.digits, MostPlacesIfUnknown(held) + catalog::kUnknownPlaces};
  });
}

void WithAllPlacesOfRows(DataChunk& operands, ExpressionState&, Vector& result) {
  const int held = DigitsOf(operands.data[0].GetType()).places;
  ComputePlaced(operands, result, [=](Decimal number, Decimal wanted) {
    RequireHeld(static_cast<int>(wanted.digits), held);
    return WithPlaces(number, wanted);
  });
}

void PlacesOf(DataChunk& operands, ExpressionState&, Vector& result) {
  ComputeRows<int32_t>(operands, result, [](const ExactColumn& numbers, const ExactColumn&, idx_t row) {
    return numbers.HasUnknownPlaces(row) ? catalog::kUnknownPlaces : numbers.AsShown(row).places;
  });
}

// SQL can name this one, so that a summary can have it in a measure.
duckdb::ScalarFunction PlacesOfFunction() {
  duckdb::ScalarFunction function = DefineForPlans(kPlacesOf, 1, PlacesOf, LogicalType::INTEGER);
  function.bind = [](duckdb::ClientContext&, duckdb::ScalarFunction&, Arguments& arguments) {
    if (!IsExact(KindOf(arguments[0]))) throw duckdb::BinderException("%s takes an exact number", kPlacesOf);
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  return function;
}

void PlacesOfText(DataChunk& operands, ExpressionState&, Vector& result) {
  duckdb::UnaryExecutor::Execute<duckdb::string_t, int32_t>(
      operands.data[0], result, operands.size(),
      [](duckdb::string_t text) { return catalog::PlacesOfText({text.GetData(), text.GetSize()}); });
}

void TextWithPlaces(DataChunk& operands, ExpressionState&, Vector& result) {
  ComputeRows<duckdb::string_t>(operands, result, [&](const ExactColumn& numbers, const ExactColumn&, idx_t row) {
    return AddText(numbers.AsShown(row), result);
  });
}

void ExportedText(DataChunk& operands, ExpressionState&, Vector& result) {
  ComputeRows<duckdb::string_t>(
      operands, result, [&](const ExactColumn& numbers, const ExactColumn& places, idx_t row) {
        const Decimal number = Trimmed(numbers[row]);
        const bool has_zeros = places[row].digits > number.places && places[row].digits < catalog::kUnknownPlaces;
        return AddText(has_zeros ? WithPlaces(number, places[row]) : number, result);
      });
}

LogicalType NumericTextType() {
  LogicalType type = LogicalType::VARCHAR;
  type.SetAlias(pgtypes::kNumericTextAlias);
  return type;
}

const std::vector<duckdb::ScalarFunction>& Functions() {
  static const std::vector functions{
      DefineForPlans(kWithPlaces, 2, WithPlacesIfKnown, PlacedType()),
      DefineForPlans(kWithAllPlaces, 2, WithAllPlacesOfRows, PlacedType()),
      DefineForPlans(kPlacedSum, 2, ForRows<Sum>, PlacedType()),
      DefineForPlans(kPlacedDifference, 2, ForRows<Difference>, PlacedType()),
      DefineForPlans(kPlacedDistance, 2, ForRows<Distance>, PlacedType()),
      PlacesOfFunction(),
      DefineForPlans(kPlacesOfText, 1, PlacesOfText, LogicalType::INTEGER),
      DefineForPlans(kExportedText, 2, ExportedText, LogicalType::VARCHAR),
      DefineForPlans(kExportedDigits, 2, ExportedText, NumericTextType()),
      DefineForPlans(kTextWithPlaces, 1, TextWithPlaces, LogicalType::VARCHAR),
  };
  return functions;
}

}  // namespace

const LogicalType& PlacedType() {
  static const LogicalType type =
      LogicalType::STRUCT({{"digits", LogicalType::HUGEINT}, {"places", LogicalType::INTEGER}});
  return type;
}

Decimal WithAllPlaces(Decimal number, int places) {
  RequireHeld(places, number.places);
  return WithPlaces(number, {places, 0});
}

duckdb::string_t AddText(Decimal number, Vector& result) {
  std::string text = fmt::format("{:0{}}", number.digits, number.places + (number.digits < 0 ? 2 : 1));
  if (number.places > 0) text.insert(text.size() - number.places, ".");
  return duckdb::StringVector::AddString(result, text);
}

const duckdb::ScalarFunction& PlacedFunction(std::string_view name) {
  return *std::ranges::find(Functions(), name, &duckdb::ScalarFunction::name);
}

void AddPlacedNumbers(Rules& rules) {
  for (const duckdb::ScalarFunction& function : Functions()) rules.Add(function);
}

}  // namespace varve::sql::dialect
