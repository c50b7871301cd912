#include "sql/bind/table_changes.h"

#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/qualified_name.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref/subqueryref.hpp>
#include <duckdb/planner/operator/logical_get.hpp>

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "catalog/access/policies.h"
#include "catalog/stored_places.h"
#include "catalog/tables/tags.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "sql/bind/changed_files.h"
#include "sql/bind/snapshot_schema.h"
#include "sql/bind/source_recorder.h"
#include "sql/bind/text_shape.h"
#include "sql/bind/view_sources.h"
#include "sql/hidden_columns.h"
#include "sql/kernels/pipeline.h"
#include "sql/logical/statement_state.h"
#include "sql/parse/grammar.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/table_scan.h"

namespace varve::sql {
namespace {

using catalog::TableDefinition;
using duckdb::LogicalType;

// Only a version that both adds and removes files can have copied rows, so only those are counted out.
constexpr std::string_view kQuery = R"(
  SELECT {named}, CASE WHEN change > 0 THEN 'insert' ELSE 'delete' END AS _change, abs(change) AS _version
  FROM (
    SELECT {columns}, change FROM ({one_way})
    UNION ALL
    SELECT {columns}, unnest(repeat([sign(net) * version], abs(net)))
    FROM (
      SELECT {compared}, abs(change) AS version, sum(sign(change))::BIGINT AS net
      FROM ({rewrites}) GROUP BY ALL HAVING net <> 0)))";

struct Range {
  TableDefinition table;  // As the range ends.
  std::vector<ChangedFiles> scans;
};

// A text is a version's number, a tag's name, or else a time.
catalog::Version VersionArgument(const duckdb::Value& value, duckdb::ClientContext& connection) {
  const std::string text = value.ToString();
  int64_t number = 0;
  const bool is_text = value.type().id() == duckdb::LogicalTypeId::VARCHAR;
  const bool by_time =
      is_text ? !absl::SimpleAtoi(text, &number) && !catalog::MayBeTagName(text) : value.type().IsTemporal();
  return VersionOf(by_time, value, connection, *StatementState::Find(connection)->context.snapshot);
}

// It has no rows, even if the table did not exist yet. At the present, it is also how parameters for the versions are
// described.
std::shared_ptr<const catalog::Table> TableOfEmptyRange(catalog::Snapshot& snapshot, const catalog::TableName& name,
                                                        catalog::Version at) {
  if (auto table = snapshot.FindTable(name, at == snapshot.version() ? snapshot.now() : at)) return table;
  return snapshot.FindTable(name, snapshot.now());
}

// One rule must do for all versions, though another table may have had the name.
void RequireOneRule(const TableDefinition& last, const catalog::Table* earlier) {
  if (earlier == nullptr || !earlier->definition().options.has_row_rule()) return;
  const catalog::pb::RowRule& rule = earlier->definition().options.row_rule();
  for (int place = 0; place < rule.columns_size(); ++place) ColumnOfRule(rule, place);
  if (!last.options.has_row_rule() ||
      !std::ranges::equal(rule.policies(), last.options.row_rule().policies(), catalog::AreSame))
    catalog::RefuseUnderPolicies("list changes across a renaming of", earlier->definition());
}

std::optional<Range> RangeOf(catalog::Snapshot& snapshot, const catalog::TableName& name, catalog::Version after,
                             catalog::Version through) {
  const bool empty = after == through && through <= snapshot.version();
  auto changes = empty ? std::vector<catalog::VersionChange>() : snapshot.Changes(name, after, through);
  std::erase_if(changes, [](const catalog::VersionChange& change) { return change.same_rows; });
  auto table = empty ? TableOfEmptyRange(snapshot, name, through) : snapshot.FindTable(name, through);
  const auto has_rows = [&] { return table && table->definition().kind == catalog::pb::TABLE; };
  for (auto change = changes.rbegin(); !has_rows() && change != changes.rend(); ++change) {
    table = change->after;
    if (!has_rows()) table = change->before;
  }
  if (!has_rows()) return std::nullopt;
  for (const catalog::VersionChange& change : changes) {
    for (const auto& side : {change.before, change.after}) RequireOneRule(table->definition(), side.get());
  }
  return Range{table->definition(), GroupChangedFiles(table->definition(), changes)};
}

Range FindRange(duckdb::ClientContext& connection, const duckdb::vector<duckdb::Value>& arguments) {
  if (std::ranges::any_of(arguments, &duckdb::Value::IsNull)) {
    throw Error(sqlstate::kInvalidParameter, "table_changes takes no NULL");
  }
  const catalog::Version after = VersionArgument(arguments[1], connection);
  const catalog::Version through = VersionArgument(arguments[2], connection);
  if (after > through) throw Error(sqlstate::kInvalidParameter, "version {} comes after {}", after, through);

  const StatementContext& context = StatementState::Find(connection)->context;
  const auto name = duckdb::QualifiedName::Parse(arguments[0].ToString());
  std::vector<std::string> schemas = {TargetName(name.catalog, name.schema, name.name).schema};
  if (name.schema.empty()) schemas = SchemasToTry(connection, name.name, through);
  for (const std::string& schema : schemas) {
    auto range = RangeOf(*context.snapshot, {schema, name.name}, after, through);
    if (!range) continue;
    NoteFound({schema, name.name}, !name.schema.empty(), through);
    return *std::move(range);
  }
  throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist at version {}", name.name, through);
}

pb::TableScan ScanOf(const Range& range, const ChangedFiles& changed) {
  pb::TableScan scan;
  scan.set_table_name(range.table.name.name);
  scan.mutable_columns()->Assign(changed.columns.begin(), changed.columns.end());
  GiveRule(scan, range.table);
  for (int place = 0; place < scan.row_rule().columns_size(); ++place) {
    catalog::pb::Column& column = *scan.mutable_row_rule()->mutable_columns(place);
    const auto shown = std::ranges::find(range.table.columns, column.id(), &catalog::pb::Column::id);
    if (shown == range.table.columns.end()) {
      embedded::ThrowThroughDuckDb(Error(
          sqlstate::kNotAllowed,
          "permission denied: table_changes needs READ on column \"{}\", which a row policy uses", column.name()));
    }
    column = changed.columns.at(shown - range.table.columns.begin());
  }
  for (const auto [last, column] : std::views::zip(range.table.columns, changed.columns)) {
    if (last.keeps_places()) *scan.add_columns() = catalog::PlacesColumnOf(column);
  }
  *scan.add_columns() = HiddenColumn(kChangeColumn);
  scan.mutable_files()->Assign(changed.files.begin(), changed.files.end());
  for (const catalog::pb::DataFile& file : changed.files)
    scan.set_estimated_rows(scan.estimated_rows() + file.row_count());
  return scan;
}

std::string ColumnAlias(size_t position) { return fmt::format("c{}", position); }

// The rows of one of the statement's changed_files.
duckdb::unique_ptr<duckdb::LogicalOperator> BindChangedFiles(duckdb::ClientContext& connection,
                                                             duckdb::TableFunctionBindInput& input,
                                                             duckdb::idx_t table_index,
                                                             duckdb::vector<std::string>& names) {
  auto data = duckdb::make_uniq<TableScanData>();
  const std::vector<pb::TableScan>& scans = StatementState::Find(connection)->changed_files;
  const auto number =
      input.inputs[0].IsNull() ? scans.size() : static_cast<size_t>(input.inputs[0].GetValue<int64_t>());
  if (number >= scans.size()) {
    embedded::ThrowThroughDuckDb(Error(sqlstate::kInvalidParameter, "only table_changes calls varve_changed_files"));
  }
  data->scan = scans[number];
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
  std::vector<std::string> compared;
  for (const catalog::pb::Column& column : range.table.columns) {
    const std::string& alias = columns.emplace_back(ColumnAlias(columns.size()));
    named.push_back(alias + " AS " + duckdb::KeywordHelper::WriteQuoted(column.name(), '"'));
    compared.push_back(TextsToCompare(column, alias));
  }
  // These tell 1.5 from 1.50.
  for (size_t i = columns.size(), count = catalog::AsStored(range.table).columns.size(); i < count; ++i)
    compared.push_back(ColumnAlias(i));
  const auto list = [](const auto& items) { return fmt::to_string(fmt::join(items, ", ")); };
  const auto scans = [&](bool rewrites) {
    std::vector<pb::TableScan>& known = StatementState::Find(connection)->changed_files;
    std::vector<std::string> queries;
    for (const ChangedFiles& changed : range.scans) {
      if (changed.rewrites != rewrites) continue;
      queries.push_back(fmt::format("FROM varve_changed_files({})", known.size()));
      known.push_back(ScanOf(range, changed));
    }
    return fmt::to_string(fmt::join(queries, " UNION ALL "));
  };
  duckdb::Parser parser;
  parser.ParseQuery(fmt::format(kQuery, fmt::arg("named", list(named)), fmt::arg("columns", list(columns)),
                                fmt::arg("compared", list(compared)), fmt::arg("one_way", scans(false)),
                                fmt::arg("rewrites", scans(true))));
  return duckdb::make_uniq<duckdb::SubqueryRef>(
      duckdb::unique_ptr_cast<duckdb::SQLStatement, duckdb::SelectStatement>(std::move(parser.statements[0])),
      "table_changes");
}

}  // namespace

std::string TextsToCompare(const catalog::pb::Column& column, const std::string& value) {
  std::string texts = value;
  if (kernels::HasLookalikes(embedded::ParseType(column.type()))) texts += fmt::format(", {}::VARCHAR", value);
  if (embedded::TextLength::Of(column) == kBpchar) texts += fmt::format(", [{}]::VARCHAR", value);
  return texts;
}

void RegisterTableChanges(duckdb::ExtensionLoader& loader) {
  duckdb::TableFunction changes("table_changes", {LogicalType::VARCHAR, LogicalType::ANY, LogicalType::ANY}, nullptr);
  changes.bind_replace = BindTableChanges;
  loader.RegisterFunction(changes);

  duckdb::TableFunction files("varve_changed_files", {LogicalType::BIGINT}, nullptr);
  files.bind_operator = BindChangedFiles;
  loader.RegisterFunction(files);
}

}  // namespace varve::sql
