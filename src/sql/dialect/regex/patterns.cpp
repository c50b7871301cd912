// LIKE, SIMILAR TO and the operators of regular expressions.

#include <absl/strings/ascii.h>

#include "sql/dialect/by_row.h"
#include "sql/dialect/regex/regex_syntax.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;

std::optional<std::string> KnownText(ClientContext& connection, const duckdb::Expression& expression) {
  const auto value = IsText(expression.return_type) ? ValueOf(connection, expression) : std::nullopt;
  if (!value || value->IsNull()) return std::nullopt;
  return duckdb::StringValue::Get(*value);
}

// It keeps the old pattern's collation.
void Respell(Bound& pattern, const std::string& text) {
  const LogicalType type = pattern->return_type;
  pattern = BindConstant(text);
  pattern->return_type = type;
}

// The text that a pattern without wildcards stands for.
std::optional<std::string> Unescaped(std::string_view pattern) {
  std::string text;
  for (size_t i = 0; i < pattern.size(); ++i) {
    if (pattern[i] == '%' || pattern[i] == '_') return std::nullopt;
    if (pattern[i] == '\\') ++i;
    if (i == pattern.size()) return std::nullopt;
    text += pattern[i];
  }
  return text;
}

// Tools escape what a user searches for. As plain searches, those filters keep their kernels and their pruning.
Bound SearchPlainly(ClientContext& connection, Arguments& arguments, std::string_view pattern) {
  const bool is_open_at_start = pattern.starts_with('%');
  const bool is_open_at_end = pattern.ends_with('%');
  const auto text = Unescaped(pattern.substr(is_open_at_start, pattern.size() - is_open_at_start - is_open_at_end));
  if (!text || (!is_open_at_start && !is_open_at_end) || !IsText(arguments[0]->return_type)) return nullptr;
  Respell(arguments[1], *text);
  return BindCall(connection,
                  !is_open_at_start ? "prefix"
                  : is_open_at_end  ? "contains"
                                    : "suffix",
                  std::move(arguments));
}

Bound ResolveLike(const std::string& with_escape, ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  const std::optional<std::string> pattern = KnownText(connection, *arguments[1]);
  if (pattern && !pattern->contains('\\')) return nullptr;
  if (pattern && with_escape == "like_escape") {
    if (Bound search = SearchPlainly(connection, arguments, *pattern)) return search;
  }
  arguments.push_back(BindConstant("\\"));
  return BindCall(connection, with_escape, std::move(arguments));
}

std::optional<std::string> KnownRegex(ClientContext& connection, const Bound& pattern, const Bound& flags) {
  const auto text = KnownText(connection, *pattern);
  const auto letters = KnownText(connection, *flags);
  return text && letters ? std::optional(TranslateRegexToTest(*text, *letters)) : std::nullopt;
}

// pg_regex(pattern, flags) is the pattern for DuckDB. A constant stays one, so that the optimiser can read it.
Bound ResolveRegex(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  const auto regex = KnownRegex(connection, arguments[0], arguments[1]);
  if (!regex) return BindCall(connection, "pg_translate_regex", std::move(arguments));
  Respell(arguments[0], *regex);
  return std::move(arguments[0]);
}

// pg_regex_text(text, pattern, flags) is the text, unless that pattern would misjudge it.
Bound ResolveRegexText(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 3) return nullptr;
  const auto regex = KnownRegex(connection, arguments[1], arguments[2]);
  if (regex && !HasWordBoundary(*regex)) return std::move(arguments[0]);
  return BindCall(connection, "pg_check_regex_text", std::move(arguments));
}

std::string_view CheckRegexText(Row row) {
  if (!std::ranges::all_of(row.Text(0), absl::ascii_isascii) &&
      HasWordBoundary(TranslateRegexToTest(row.Text(1), row.Text(2)))) {
    RequireAsciiLetters(row.Text(0));
  }
  return row.Text(0);
}

// The parser has made regexp_matches(x, pattern, 's') of ~ and of SIMILAR TO.
void TranslateOperand(Syntax& expression) {
  duckdb::FunctionExpression* call = AsCall(expression, {"regexp_matches", "pg_matches", "~*", "!~*"});
  if (call == nullptr || call->children.size() < 2) return;
  if (call->function_name == "regexp_matches") {
    const bool is_written = call->children.size() != 3 || call->children[2]->GetQueryLocation().IsValid() ||
                            TextOf(*call->children[2]) == nullptr;
    if (is_written) return;
    call->function_name = "pg_matches";
    call->children.pop_back();
  }
  const char* flags = call->function_name.ends_with('*') ? "i" : "";
  call->children[0] =
      MakeCall("pg_regex_text", std::move(call->children[0]), call->children[1]->Copy(), MakeConstant(flags));
  call->children[1] = MakeCall("pg_regex", std::move(call->children[1]), MakeConstant(flags));
}

}  // namespace

void AddPatterns(Rules& rules) {
  const LogicalType text = LogicalType::VARCHAR;
  rules.Add(Replacing("~~"), std::bind_front(ResolveLike, "like_escape"));
  rules.Add(Replacing("!~~"), std::bind_front(ResolveLike, "not_like_escape"));
  rules.Add(Replacing("~~*"), std::bind_front(ResolveLike, "ilike_escape"));
  rules.Add(Replacing("!~~*"), std::bind_front(ResolveLike, "not_ilike_escape"));

  rules.OnExpression(TranslateOperand);
  rules.Add("pg_regex", ResolveRegex);
  rules.Add(ByRow("pg_translate_regex", {text, text}, text,
                  [](Row row) { return TranslateRegexToTest(row.Text(0), row.Text(1)); }));
  rules.Add("pg_regex_text", ResolveRegexText);
  duckdb::ScalarFunction check = ByRow("pg_check_regex_text", {text, text, text}, text, &CheckRegexText);
  check.collation_handling = duckdb::FunctionCollationHandling::PROPAGATE_COLLATIONS;
  rules.Add(check);

  const auto translate = [](Row row) { return SimilarToRegex(row.Text(0), row.size() > 1 ? row.Text(1) : "\\"); };
  duckdb::ScalarFunctionSet similar("similar_to_escape");
  similar.AddFunction(ByRow(similar.name, {text}, text, translate));
  similar.AddFunction(ByRow(similar.name, {text, text}, text, translate));
  rules.Add(similar);
}

}  // namespace varve::sql::dialect
