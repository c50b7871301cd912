#include "sql/plan/table_changes.h"

#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/qualified_name.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <fmt/ranges.h>

#include <algorithm>

#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "sql/hidden_columns.h"
#include "sql/parse/grammar.h"
#include "sql/plan/statement_state.h"
#include "sql/search_path.h"
#include "sql/table_scan.h"

namespace varve::sql {
namespace {

using catalog::TableDefinition;
using duckdb::LogicalType;

// Only a version that both adds and removes files can have copied rows, so only those are counted out.
constexpr std::string_view kQuery = R"(
  SELECT {named}, CASE WHEN change > 0 THEN 'insert' ELSE 'delete' END AS _change, abs(change) AS _version
  FROM (
    FROM varve_changed_files({arguments}, false)
    UNION ALL
    SELECT {columns}, unnest(repeat([sign(net) * version], abs(net)))
    FROM (
      SELECT {columns}, abs(change) AS version, sum(sign(change))::BIGINT AS net
      FROM varve_changed_files({arguments}, true) GROUP BY ALL HAVING net <> 0)))";

struct Range {
  TableDefinition table;  // As the range ends.
  std::vector<catalog::VersionChange> changes;
};

// Rows are read by column ID and compared by value, which needs every ID to keep its meaning.
void CheckReadableAs(const TableDefinition& then, const TableDefinition& last, catalog::Version version) {
  const bool fits = std::ranges::all_of(last.columns, [&](const catalog::pb::Column& column) {
    const auto old = std::ranges::find(then.columns, column.id(), &catalog::pb::Column::id);
    if (old == then.columns.end()) return then.id == last.id;
    return old->type() == column.type() && (then.id == last.id || old->name() == column.name());
  });
  if (fits) return;
  throw Error(sqlstate::kNotSupported,
              "the rows that version {} changed in \"{}\" have other types than the table has at the end of the range",
              version, last.name.name);
}

catalog::Version VersionArgument(const duckdb::Value& value) {
  if (value.GetValue<int64_t>() >= 0) return value.GetValue<int64_t>();
  throw Error(sqlstate::kInvalidParameter, "{} is not a version", value.ToString());
}

std::optional<Range> RangeOf(catalog::Snapshot& snapshot, const catalog::TableName& name, catalog::Version after,
                             catalog::Version through) {
  // An empty range is also how a query with parameters for its versions is described.
  const bool empty = after == through && through <= snapshot.version();
  auto changes = empty ? std::vector<catalog::VersionChange>() : snapshot.Changes(name, after, through);
  std::erase_if(changes, [](const catalog::VersionChange& change) { return change.same_rows; });
  auto table = snapshot.FindTable(name, empty ? snapshot.version() : through);
  if (!table && !changes.empty()) table = changes.back().after ? changes.back().after : changes.back().before;
  if (!table || table->definition().kind != catalog::pb::TABLE) return std::nullopt;
  for (const catalog::VersionChange& change : changes) {
    if (!change.files.added.empty()) CheckReadableAs(change.after->definition(), table->definition(), change.version);
    if (!change.files.removed.empty())
      CheckReadableAs(change.before->definition(), table->definition(), change.version);
  }
  return Range{table->definition(), std::move(changes)};
}

Range FindRange(duckdb::ClientContext& connection, const duckdb::vector<duckdb::Value>& arguments) {
  if (std::ranges::any_of(arguments, &duckdb::Value::IsNull)) {
    throw Error(sqlstate::kInvalidParameter, "table_changes takes no NULL");
  }
  const catalog::Version after = VersionArgument(arguments[1]);
  const catalog::Version through = VersionArgument(arguments[2]);
  if (after > through) throw Error(sqlstate::kInvalidParameter, "version {} comes after {}", after, through);

  const StatementContext& context = StatementState::Find(connection)->context;
  const auto name = duckdb::QualifiedName::Parse(arguments[0].ToString());
  std::vector<std::string> schemas = {TargetName(name.catalog, name.schema, name.name).schema};
  if (name.schema.empty()) {
    schemas = SearchPathOf(context.settings);
  }
  for (const std::string& schema : schemas) {
    if (auto range = RangeOf(*context.snapshot, {schema, name.name}, after, through)) return *std::move(range);
  }
  throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist at version {}", name.name, through);
}

pb::TableScan ScanOf(const Range& range, bool rewrites) {
  pb::TableScan scan;
  scan.set_table_name(range.table.name.name);
  scan.mutable_columns()->Assign(range.table.columns.begin(), range.table.columns.end());
  *scan.add_columns() = HiddenColumn(kChangeColumn);
  const auto add = [&](const std::vector<catalog::LiveFile>& files, int64_t change) {
    for (const catalog::LiveFile& live : files) {
      (*scan.add_files() = live.file).set_change(change);
      scan.set_estimated_rows(scan.estimated_rows() + live.file.row_count());
    }
  };
  for (const catalog::VersionChange& change : range.changes) {
    if (rewrites != (!change.files.added.empty() && !change.files.removed.empty())) continue;
    add(change.files.added, static_cast<int64_t>(change.version));
    add(change.files.removed, -static_cast<int64_t>(change.version));
  }
  return scan;
}

std::string ColumnAlias(size_t position) { return fmt::format("c{}", position); }

// The rows of the files that the range's rewrites, or its other versions, added and removed.
duckdb::unique_ptr<duckdb::LogicalOperator> BindChangedFiles(duckdb::ClientContext& connection,
                                                             duckdb::TableFunctionBindInput& input,
                                                             duckdb::idx_t table_index,
                                                             duckdb::vector<std::string>& names) {
  auto data = duckdb::make_uniq<TableScanData>();
  data->scan = embedded::FromDuckDb(
      [&] { return ScanOf(FindRange(connection, input.inputs), input.inputs[3].GetValue<bool>()); });
  auto& bound = connection.registered_state->GetOrCreate<BoundTables>(BoundTables::kKey)->tables;
  data->slot = bound.size();
  bound.emplace_back();

  duckdb::vector<LogicalType> types;
  for (const catalog::pb::Column& column : data->scan.columns()) {
    names.push_back(column.id() == kChangeColumn ? "change" : ColumnAlias(types.size()));
    types.push_back(embedded::ParseType(column.type()));
  }
  const duckdb::TableFunction function = TableScanFunction();
  auto get = duckdb::make_uniq<duckdb::LogicalGet>(table_index, function, std::move(data), types, names,
                                                   function.get_virtual_columns(connection, nullptr));
  for (size_t i = 0; i < types.size(); ++i) get->AddColumnId(i);
  return get;
}

duckdb::unique_ptr<duckdb::TableRef> BindTableChanges(duckdb::ClientContext& connection,
                                                      duckdb::TableFunctionBindInput& input) {
  const Range range = embedded::FromDuckDb([&] { return FindRange(connection, input.inputs); });
  std::vector<std::string> columns;
  std::vector<std::string> named;
  for (const catalog::pb::Column& column : range.table.columns) {
    columns.push_back(ColumnAlias(columns.size()));
    named.push_back(columns.back() + " AS " + duckdb::KeywordHelper::WriteQuoted(column.name(), '"'));
  }
  const auto arguments = input.inputs | std::views::transform(&duckdb::Value::ToSQLString);
  const auto list = [](const auto& items) { return fmt::to_string(fmt::join(items, ", ")); };
  duckdb::Parser parser;
  parser.ParseQuery(fmt::format(kQuery, fmt::arg("named", list(named)), fmt::arg("columns", list(columns)),
                                fmt::arg("arguments", list(arguments))));
  return duckdb::make_uniq<duckdb::SubqueryRef>(
      duckdb::unique_ptr_cast<duckdb::SQLStatement, duckdb::SelectStatement>(std::move(parser.statements[0])),
      "table_changes");
}

}  // namespace

void RegisterTableChanges(duckdb::ExtensionLoader& loader) {
  duckdb::vector<LogicalType> arguments = {LogicalType::VARCHAR, LogicalType::BIGINT, LogicalType::BIGINT};
  duckdb::TableFunction changes("table_changes", arguments, nullptr);
  changes.bind_replace = BindTableChanges;
  loader.RegisterFunction(changes);

  arguments.emplace_back(LogicalType::BOOLEAN);
  duckdb::TableFunction files("varve_changed_files", arguments, nullptr);
  files.bind_operator = BindChangedFiles;
  loader.RegisterFunction(files);
}

}  // namespace varve::sql
