#include "sql/bind/object_functions.h"

#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/parser/tableref/table_function_ref.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <map>
#include <ranges>

#include "base/text.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "sql/logical/statement_state.h"
#include "sql/object_lister.h"
#include "sql/object_scan.h"

namespace varve::sql {
namespace {

using duckdb::LogicalType;
using duckdb::Value;

constexpr const char* kColumns = "columns";
// The others are COPY's, and ParseCopyFormat says which of them a format takes.
constexpr std::array kParameters = {
    kColumns,          "dateformat", "decimal_comma",        "delimiter", "empty_rows", "encoding", "escape",
    "filename_column", "header",     "ignore_extra_columns", "multiline", "null",       "quote",    "timestampformat"};

std::vector<catalog::pb::Column> ColumnsOf(const Value& stated, duckdb::ClientContext& connection) {
  const Error misuse(sqlstate::kInvalidParameter, "write columns as in columns => {{'id': 'bigint', 'name': 'text'}}");
  if (stated.type().id() != duckdb::LogicalTypeId::STRUCT) throw Error(misuse);
  std::vector<std::string> names;
  std::vector<LogicalType> types;
  for (const auto& [field, type] :
       std::views::zip(duckdb::StructType::GetChildTypes(stated.type()), duckdb::StructValue::GetChildren(stated))) {
    if (field.first.empty() || type.IsNull() || type.type() != LogicalType::VARCHAR) throw Error(misuse);
    names.push_back(field.first);
    types.push_back(duckdb::TransformStringToLogicalType(type.ToString(), connection));
  }
  return embedded::MakeColumns(names, types);
}

ObjectRequest RequestOf(const duckdb::TableFunctionBindInput& call, duckdb::ClientContext& connection) {
  const std::string& function = call.table_function.name;
  const Value& location = call.inputs.at(0);
  if (location.type() != LogicalType::VARCHAR || location.IsNull() || !location.ToString().starts_with("s3://")) {
    throw Error(sqlstate::kNotAllowed, "{} reads only one location in the store, such as 's3://lake/in/'", function);
  }
  if (call.ref.with_ordinality == duckdb::OrdinalityType::WITH_ORDINALITY)
    throw Error(sqlstate::kNotSupported, "the rows of {} have no order, so it takes no WITH ORDINALITY", function);
  ObjectRequest request{location.ToString()};
  std::map<std::string, std::optional<std::string>> options;
  if (function == "read_csv") {
    options = {{"format", "csv"}, {"header", "true"}, {"multiline", "auto"}};
  } else {
    options = {{"format", function == "read_parquet" ? "parquet" : "iceberg"}};
  }
  for (const auto& [written, value] : call.named_parameters) {
    const std::string name = Lowercase(written);
    if (value.IsNull()) throw Error(sqlstate::kInvalidParameter, "the option {} of {} cannot be NULL", name, function);
    if (name == kColumns) {
      request.columns = ColumnsOf(value, connection);
    } else {
      options[name] = value.ToString();
    }
  }
  request.format = pgtypes::ParseCopyFormat({options.begin(), options.end()}, pgtypes::CopyEnd::kFromStore);
  if (function == "read_csv" && !request.format.header && request.columns.empty())
    throw Error(sqlstate::kInvalidParameter, "without a header, read_csv needs the option columns");
  return request;
}

duckdb::unique_ptr<ObjectScanData> List(const duckdb::TableFunctionBindInput& call, duckdb::ClientContext& connection) {
  const ObjectRequest request = RequestOf(call, connection);
  const StatementState* state = StatementState::Find(connection);
  ObjectLister* lister = state != nullptr ? state->context.objects.get() : nullptr;
  if (lister == nullptr)
    throw Error(sqlstate::kNotAllowed, "{} is not allowed here, as in a row policy", call.table_function.name);
  auto data = duckdb::make_uniq<ObjectScanData>();
  data->listing = lister->List(request);
  const auto listed = lister->Get(data->listing);
  data->location = listed->location;
  data->columns = listed->columns;
  data->estimated_rows = listed->estimated_rows;
  return data;
}

duckdb::unique_ptr<duckdb::LogicalOperator> Bind(duckdb::ClientContext& connection,
                                                 duckdb::TableFunctionBindInput& call, duckdb::idx_t table_index,
                                                 duckdb::vector<std::string>& names) {
  auto data = embedded::FromDuckDb([&] { return List(call, connection); });
  duckdb::vector<LogicalType> types;
  for (const catalog::pb::Column& column : data->columns) {
    names.push_back(column.name());
    types.push_back(embedded::ParseType(column.type()));
  }
  // DuckDB applies these only to a function that it binds itself.
  if (call.ref.column_name_alias.size() > names.size())
    embedded::ThrowThroughDuckDb(Error("42P10", "more column names are given than {} has columns", data->location));
  std::ranges::copy(call.ref.column_name_alias, names.begin());
  const duckdb::TableFunction function = ObjectScanFunction();
  auto get = duckdb::make_uniq<duckdb::LogicalGet>(table_index, function, std::move(data), types, names,
                                                   function.get_virtual_columns(connection, nullptr));
  for (size_t i = 0; i < types.size(); ++i) get->AddColumnId(i);
  return get;
}

}  // namespace

void RegisterObjectFunctions(duckdb::ExtensionLoader& loader) {
  loader.RegisterFunction(ObjectScanFunction());
  for (const std::string_view name : kObjectFunctions) {
    duckdb::TableFunction function(std::string(name), {LogicalType::ANY}, nullptr);
    function.bind_operator = Bind;
    for (const char* parameter : kParameters) function.named_parameters[parameter] = LogicalType::ANY;
    loader.RegisterFunction(function);
    // Registering has only added to DuckDB's overloads.
    loader.GetTableFunction(function.name).functions.functions = {function};
  }
}

}  // namespace varve::sql
