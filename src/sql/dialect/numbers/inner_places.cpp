#include "sql/dialect/numbers/inner_places.h"

#include <duckdb/common/type_visitor.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

#include "sql/dialect/numbers/array_places.h"
#include "sql/dialect/numbers/exact_column.h"
#include "sql/dialect/numbers/numeric_calls.h"
#include "sql/dialect/numbers/parts.h"

namespace varve::sql::dialect {
namespace {

using catalog::kUnknownPlaces;
using duckdb::DataChunk;
using duckdb::ExpressionState;
using duckdb::FlatVector;
using duckdb::idx_t;
using duckdb::ListVector;
using duckdb::LogicalType;
using duckdb::StructVector;
using duckdb::Vector;
using Id = duckdb::LogicalTypeId;

constexpr const char* kPlacesOfType = "inner_places_of_type";
constexpr const char* kPlacesFromLeast = "inner_places_from_least";
constexpr const char* kHeldPlaces = "held_inner_places";
constexpr const char* kLeastPlaces = "least_inner_places";

LogicalType WithLeaves(const LogicalType& type, const std::function<LogicalType(const LogicalType&)>& change) {
  if (type.id() == Id::LIST) return LogicalType::LIST(WithLeaves(duckdb::ListType::GetChildType(type), change));
  if (type.id() != Id::STRUCT) return change(type);
  auto fields = duckdb::StructType::GetChildTypes(type);
  for (auto& field : fields) field.second = WithLeaves(field.second, change);
  return LogicalType::STRUCT(std::move(fields));
}

// Its vectors are flat at every depth.
Vector FlatCopy(DataChunk& operands, size_t column) {
  Vector copy(operands.data[column].GetType(), std::max<idx_t>(operands.size(), 1));
  duckdb::VectorOperations::Copy(operands.data[column], copy, operands.size(), 0, 0);
  return copy;
}

// One value in such a vector. Without a vector it is NULL, and so are its parts.
struct Cell {
  bool IsNull() const { return vector == nullptr || FlatVector::IsNull(*vector, row); }
  const LogicalType& type() const { return vector->GetType(); }

  template <typename T>
  T& As() const {
    return FlatVector::GetData<T>(*vector)[row];
  }

  idx_t CountParts() const {
    if (IsNull() || !HasInnerPlaces(type())) return 0;
    return type().id() == Id::LIST ? As<duckdb::list_entry_t>().length : StructVector::GetEntries(*vector).size();
  }

  Cell Part(idx_t place) const {
    if (vector == nullptr) return {};
    if (type().id() == Id::STRUCT) return {StructVector::GetEntries(*vector)[place].get(), row};
    return {&ListVector::GetEntry(*vector), As<duckdb::list_entry_t>().offset + place};
  }

  Decimal Number() const {
    const int scale = duckdb::DecimalType::GetScale(type());
    switch (type().InternalType()) {
      using enum duckdb::PhysicalType;
      case INT16:
        return {As<int16_t>(), scale};
      case INT32:
        return {As<int32_t>(), scale};
      case INT64:
        return {As<int64_t>(), scale};
      default:
        return {ToInt128(As<duckdb::hugeint_t>()), scale};
    }
  }

  int PlacesOfType() const { return (embedded::IsNumericType(type()) ? Trimmed(Number()) : Number()).places; }
  int AsPlaces() const { return IsNull() ? kUnknownPlaces : std::min(As<int32_t>(), kUnknownPlaces); }

  Vector* vector = nullptr;
  idx_t row = 0;
};

// Visits each number in `value` with what stands in its place in the two others. Places of another shape are unknown.
void ForEachNumber(Cell value, Cell places, Cell result, const auto& visit) {
  if (!value.IsNull() && value.type().id() == Id::DECIMAL) visit(value, places, result);
  const idx_t count = value.CountParts();
  if (places.CountParts() != count) places = {};
  for (idx_t i = 0; i < count; ++i) ForEachNumber(value.Part(i), places.Part(i), result.Part(i), visit);
}

// Gives `result` the arrays and NULLs of `values`. Its other parts are zeros, or the same if `keeps_others`.
void CopyShape(Vector& values, Vector& result, idx_t count, bool keeps_others) {
  if (keeps_others && values.GetType() == result.GetType()) return result.Reference(values);
  FlatVector::Validity(result).Copy(FlatVector::Validity(values), count);
  if (values.GetType().id() == Id::LIST) {
    const idx_t size = ListVector::GetListSize(values);
    std::copy_n(ListVector::GetData(values), count, ListVector::GetData(result));
    ListVector::Reserve(result, size);
    ListVector::SetListSize(result, size);
    CopyShape(ListVector::GetEntry(values), ListVector::GetEntry(result), size, keeps_others);
  } else if (values.GetType().id() == Id::STRUCT) {
    for (const auto& [field, made] :
         std::views::zip(StructVector::GetEntries(values), StructVector::GetEntries(result)))
      CopyShape(*field, *made, count, keeps_others);
  } else {
    std::fill_n(FlatVector::GetData(result), count * GetTypeIdSize(result.GetType().InternalType()), 0);
  }
}

// `fill` gets each row of the first operand, and its result, which has its shape already.
void MapShapes(DataChunk& operands, Vector& result, bool keeps_others, const auto& fill) {
  if (operands.size() == 0) return;
  Vector values = FlatCopy(operands, 0);
  Vector made(result.GetType(), operands.size());
  CopyShape(values, made, operands.size(), keeps_others);
  for (idx_t row = 0; row < operands.size(); ++row) fill(Cell{&values, row}, Cell{&made, row});
  duckdb::VectorOperations::Copy(made, result, operands.size(), 0, 0);
  if (operands.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

// (value [, least places])
void SpreadPlaces(DataChunk& operands, ExpressionState&, Vector& result) {
  const bool has_least = operands.ColumnCount() > 1;
  Vector least = has_least ? FlatCopy(operands, 1) : Vector(LogicalType::INTEGER, nullptr);
  MapShapes(operands, result, /*keeps_others=*/false, [&](Cell value, Cell all) {
    ForEachNumber(value, {}, all, [&](Cell number, Cell, Cell places) {
      places.As<int32_t>() = has_least ? std::max(Trimmed(number.Number()).places, Cell{&least, value.row}.AsPlaces())
                                       : number.PlacesOfType();
    });
  });
}

// (value [, places])
void SpellNumbers(DataChunk& operands, ExpressionState&, Vector& result) {
  const bool has_places = operands.ColumnCount() > 1;
  Vector given = has_places ? FlatCopy(operands, 1) : Vector(LogicalType::INTEGER, nullptr);
  MapShapes(operands, result, /*keeps_others=*/true, [&](Cell value, Cell texts) {
    ForEachNumber(value, {has_places ? &given : nullptr, value.row}, texts, [&](Cell number, Cell places, Cell text) {
      const Decimal shown = WithAllPlaces(number.Number(), has_places ? places.AsPlaces() : number.PlacesOfType());
      text.As<duckdb::string_t>() = AddText(shown, *text.vector);
    });
  });
}

void KeepHeldPlaces(DataChunk& operands, ExpressionState&, Vector& result) {
  Vector given = FlatCopy(operands, 1);
  MapShapes(operands, result, /*keeps_others=*/false, [&](Cell value, Cell all) {
    ForEachNumber(value, {&given, value.row}, all, [&](Cell number, Cell places, Cell held) {
      held.As<int32_t>() = places.AsPlaces() <= number.Number().places ? places.AsPlaces() : number.PlacesOfType();
    });
  });
}

void FindLeastPlaces(DataChunk& operands, ExpressionState&, Vector& result) {
  Vector values = FlatCopy(operands, 0);
  Vector given = FlatCopy(operands, 1);
  for (idx_t row = 0; row < operands.size(); ++row) {
    int fewest = kUnknownPlaces;
    int least = 0;  // The most of any number that ends in a zero.
    ForEachNumber({&values, row}, {&given, row}, {}, [&](Cell number, Cell places, Cell) {
      fewest = std::min(fewest, places.AsPlaces());
      if (places.AsPlaces() > Trimmed(number.Number()).places) least = std::max(least, places.AsPlaces());
    });
    FlatVector::GetData<int32_t>(result)[row] = least <= fewest ? least : kUnknownPlaces;
    FlatVector::SetNull(result, row, FlatVector::IsNull(values, row));
  }
  if (operands.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

const std::vector<duckdb::ScalarFunction>& Functions() {
  static const std::vector functions = [] {
    std::vector all{
        DefineForPlans(kPlacesOfType, 1, SpreadPlaces, LogicalType::ANY),
        DefineForPlans(kPlacesFromLeast, 2, SpreadPlaces, LogicalType::ANY),
        DefineForPlans(kHeldPlaces, 2, KeepHeldPlaces, LogicalType::ANY),
        DefineForPlans(kLeastPlaces, 2, FindLeastPlaces, LogicalType::INTEGER),
        DefineForPlans(kTextsOfNumbers, 1, SpellNumbers, LogicalType::ANY),
        DefineForPlans(kTextsWithPlaces, 2, SpellNumbers, LogicalType::ANY),
    };
    // Places that are NULL are unknown, and must not make the result NULL.
    for (duckdb::ScalarFunction& function : all)
      function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
    return all;
  }();
  return functions;
}

template <typename... Operand>
Bound Call(std::string_view name, const LogicalType& type, Operand... operands) {
  duckdb::ScalarFunction function = *std::ranges::find(Functions(), name, &duckdb::ScalarFunction::name);
  function.return_type = type;
  return duckdb::make_uniq<duckdb::BoundFunctionExpression>(type, std::move(function),
                                                            ArgumentsOf(std::move(operands)...), nullptr);
}

LogicalType WithNumbersAs(const LogicalType& type, const LogicalType& spelling) {
  return WithLeaves(type, [&](const LogicalType& leaf) { return leaf.id() == Id::DECIMAL ? spelling : leaf; });
}

// Places are not followed into a lambda, so an array's numbers become texts before it. Any other value stays.
Bound ResolveTexts(duckdb::ClientContext&, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  if (!IsArrayOfNumerics(arguments[0]->return_type)) return std::move(arguments[0]);
  const LogicalType texts = WithNumbersAs(arguments[0]->return_type, LogicalType::VARCHAR);
  return Call(kTextsOfNumbers, texts, std::move(arguments[0]));
}

}  // namespace

bool HasInnerPlaces(const LogicalType& type) {
  return type.id() == Id::LIST || (type.id() == Id::STRUCT && type != PlacedType());
}

LogicalType TypeOfPlaces(const LogicalType& type) {
  if (type.id() == Id::LIST) return LogicalType::LIST(TypeOfPlaces(duckdb::ListType::GetChildType(type)));
  if (type.id() != Id::STRUCT) return LogicalType::INTEGER;
  duckdb::child_list_t<LogicalType> fields;
  for (const auto& field : duckdb::StructType::GetChildTypes(type)) fields.emplace_back("", TypeOfPlaces(field.second));
  return LogicalType::STRUCT(std::move(fields));
}

Bound BindPlacesOfType(Bound value) {
  const LogicalType type = TypeOfPlaces(value->return_type);
  return Call(kPlacesOfType, type, std::move(value));
}

Bound BindPlacesFromLeast(Bound value, Bound least) {
  const LogicalType type = TypeOfPlaces(value->return_type);
  return Call(kPlacesFromLeast, type, std::move(value), std::move(least));
}

Bound BindUnknownPlaces(Bound value) {
  return BindPlacesFromLeast(std::move(value), BindConstant(duckdb::Value::INTEGER(kUnknownPlaces)));
}

Bound BindHeldPlaces(Bound value, Bound places) {
  const LogicalType type = places->return_type;
  return Call(kHeldPlaces, type, std::move(value), std::move(places));
}

Bound BindLeastPlaces(Bound value, Bound places) {
  return Call(kLeastPlaces, LogicalType::INTEGER, std::move(value), std::move(places));
}

bool CanSpellNumbers(const LogicalType& type) {
  return duckdb::TypeVisitor::Contains(type, Id::DECIMAL) &&
         !duckdb::TypeVisitor::Contains(WithNumbersAs(type, LogicalType::VARCHAR), Id::DECIMAL);
}

Bound BindNumbersAsTexts(Bound value, Bound places, const LogicalType& spelling) {
  const LogicalType type = WithNumbersAs(value->return_type, spelling);
  return Call(kTextsWithPlaces, type, std::move(value), std::move(places));
}

void AddInnerPlaces(Rules& rules) {
  for (const duckdb::ScalarFunction& function : Functions()) rules.Add(function);
  rules.Add("pg_numbers_as_texts", ResolveTexts);
}

}  // namespace varve::sql::dialect
