#include "embedded/text_length.h"

#include <duckdb/common/vector_operations/ternary_executor.hpp>
#include <duckdb/common/vector_operations/vector_operations.hpp>
#include <duckdb/planner/expression.hpp>

#include <algorithm>

#include "embedded/instance.h"

namespace varve::embedded {
namespace {

bool StartsCharacter(char byte) { return (byte & 0xC0) != 0x80; }

}  // namespace

void TextLength::PutIn(catalog::pb::Column& column) const {
  column.set_max_characters(characters);
  column.set_is_padded(is_padded);
}

std::string_view TextLength::Fit(std::string_view text) const {
  if (is_padded) text = text.substr(0, text.find_last_not_of(' ') + 1);
  if (characters == 0 || text.size() <= characters) return text;
  size_t end = 0;
  for (size_t begun = 0; end < text.size(); ++end) {
    if (StartsCharacter(text[end]) && ++begun > characters) break;
  }
  if (text.find_first_not_of(' ', end) == std::string_view::npos) return text.substr(0, end);
  throw Error("22001", "\"{:.60}\" is too long for a column of the type {}({})", text, is_padded ? "char" : "varchar",
              characters);
}

namespace {

using duckdb::LogicalType;
using duckdb::string_t;

// For arrays of any number of dimensions. The length is that of the first row.
void FitElements(duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
  if (input.GetValue(1, 0).IsNull() || input.GetValue(2, 0).IsNull())
    return result.Reference(duckdb::Value(result.GetType()));
  const TextLength length(input.GetValue(1, 0).GetValue<uint32_t>());
  const bool pads = length.is_limited() && input.GetValue(2, 0).GetValue<bool>();
  duckdb::VectorOperations::Copy(input.data[0], result, input.size(), 0, 0);
  duckdb::Vector* texts = &result;
  size_t count = 0;
  for (; texts->GetType().IsNested(); texts = &duckdb::ListVector::GetEntry(*texts))
    count = duckdb::ListVector::GetListSize(*texts);
  for (size_t i = 0; i < count; ++i) {
    if (duckdb::FlatVector::IsNull(*texts, i)) continue;
    string_t& text = duckdb::FlatVector::GetData<string_t>(*texts)[i];
    const std::string_view fitted = FromDuckDb([&] { return length.Fit({text.GetData(), text.GetSize()}); });
    const size_t missing = pads ? length.characters - std::ranges::count_if(fitted, StartsCharacter) : 0;
    text = missing == 0 ? string_t(fitted.data(), static_cast<uint32_t>(fitted.size()))
                        : duckdb::StringVector::AddString(*texts, std::string(fitted).append(missing, ' '));
  }
  if (input.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
}

LogicalType WithTextElements(const LogicalType& type) {
  if (type.id() != duckdb::LogicalTypeId::LIST) return LogicalType::VARCHAR;
  return LogicalType::LIST(WithTextElements(duckdb::ListType::GetChildType(type)));
}

}  // namespace

duckdb::ScalarFunction FitTextFunction() {
  const auto run = [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
    duckdb::TernaryExecutor::Execute<string_t, uint32_t, bool, string_t>(
        input.data[0], input.data[1], input.data[2], result, input.size(),
        [&](string_t text, uint32_t characters, bool is_padded) {
          const std::string_view fitted =
              FromDuckDb([&] { return TextLength(characters, is_padded).Fit({text.GetData(), text.GetSize()}); });
          return duckdb::StringVector::AddStringOrBlob(result, fitted.data(), fitted.size());
        });
  };
  duckdb::ScalarFunction function(kFitTextFunction, {LogicalType::ANY, LogicalType::UINTEGER, LogicalType::BOOLEAN},
                                  LogicalType::VARCHAR, run);
  function.bind = [](duckdb::ClientContext&, duckdb::ScalarFunction& bound,
                     duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
    bound.return_type = bound.arguments[0] = WithTextElements(arguments[0]->return_type);
    if (bound.return_type.IsNested()) bound.function = FitElements;
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  // Or the binder would replace a call on a constant NULL by a NULL of text.
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  return function;
}

}  // namespace varve::embedded
