// format, with %s, %I and %L.

#include <duckdb/parser/keyword_helper.hpp>

#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <charconv>
#include <optional>

#include "sql/dialect/by_row.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/text_output.h"
#include "sql/syntax/quoted_name.h"

namespace varve::sql::dialect {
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

std::string Spell(char kind, Row row, size_t argument) {
  if (row.IsNull(argument) && kind == 'I') throw Error("22004", "format cannot make a name of NULL");
  if (row.IsNull(argument)) return kind == 'L' ? "NULL" : "";
  std::string text(row.Text(argument));
  if (kind == 's') return text;
  if (kind == 'I') return QuotedName(text);
  return fmt::format("{}'{}'", text.contains('\\') ? "E" : "",
                     absl::StrReplaceAll(text, {{"'", "''"}, {"\\", "\\\\"}}));
}

Value Format(Row row) {
  if (row.IsNull(0)) return Value();
  std::string_view rest = row.Text(0);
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
    if (next == 0 || next >= row.size()) {
      throw Error(sqlstate::kInvalidParameter, "too few arguments for format");
    }
    const std::string text = Spell(rest.front(), row, next++);
    rest.remove_prefix(1);
    result +=
        leftwards ? fmt::format("{:<{}}", text, width.value_or(0)) : fmt::format("{:>{}}", text, width.value_or(0));
  }
}

}  // namespace

void AddFormat(Rules& rules) {
  duckdb::ScalarFunction format = ByRow("pg_format", {LogicalType::VARCHAR}, LogicalType::VARCHAR, Format,
                                        duckdb::FunctionNullHandling::SPECIAL_HANDLING);
  format.varargs = LogicalType::VARCHAR;
  rules.Add(format);
  rules.Add(Replacing("format"), [](duckdb::ClientContext& connection, Arguments& arguments) {
    for (Bound& argument : arguments) argument = BindOutput(connection, std::move(argument));
    return BindCall(connection, "pg_format", std::move(arguments));
  });
}

}  // namespace varve::sql::dialect
