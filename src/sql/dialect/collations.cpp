// Under the collation "C", PostgreSQL knows only ASCII's letters. The functions here know all, so they refuse the rest.

#include <duckdb/planner/postgres_names.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "sql/dialect/by_row.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {
namespace {

constexpr const char* kOnlyAscii = "pg_only_ascii";

bool IsCollatedAsC(const Bound& text) {
  const std::string collation = absl::AsciiStrToLower(duckdb::StringType::GetCollation(text->return_type));
  return collation == "c" || collation == "posix";
}

std::string_view OnlyAscii(Row row) {
  if (!std::ranges::all_of(row.Text(0), absl::ascii_isascii)) {
    throw Error(sqlstate::kNotSupported,
                "under COLLATE \"C\", letter case and classes such as \\w are supported only for ASCII text; "
                "give the collation to the result instead");
  }
  return row.Text(0);
}

Bound RequireAscii(duckdb::ClientContext& connection, Arguments& arguments) {
  auto texts = arguments | std::views::filter([](const Bound& argument) { return IsText(argument->return_type); });
  if (!duckdb::HasPostgresScopes() || std::ranges::none_of(texts, IsCollatedAsC)) return nullptr;
  for (Bound& text : texts) text = BindCall(connection, kOnlyAscii, std::move(text));
  return nullptr;
}

// Whether it may name a class of characters or a word's end, or set a flag.
bool MayAskForLetters(std::string_view pattern) {
  const auto is_class = [](char first, char second) {
    return first == '\\' && std::string_view("dDsSwWmMyY").contains(second);
  };
  return pattern.contains("[:") || absl::StrReplaceAll(pattern, {{"(?:", ""}}).contains("(?") ||
         std::ranges::adjacent_find(pattern, is_class) != pattern.end();
}

// (text, pattern, ...), with any flags last. Only classes and the flag i depend on the collation.
template <bool kHasReplacement = false>
Bound RequireAsciiForClasses(duckdb::ClientContext& connection, Arguments& arguments) {
  for (size_t i = 1; i < arguments.size(); ++i) {
    if (!IsText(arguments[i]->return_type) || (kHasReplacement && i == 2)) continue;
    const auto value = ValueOf(connection, *arguments[i]);
    if (!value || (i == 1 ? MayAskForLetters(value->ToString()) : value->ToString().contains('i')))
      return RequireAscii(connection, arguments);
  }
  return nullptr;
}

}  // namespace

void AddCollations(Rules& rules) {
  duckdb::ScalarFunction check =
      ByRow(kOnlyAscii, {duckdb::LogicalType::VARCHAR}, duckdb::LogicalType::VARCHAR, &OnlyAscii);
  check.collation_handling = duckdb::FunctionCollationHandling::PROPAGATE_COLLATIONS;
  rules.Add(check);
  for (const char* name : {"upper", "lower", "initcap", "~~*", "!~~*", "ilike_escape", "not_ilike_escape"})
    rules.Add(Replacing(name), RequireAscii);
  for (const char* name : {"match", "count", "substr", "instr", "split_to_array"})
    rules.Add(Replacing(std::string("regexp_") + name), RequireAsciiForClasses<>);
  rules.Add(Replacing("regexp_replace"), RequireAsciiForClasses</*kHasReplacement=*/true>);
  for (const char* name : {"pg_regex_text", "pg_regexp_rows", "pg_regexp_part"})
    rules.Add(name, RequireAsciiForClasses<>);
}

}  // namespace varve::sql::dialect
