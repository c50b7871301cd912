// The functions that give a row for each element of an array or each member of an object.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/list.hpp>

#include <absl/strings/ascii.h>

#include "embedded/json_text.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/json/parts.h"
#include "sql/dialect/walk.h"

namespace varve::sql::dialect {
namespace {

namespace json = embedded::json;
using duckdb::LogicalType;
using duckdb::Value;
using json::Kind;

constexpr const char* kValue = "value";
constexpr const char* kOnlyColumn = "pg_only_column";

// Its value is the list of what `part` gives for each member.
duckdb::ScalarFunction Lister(const std::string& name, const LogicalType& document, Kind kind, const LogicalType& type,
                              const std::function<Value(const json::Member&)>& part) {
  return ByRow("pg_" + name, {document}, LogicalType::LIST(type), [=](Row row) {
    if (json::KindOf(row.Text(0)) != kind) {
      throw Error(sqlstate::kInvalidParameter, "{} needs an {}, not {:.60}", name,
                  kind == Kind::kArray ? "array" : "object", row.Text(0));
    }
    duckdb::vector<Value> parts;
    for (const json::Member& member : json::MembersOf(row.Text(0))) parts.push_back(part(member));
    return Value::LIST(type, std::move(parts));
  });
}

void AddListers(Rules& rules, const LogicalType& document) {
  const std::string prefix = absl::AsciiStrToLower(document.GetAlias());
  const LogicalType text = LogicalType::VARCHAR;
  const auto add_set = [&](const duckdb::ScalarFunction& lister) {
    rules.Add(lister);
    rules.AddSetReturning(lister.name.substr(lister.name.find(prefix)), lister.name);
  };
  const auto key = [](const json::Member& member) { return Value(json::Unquote(member.key)); };
  add_set(Lister(prefix + "_object_keys", document, Kind::kObject, text, key));
  for (const bool as_text : {false, true}) {
    const LogicalType& type = as_text ? text : document;
    const auto name = [&](const char* stem) { return fmt::format("{}_{}{}", prefix, stem, as_text ? "_text" : ""); };
    const auto value = [=](const json::Member& of) {
      const auto content = as_text ? JsonAsText(of.value) : std::string(of.value);
      Value part = content ? Value(*content) : Value(text);
      part.Reinterpret(type);
      return part;
    };
    add_set(Lister(name("array_elements"), document, Kind::kArray, type, value));
    rules.Add(Lister(name("each"), document, Kind::kObject, LogicalType::STRUCT({{"key", text}, {kValue, type}}),
                     [=](const json::Member& of) { return Value::STRUCT({{"key", key(of)}, {kValue, value(of)}}); }));
  }
}

// Only a select list can unnest a struct into its fields.
void UnnestMembers(Table& table) {
  auto* function = dynamic_cast<duckdb::TableFunctionRef*>(table.get());
  auto* call =
      function ? AsCall(function->function, {"json_each", "json_each_text", "jsonb_each", "jsonb_each_text"}) : nullptr;
  if (call == nullptr || call->children.size() != 1) return;
  const std::string name = std::exchange(call->function_name, "pg_" + call->function_name);
  if (function->with_ordinality == duckdb::OrdinalityType::WITH_ORDINALITY) {
    throw Error(sqlstate::kNotSupported, "{} WITH ORDINALITY is not supported", name);
  }
  Syntax depth = MakeConstant(2);
  depth->SetAlias("max_depth");
  auto select = duckdb::make_uniq<duckdb::SelectNode>();
  select->select_list.push_back(MakeCall("unnest", std::move(function->function), std::move(depth)));
  select->from_table = duckdb::make_uniq<duckdb::EmptyTableRef>();
  auto query = duckdb::make_uniq<duckdb::SelectStatement>();
  query->node = std::move(select);
  Table members = duckdb::make_uniq<duckdb::SubqueryRef>(std::move(query), table->alias.empty() ? name : table->alias);
  members->column_name_alias = table->column_name_alias;
  table = std::move(members);
}

void NameElements(Table& table) {
  const auto* function = dynamic_cast<duckdb::TableFunctionRef*>(table.get());
  if (function && table->column_name_alias.empty() &&
      AsCall(function->function, {"json_array_elements", "json_array_elements_text", "jsonb_array_elements",
                                  "jsonb_array_elements_text"})) {
    table->column_name_alias.emplace_back(kValue);
  }
}

bool HasElementsNamed(const duckdb::TableRef& table, const std::optional<std::string>& name) {
  if (const auto* join = dynamic_cast<const duckdb::JoinRef*>(&table)) {
    return HasElementsNamed(*join->left, name) || HasElementsNamed(*join->right, name);
  }
  return table.type == duckdb::TableReferenceType::TABLE_FUNCTION && table.column_name_alias.size() == 1 &&
         table.column_name_alias[0] == kValue && table.alias != kValue && (!name || table.alias == name);
}

// The name of such a table also stands for its column. Only binding tells whether another column has that name.
void ReadTablesAsElements(duckdb::QueryNode& query) {
  const auto* select = dynamic_cast<duckdb::SelectNode*>(&query);
  if (select == nullptr || !select->from_table || !HasElementsNamed(*select->from_table, std::nullopt)) return;
  Walk{.expression = [&](Syntax& expression) {
    const auto* column = dynamic_cast<duckdb::ColumnRefExpression*>(expression.get());
    if (!column || column->IsQualified() || !HasElementsNamed(*select->from_table, column->GetColumnName())) return;
    const std::string name = column->GetName();
    expression->ClearAlias();
    expression = MakeCall(kOnlyColumn, std::move(expression));
    const bool is_selected = std::ranges::contains(select->select_list, expression);
    if (is_selected) expression->SetAlias(name);
  }}.Over(query);
}

Bound ResolveOnlyColumn(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const LogicalType& type = arguments[0]->return_type;
  const bool is_row = type.id() == duckdb::LogicalTypeId::STRUCT && duckdb::StructType::GetChildCount(type) == 1;
  return is_row ? BindCall(connection, "struct_extract", std::move(arguments[0]), BindConstant(kValue))
                : std::move(arguments[0]);
}

}  // namespace

void AddJsonSets(Rules& rules) {
  AddListers(rules, LogicalType::JSON());
  AddListers(rules, embedded::JsonbType());
  rules.OnTable(UnnestMembers);
  rules.OnTable(NameElements);
  rules.OnQuery(ReadTablesAsElements);
  rules.Add(kOnlyColumn, ResolveOnlyColumn);
}

}  // namespace varve::sql::dialect
