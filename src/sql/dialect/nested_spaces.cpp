#include "sql/dialect/nested_spaces.h"

#include "sql/dialect/binding.h"

namespace varve::sql::dialect {
namespace {

using duckdb::FlatVector;
using duckdb::LogicalType;
using duckdb::string_t;

void TrimTexts(duckdb::Vector& texts, size_t count, Spaces spaces) {
  for (size_t row = 0; row < count; ++row) {
    if (FlatVector::IsNull(texts, row)) continue;
    string_t& text = FlatVector::GetData<string_t>(texts)[row];
    const size_t size = std::string_view(text.GetData(), text.GetSize()).find_last_not_of(' ') + 1;
    if (spaces == Spaces::kRefused && size < text.GetSize()) {
      throw duckdb::NotImplementedException(
          "a padded char(n) would lose its padding in this text[] column, whose rows from release 0.3.0 or earlier "
          "would have theirs; cast the array to text[], or rebuild the column as char(n)[]");
    }
    text = string_t(text.GetData(), static_cast<uint32_t>(size));
  }
}

// `values` must be flat, and is changed in place. Takes the letters that it uses off `letters`.
void Treat(duckdb::Vector& values, size_t count, std::string_view& letters) {
  if (values.GetType().id() == duckdb::LogicalTypeId::LIST) {
    Treat(duckdb::ListVector::GetEntry(values), duckdb::ListVector::GetListSize(values), letters);
  } else if (values.GetType().id() == duckdb::LogicalTypeId::STRUCT) {
    for (const auto& field : duckdb::StructVector::GetEntries(values)) Treat(*field, count, letters);
  } else if (!letters.empty()) {
    const auto spaces = static_cast<Spaces>(letters.front());
    letters.remove_prefix(1);
    if (spaces != Spaces::kKept && IsText(values.GetType())) TrimTexts(values, count, spaces);
  }
}

void TreatRows(duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
  if (input.size() == 0) return;
  // The copy's vectors are flat at every depth, and are shared with nothing.
  duckdb::Vector copy(result.GetType(), input.size());
  duckdb::VectorOperations::Copy(input.data[0], copy, input.size(), 0, 0);
  const std::string all = input.GetValue(1, 0).ToString();
  std::string_view letters = all;
  Treat(copy, input.size(), letters);
  result.Reference(copy);
  if (input.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

}  // namespace

duckdb::ScalarFunction NestedSpacesFunction() {
  duckdb::ScalarFunction function(kNestedSpaces, {LogicalType::ANY, LogicalType::VARCHAR}, LogicalType::ANY, TreatRows);
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.bind = [](duckdb::ClientContext&, duckdb::ScalarFunction& bound, Arguments& arguments) {
    bound.return_type = arguments[0]->return_type;
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  return function;
}

}  // namespace varve::sql::dialect
