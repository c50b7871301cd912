#include "embedded/text_length.h"

#include <duckdb/common/vector_operations/ternary_executor.hpp>

#include "embedded/instance.h"

namespace varve::embedded {

void TextLength::PutIn(catalog::pb::Column& column) const {
  if (is_padded && !is_limited()) {
    throw Error(sqlstate::kNotSupported, "column \"{}\" would be a char of no one length; make it text or a char(n)",
                column.name());
  }
  column.set_max_characters(characters);
  column.set_is_padded(is_padded);
}

std::string_view TextLength::Fit(std::string_view text) const {
  if (is_padded) text = text.substr(0, text.find_last_not_of(' ') + 1);
  if (characters == 0 || text.size() <= characters) return text;
  size_t end = 0;
  for (size_t begun = 0; end < text.size(); ++end) {
    if ((text[end] & 0xC0) != 0x80 && ++begun > characters) break;
  }
  if (text.find_first_not_of(' ', end) == std::string_view::npos) return text.substr(0, end);
  throw Error("22001", "\"{:.60}\" is too long for a column of the type {}({})", text, is_padded ? "char" : "varchar",
              characters);
}

duckdb::ScalarFunction FitTextFunction() {
  using duckdb::LogicalType;
  using duckdb::string_t;
  const auto run = [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
    duckdb::TernaryExecutor::Execute<string_t, uint32_t, bool, string_t>(
        input.data[0], input.data[1], input.data[2], result, input.size(),
        [&](string_t text, uint32_t characters, bool is_padded) {
          const std::string_view fitted =
              FromDuckDb([&] { return TextLength(characters, is_padded).Fit({text.GetData(), text.GetSize()}); });
          return duckdb::StringVector::AddStringOrBlob(result, fitted.data(), fitted.size());
        });
  };
  duckdb::ScalarFunction function(kFitTextFunction, {LogicalType::VARCHAR, LogicalType::UINTEGER, LogicalType::BOOLEAN},
                                  LogicalType::VARCHAR, run);
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  return function;
}

}  // namespace varve::embedded
