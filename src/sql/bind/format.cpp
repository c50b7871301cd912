#include "sql/bind/format.h"

#include <duckdb/parser/keyword_helper.hpp>

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <charconv>
#include <optional>

#include "embedded/instance.h"

namespace varve::sql::pg {
namespace {

using duckdb::LogicalType;
using duckdb::Value;

std::optional<uint16_t> TakeNumber(std::string_view& rest) {
  uint16_t number = 0;
  const auto [end, error] = std::from_chars(rest.begin(), rest.end(), number);
  if (error != std::errc()) return std::nullopt;
  rest = {end, rest.end()};
  return number;
}

std::string Spell(char kind, const Value& value, duckdb::ClientContext& connection) {
  if (value.IsNull() && kind == 'I') throw Error("22004", "format cannot make a name of NULL");
  if (value.IsNull()) return kind == 'L' ? "NULL" : "";
  std::string text = value.CastAs(connection, LogicalType::VARCHAR).ToString();
  if (value.type() == LogicalType::BOOLEAN) text.resize(1);
  if (kind == 's') return text;
  if (kind == 'I') return duckdb::KeywordHelper::WriteOptionallyQuoted(text, '"', false);
  return fmt::format("{}'{}'", text.contains('\\') ? "E" : "",
                     absl::StrReplaceAll(text, {{"'", "''"}, {"\\", "\\\\"}}));
}

std::string Format(std::string_view rest, const duckdb::DataChunk& arguments, size_t row,
                   duckdb::ClientContext& connection) {
  std::string result;
  for (size_t next = 1;;) {
    const size_t mark = rest.find('%');
    result += rest.substr(0, mark);
    if (mark == std::string_view::npos) return result;
    rest.remove_prefix(mark + 1);
    if (absl::ConsumePrefix(&rest, "%")) {
      result += '%';
      continue;
    }
    std::optional<uint16_t> width = TakeNumber(rest);
    if (width && absl::ConsumePrefix(&rest, "$")) next = *std::exchange(width, std::nullopt);
    const bool leftwards = !width && absl::ConsumePrefix(&rest, "-");
    if (!width) width = TakeNumber(rest);
    if (rest.empty() || !std::string_view("sIL").contains(rest.front())) {
      throw Error(sqlstate::kInvalidParameter, "format takes %s, %I and %L, with a position and a width in digits");
    }
    if (next == 0 || next >= arguments.ColumnCount()) {
      throw Error(sqlstate::kInvalidParameter, "too few arguments for format");
    }
    const std::string text = Spell(rest.front(), arguments.GetValue(next++, row), connection);
    rest.remove_prefix(1);
    result +=
        leftwards ? fmt::format("{:<{}}", text, width.value_or(0)) : fmt::format("{:>{}}", text, width.value_or(0));
  }
}

void FormatRows(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
  for (size_t row = 0; row < arguments.size(); ++row) {
    const Value pattern = arguments.GetValue(0, row);
    result.SetValue(row, pattern.IsNull() ? Value() : embedded::FromDuckDb([&] {
                      return Value(Format(duckdb::StringValue::Get(pattern), arguments, row, state.GetContext()));
                    }));
  }
}

}  // namespace

duckdb::ScalarFunction FormatFunction() {
  duckdb::ScalarFunction function("pg_format", {LogicalType::VARCHAR}, LogicalType::VARCHAR, FormatRows);
  function.varargs = LogicalType::ANY;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  // This keeps it from the workers, which lack it.
  function.stability = duckdb::FunctionStability::VOLATILE;
  return function;
}

}  // namespace varve::sql::pg
