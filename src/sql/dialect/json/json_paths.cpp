// json_exists and json_value, for the paths that both PostgreSQL and DuckDB accept: keys, indexes and stars.

#include <duckdb/planner/postgres_names.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "embedded/json_text.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/json/parts.h"

namespace varve::sql::dialect {
namespace {

namespace json = embedded::json;
using duckdb::LogicalType;
using json::Kind;
using Values = std::vector<std::string_view>;

struct Step {
  bool is_key = false;
  std::optional<std::string> name;  // Of a key, or the digits of an index. Empty for a star.
};

// Empty for any other path.
std::optional<std::vector<Step>> StepsOf(std::string_view path) {
  if (!absl::ConsumePrefix(&path, "$")) return std::nullopt;
  std::vector<Step> steps;
  while (!path.empty()) {
    const bool is_key = absl::ConsumePrefix(&path, ".");
    if (!is_key && !absl::ConsumePrefix(&path, "[")) return std::nullopt;
    const bool is_quoted = is_key && absl::ConsumePrefix(&path, "\"");
    const std::string_view name = path.substr(0, path.find_first_of(is_quoted ? "\"" : is_key ? ".[" : "]"));
    path.remove_prefix(name.size());
    if ((is_quoted || !is_key) && !absl::ConsumePrefix(&path, is_key ? "\"" : "]")) return std::nullopt;
    const bool is_star = name == "*" && !is_quoted;
    const bool is_plain = is_key ? !name.contains('\\') && (is_quoted || !name.contains('*'))
                                 : std::ranges::all_of(name, absl::ascii_isdigit);
    if (!is_star && (!is_plain || (name.empty() && !is_quoted))) return std::nullopt;
    steps.push_back({is_key, is_star ? std::nullopt : std::optional(std::string(name))});
  }
  return steps;
}

// PostgreSQL's paths are lax: a key is looked for in each element of an array, and any other value is an array of one.
void Follow(std::string_view value, const Step& step, bool may_unwrap, Values& found) {
  const Kind kind = json::KindOf(value);
  std::vector<json::Member> members = json::MembersOf(value);
  if (!step.is_key && kind != Kind::kArray) members = {{"", value}};
  for (const auto [place, member] : members | std::views::enumerate) {
    if (step.is_key && kind == Kind::kArray) {
      if (may_unwrap) Follow(member.value, step, false, found);
    } else if (!step.name || (step.is_key ? json::Spells(member.key, *step.name)
                                          : IndexOfStep(*step.name, members.size()) == place)) {
      found.push_back(member.value);
    }
  }
}

// (jsonb, path)
Values Find(Row row) {
  const auto steps = StepsOf(row.Text(1));
  if (!steps) {
    throw Error(sqlstate::kNotSupported, "the computed JSON path \"{:.60}\" is not supported; use json_extract",
                row.Text(1));
  }
  Values values{row.Text(0)};
  for (const Step& step : *steps) {
    for (const std::string_view value : std::exchange(values, {})) Follow(value, step, true, values);
  }
  return values;
}

bool Exists(Row row) { return !Find(row).empty(); }

std::optional<std::string> ScalarAt(Row row) {
  const Values values = Find(row);
  if (values.size() != 1 || json::KindOf(values[0]) >= Kind::kArray) return std::nullopt;
  if (json::KindOf(values[0]) == Kind::kBoolean) return values[0] == "true" ? "t" : "f";
  return JsonAsText(values[0]);
}

// Null if the path is known to be DuckDB's alone, as a JSON pointer or a list is.
Bound ResolveLax(const char* function, duckdb::ClientContext& connection, Arguments& arguments) {
  const auto path = arguments.size() == 2 ? ValueOf(connection, *arguments[1]) : std::nullopt;
  // The views and policies that 0.3.0 stored keep DuckDB's paths.
  if (!duckdb::HasPostgresScopes() || arguments.size() != 2 || !IsText(arguments[1]->return_type) ||
      (path && !StepsOf(path->ToString())))
    return nullptr;
  return BindCall(connection, function, BindCast(connection, std::move(arguments[0]), embedded::JsonbType()),
                  std::move(arguments[1]));
}

// DuckDB's gives JSON.
Bound ResolveValueInDuckDb(duckdb::ClientContext& connection, Arguments& arguments) {
  Bound value = BindCast(connection, BindCall(connection, "json_value", std::move(arguments)), LogicalType::JSON());
  return BindCall(connection, "#>>", std::move(value), BindConstant("{}"));
}

}  // namespace

void AddJsonPaths(Rules& rules) {
  const duckdb::vector<LogicalType> arguments{embedded::JsonbType(), LogicalType::VARCHAR};
  rules.Add(ByRow("pg_json_exists", arguments, LogicalType::BOOLEAN, &Exists));
  rules.Add(ByRow("pg_json_value", arguments, LogicalType::VARCHAR, &ScalarAt));
  rules.Add(Replacing("json_exists"), std::bind_front(ResolveLax, "pg_json_exists"));
  rules.Add(Replacing("json_value"), std::bind_front(ResolveLax, "pg_json_value"));
  rules.Add(Replacing("json_value"), ResolveValueInDuckDb);
}

}  // namespace varve::sql::dialect
