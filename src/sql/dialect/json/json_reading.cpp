// The operators -> ->> #> and #>>, and their functions. A key is never a path, the last of equal keys counts, and what
// is found keeps its spelling.

#include <absl/strings/ascii.h>

#include "embedded/json_text.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/json/parts.h"

namespace varve::sql::dialect {
namespace {

namespace json = embedded::json;
using duckdb::ClientContext;
using duckdb::LogicalType;
using duckdb::Value;
using json::Kind;
using Found = std::optional<std::string_view>;

// A step leads to a key of an object, or to an index of an array.
Found Follow(std::string_view container, std::string_view step) {
  const std::vector<json::Member> members = json::MembersOf(container);
  if (json::KindOf(container) == Kind::kArray) {
    const int64_t index = IndexOfStep(step, members.size()).value_or(-1);
    return index >= 0 && index < std::ssize(members) ? Found(members[index].value) : std::nullopt;
  }
  for (const auto& [key, value] : members | std::views::reverse) {
    if (json::Spells(key, step)) return value;
  }
  return std::nullopt;
}

Found AtKey(Row row) {
  return json::KindOf(row.Text(0)) == Kind::kObject ? Follow(row.Text(0), row.Text(1)) : std::nullopt;
}

// A jsonb that is no container also serves as an array of itself.
template <bool kIsJsonb>
Found AtIndex(Row row) {
  const Kind kind = json::KindOf(row.Text(0));
  if (kIsJsonb && kind < Kind::kArray && (row.Number(1) == 0 || row.Number(1) == -1)) return row.Text(0);
  return kind == Kind::kArray ? Follow(row.Text(0), std::to_string(row.Number(1))) : std::nullopt;
}

Found AtPath(Row row) {
  Found found = absl::StripAsciiWhitespace(row.Text(0));
  for (const json::Member& step : json::MembersOf(row.Text(1))) {
    if (!found || step.value == "null") return std::nullopt;
    found = Follow(*found, json::Unquote(step.value));
  }
  return found;
}

std::string NameOfFinder(bool by_path, bool as_text) {
  return fmt::format("pg_json_{}{}", by_path ? "path" : "step", as_text ? "_text" : "");
}

void AddFinder(Rules& rules, const LogicalType& document, const LogicalType& place, Found (*find)(Row)) {
  rules.Add(ByRow(NameOfFinder(place.IsJSONType(), false), {document, place}, document, find));
  rules.Add(ByRow(NameOfFinder(place.IsJSONType(), true), {document, place}, LogicalType::VARCHAR,
                  [=](Row row) { return find(row).and_then(JsonAsText); }));
}

// PostgreSQL would look for a key of that name, and whoever wrote it for DuckDB would get NULL without a word.
void RefusePathAsKey(ClientContext& connection, const Bound& step) {
  const std::string key = ValueOf(connection, *step).value_or(Value()).ToString();
  if (!key.starts_with("$.") && !key.starts_with("$[")) return;
  throw Error(sqlstate::kNotSupported,
              "\"{:.60}\" would be a key here; for a path, use json_extract, json_extract_string or #>", key);
}

// Only DuckDB takes plain text for the document, or a list of paths.
Bound ResolveStep(bool as_text, ClientContext& connection, Arguments& operands) {
  if (operands.size() != 2 || !IsJson(operands[0]->return_type) || operands[1]->return_type.IsNested()) {
    return BindCall(connection, as_text ? "json_extract_string" : "json_extract", std::move(operands));
  }
  RefusePathAsKey(connection, operands[1]);
  return BindCall(connection, NameOfFinder(false, as_text), std::move(operands));
}

Bound ResolvePath(bool as_text, ClientContext& connection, Arguments& operands) {
  if (operands.size() != 2) return nullptr;
  operands[1] = BindTextsAsJson(connection, std::move(operands[1]));
  return BindCall(connection, NameOfFinder(true, as_text), std::move(operands));
}

Bound ResolveSteps(const LogicalType& type, bool as_text, ClientContext& connection, Arguments& arguments) {
  if (arguments.size() < 2 || arguments[1]->return_type.IsNested() || arguments[1]->return_type.IsIntegral() ||
      (IsText(arguments[0]->return_type) && arguments[0]->type != duckdb::ExpressionType::VALUE_CONSTANT)) {
    return nullptr;
  }
  RefusePathAsKey(connection, arguments[1]);
  Bound document = BindCast(connection, std::move(arguments[0]), type);
  arguments.erase(arguments.begin());
  return BindCall(connection, NameOfFinder(true, as_text), std::move(document),
                  BindTextsAsJson(connection, BindCall(connection, "list_value", std::move(arguments))));
}

std::string NameOfKind(Row row) {
  constexpr std::array kNames{"null", "string", "number", "boolean", "array", "object"};
  return kNames[std::to_underlying(json::KindOf(row.Text(0)))];
}

constexpr const char* kRequireArray = "pg_require_json_array";

std::string RequireArray(Row row) {
  if (json::KindOf(row.Text(0)) != json::Kind::kArray)
    throw Error("22023", "cannot get the array length of a JSON {}", NameOfKind(row));
  return std::string(row.Text(0));
}

// DuckDB gives 0 for what is no array. Only DuckDB takes a path, or a column of plain text.
Bound ResolveArrayLength(ClientContext& connection, Arguments& arguments) {
  if (arguments.size() == 1 &&
      (IsJson(arguments[0]->return_type) || arguments[0]->type == duckdb::ExpressionType::VALUE_CONSTANT)) {
    arguments[0] =
        BindCall(connection, kRequireArray, BindCast(connection, std::move(arguments[0]), LogicalType::JSON()));
  }
  return BindCall(connection, "json_array_length", std::move(arguments));
}

constexpr const char* kMacros = R"(
CREATE MACRO jsonb_array_length(x) AS json_array_length(x);
)";

}  // namespace

void AddJsonReading(Rules& rules) {
  rules.AddMacros(kMacros);
  rules.Add(ByRow(kRequireArray, {LogicalType::JSON()}, LogicalType::JSON(), &RequireArray));
  for (const char* name : {"json_array_length", "jsonb_array_length"}) rules.Add(Replacing(name), ResolveArrayLength);
  for (const LogicalType& type : {LogicalType::JSON(), embedded::JsonbType()}) {
    const bool is_jsonb = embedded::IsJsonb(type);
    AddFinder(rules, type, LogicalType::VARCHAR, AtKey);
    AddFinder(rules, type, LogicalType::BIGINT, is_jsonb ? AtIndex<true> : AtIndex<false>);
    AddFinder(rules, type, LogicalType::JSON(), AtPath);
    const std::string name = is_jsonb ? "jsonb_extract_path" : Replacing("json_extract_path");
    rules.Add(name, std::bind_front(ResolveSteps, type, false));
    rules.Add(name + "_text", std::bind_front(ResolveSteps, type, true));
    rules.Add(ByRow(is_jsonb ? "jsonb_typeof" : "json_typeof", {type}, LogicalType::VARCHAR, &NameOfKind));
  }
  // The binder makes this call of document[step].
  const LogicalType jsonb = embedded::JsonbType();
  rules.Add(ByRow("array_extract", {jsonb, LogicalType::VARCHAR}, jsonb,
                  [](Row row) { return Follow(row.Text(0), row.Text(1)); }));
  rules.Add(ByRow("array_extract", {jsonb, LogicalType::BIGINT}, jsonb,
                  [](Row row) { return Follow(row.Text(0), std::to_string(row.Number(1))); }));
  rules.Add("->", std::bind_front(ResolveStep, false));
  rules.Add(Replacing("->>"), std::bind_front(ResolveStep, true));
  rules.Add("#>", std::bind_front(ResolvePath, false));
  rules.Add("#>>", std::bind_front(ResolvePath, true));
}

}  // namespace varve::sql::dialect
