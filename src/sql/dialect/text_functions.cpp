// The functions of text that DuckDB lacks, or where it gives another answer.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>

#include <absl/strings/str_replace.h>
#include <unicode/uchar.h>
#include <unicode/unistr.h>

#include "pgtypes/types.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/kernel_names.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::string_t;

// DuckDB's would also take the spaces that do not break, and those of other widths.
template <bool kStart, bool kEnd>
void TrimSpaces(duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
  duckdb::UnaryExecutor::Execute<string_t, string_t>(input.data[0], result, input.size(), [&](const string_t& whole) {
    std::string_view text(whole.GetData(), whole.GetSize());
    while (kStart && text.starts_with(' ')) text.remove_prefix(1);
    while (kEnd && text.ends_with(' ')) text.remove_suffix(1);
    return duckdb::StringVector::AddStringOrBlob(result, text.data(), text.size());
  });
}

void AddTrim(Rules& rules, const std::string& name, const duckdb::scalar_function_t& trim) {
  const std::string own = "pg_" + name;
  rules.Add(duckdb::ScalarFunction(own, {LogicalType::VARCHAR}, LogicalType::VARCHAR, trim));
  rules.AddMacros(fmt::format(R"(CREATE MACRO "{}"(x) AS {}(x), (x, characters) AS {}(x, characters))", Replacing(name),
                              own, name));
}

// Each character becomes one other, so ß stays as it is. DuckDB's upper would make it ẞ.
template <bool kOnlyStartsOfWords>
std::string Capitalize(Row row) {
  if (!kOnlyStartsOfWords && std::ranges::all_of(row.Text(0), absl::ascii_isascii))
    return absl::AsciiStrToUpper(row.Text(0));
  const icu::UnicodeString text = icu::UnicodeString::fromUTF8(row.Text(0));
  icu::UnicodeString capitalized;
  bool is_in_word = false;
  for (int32_t i = 0; i < text.length(); i = text.moveIndex32(i, 1)) {
    const UChar32 character = text.char32At(i);
    capitalized.append(is_in_word ? u_tolower(character) : u_toupper(character));
    is_in_word = kOnlyStartsOfWords && (u_isUAlphabetic(character) || (character >= '0' && character <= '9'));
  }
  std::string bytes;
  return capitalized.toUTF8String(bytes);
}

// DuckDB's would keep an accent behind its letter.
std::string Reverse(Row row) {
  std::string bytes;
  return icu::UnicodeString::fromUTF8(row.Text(0)).reverse().toUTF8String(bytes);
}

// Only DuckDB's functions pass a collation on.
Bound ResolveUnlessCollated(const char* own, ClientContext& connection, Arguments& arguments) {
  const bool is_plain = arguments.size() == 1 && IsText(arguments[0]->return_type) &&
                        duckdb::StringType::GetCollation(arguments[0]->return_type).empty();
  return is_plain ? BindCall(connection, own, std::move(arguments)) : nullptr;
}

// DuckDB splits at each character if the delimiter is empty.
void KeepWholeWithoutDelimiter(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"split_part"});
  if (call == nullptr || call->children.size() != 3) return;
  const std::string* delimiter = TextOf(*call->children[1]);
  if (delimiter == nullptr || delimiter->empty()) call->function_name = "pg_split_part";
}

std::string QuoteLiteral(Row row) {
  return fmt::format("{}'{}'", row.Text(0).contains('\\') ? "E" : "",
                     absl::StrReplaceAll(row.Text(0), {{"'", "''"}, {"\\", "\\\\"}}));
}

// A negative number is written as its two's complement.
void AddBase(Rules& rules, const std::string& name, const char* format) {
  rules.Add(ByRow(name, {LogicalType::INTEGER}, LogicalType::VARCHAR, [=](Row row) {
    return fmt::format(fmt::runtime(format), static_cast<uint32_t>(row.Get<int32_t>(0)));
  }));
  rules.Add(ByRow(name, {LogicalType::BIGINT}, LogicalType::VARCHAR,
                  [=](Row row) { return fmt::format(fmt::runtime(format), static_cast<uint64_t>(row.Number(0))); }));
}

Bound ResolveToHex(ClientContext& connection, Arguments& arguments) {
  const bool is_in_postgres = arguments.size() == 1 && (arguments[0]->return_type == LogicalType::INTEGER ||
                                                        arguments[0]->return_type == LogicalType::BIGINT);
  return is_in_postgres ? BindCall(connection, "pg_hex", std::move(arguments)) : nullptr;
}

void CountNulls(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"num_nulls", "num_nonnulls"});
  if (call == nullptr) return;
  using enum duckdb::ExpressionType;
  const auto test = call->function_name == "num_nulls" ? OPERATOR_IS_NULL : OPERATOR_IS_NOT_NULL;
  for (Syntax& value : call->children) value = duckdb::make_uniq<duckdb::OperatorExpression>(test, std::move(value));
  call->function_name = "list_value";
  expression = MakeCall("pg_count_true", std::move(expression));
}

// DuckDB also has a table function of this name, which gives a value several times. Only its text is PostgreSQL's.
void RepeatTextInFrom(Table& table) {
  auto* function = dynamic_cast<duckdb::TableFunctionRef*>(table.get());
  duckdb::FunctionExpression* call = function ? AsCall(function->function, {"repeat"}) : nullptr;
  if (call == nullptr || call->children.size() != 2) return;
  if (call->children[0]->GetExpressionClass() == duckdb::ExpressionClass::CONSTANT && !TextOf(*call->children[0]))
    return;
  if (table->alias.empty()) table->alias = call->function_name;
  call->function_name = "pg_repeat";
}

// The parser calls it for a cast to "char".
Bound ResolveCharacterOfCode(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  return arguments[0]->return_type.IsIntegral() ? BindCall(connection, "chr", std::move(arguments))
                                                : std::move(arguments[0]);
}

constexpr const char* kMacros = R"sql(
CREATE MACRO "pg:btrim"(x) AS pg_trim(x), (x, characters) AS trim(x, characters);
CREATE MACRO "pg:lpad"(x, n) AS lpad(x, n, ' '), (x, n, filler) AS lpad(x, n, filler);
CREATE MACRO "pg:rpad"(x, n) AS rpad(x, n, ' '), (x, n, filler) AS rpad(x, n, filler);
-- The parser puts this mark on what follows FROM.
CREATE MACRO "from position"(start) AS start;
CREATE MACRO pg_overlay(x, y, start, n) AS CASE WHEN start < 1 THEN error('overlay needs a position of 1 or more')
  ELSE left(x, start - 1) || y || substring_from(x, start + n) END;
CREATE MACRO "overlay"(x, y, start) AS pg_overlay(x, y, start, length(y)), (x, y, start, n) AS pg_overlay(x, y, start, n);
CREATE MACRO "pg:quote_literal"(x) AS pg_quote_literal(x::VARCHAR);
CREATE MACRO quote_nullable(x) AS coalesce(pg_quote_literal(x::VARCHAR), 'NULL');
CREATE MACRO pg_split_part(x, delimiter, n) AS
  CASE WHEN delimiter = '' THEN repeat(x, (n IN (1, -1))::INTEGER) ELSE split_part(x, delimiter, n) END;
CREATE MACRO "pg:uuid_extract_version"(x) AS
  CASE WHEN substr(x::UUID::VARCHAR, 20, 1) IN ('8', '9', 'a', 'b') THEN uuid_extract_version(x)::SMALLINT END;
CREATE MACRO pg_repeat(x, n) AS repeat(x, n);
CREATE MACRO pg_count_true(tests) AS list_sum(tests::INTEGER[])::INTEGER;
)sql";

}  // namespace

void AddTextFunctions(Rules& rules) {
  const LogicalType text = LogicalType::VARCHAR;
  rules.AddMacros(kMacros);
  AddTrim(rules, "trim", TrimSpaces<true, true>);
  AddTrim(rules, "ltrim", TrimSpaces<true, false>);
  AddTrim(rules, "rtrim", TrimSpaces<false, true>);
  rules.Add(ByRow("initcap", {text}, text, &Capitalize<true>));
  rules.Add(ByRow(kUpper, {text}, text, &Capitalize<false>));
  rules.Add(Replacing("upper"), std::bind_front(ResolveUnlessCollated, kUpper));
  rules.Add(ByRow("pg_reverse", {text}, text, &Reverse));
  rules.Add(Replacing("reverse"), std::bind_front(ResolveUnlessCollated, "pg_reverse"));
  rules.Add(ByRow("pg_quote_literal", {text}, text, &QuoteLiteral));
  AddBase(rules, "to_bin", "{:b}");
  AddBase(rules, "to_oct", "{:o}");
  AddBase(rules, "pg_hex", "{:x}");
  rules.Add(Replacing("to_hex"), ResolveToHex);
  rules.OnExpression(CountNulls);
  rules.OnTable(RepeatTextInFrom);
  rules.Add("pg_character_of_code", ResolveCharacterOfCode);
  rules.OnExpression(KeepWholeWithoutDelimiter);
}

}  // namespace varve::sql::dialect
