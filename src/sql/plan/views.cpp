#include "sql/plan/views.h"

#include <duckdb/catalog/catalog_entry/view_catalog_entry.hpp>
#include <duckdb/parser/keyword_helper.hpp>
#include <duckdb/parser/parsed_data/create_view_info.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>
#include <duckdb/planner/expression_binder.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/ranges.h>

#include "embedded/column_type.h"
#include "sql/parse/parsed_query.h"
#include "sql/pg_catalog/pg_catalog.h"
#include "sql/plan/bound_query.h"
#include "sql/plan/statement_state.h"
#include "sql/plan/syntax_tree.h"
#include "sql/plan/table_entries.h"

namespace varve::sql {
namespace {

// Starts a stored query. One without it was written by 0.1.0, and is read in that release's dialect.
constexpr std::string_view kDialectMark = "-- dialect 2\n";

std::string Quoted(const std::string& name) { return duckdb::KeywordHelper::WriteOptionallyQuoted(name); }

class ViewEntry : public duckdb::ViewCatalogEntry {
 public:
  ViewEntry(duckdb::SchemaCatalogEntry& parent, duckdb::CreateViewInfo& info, catalog::TableId id)
      : ViewCatalogEntry(parent.catalog, parent, info) {
    oid = kFirstTableOid + id;
  }

  // Or DuckDB would refuse the view once a column under it has been widened.
  bool HasTypes() const override { return false; }
};

// The query's text, with the schema that binding found for each table that was named without one.
std::string WithSchemas(const ParsedQuery& query, duckdb::SQLStatement& copy, const StatementState& state) {
  std::map<size_t, std::string, std::greater<>> schemas;
  SyntaxVisitor{.table = [&](duckdb::TableRef& table) {
    if (table.type != duckdb::TableReferenceType::BASE_TABLE || !table.query_location.IsValid()) return;
    const auto& named = table.Cast<duckdb::BaseTableRef>();
    const auto found = state.schemas_found.find({table.query_location.GetIndex(), named.table_name});
    if (named.schema_name.empty() && found != state.schemas_found.end()) schemas[found->first.first] = found->second;
  }}.Visit(copy);
  std::string text = query.text;
  for (const auto& [offset, schema] : schemas) text.insert(offset, Quoted(schema) + ".");
  return std::string(absl::StripAsciiWhitespace(text));
}

bool HasStar(duckdb::SQLStatement& statement) {
  bool found = false;
  SyntaxVisitor{.before_children = [&](auto& expression) {
    found |= expression->GetExpressionClass() == duckdb::ExpressionClass::STAR;
  }}.Visit(statement);
  return found;
}

}  // namespace

ViewText DefineView(duckdb::ClientContext& connection, const CreateView& view) {
  const ParsedQuery& query = *view.query.parsed;
  BoundQuery bound = BindQuery(connection, *query.statement, {});
  if (view.column_names.size() > bound.names.size()) {
    throw Error(sqlstate::kSyntaxError, "more column names are given than the query has columns");
  }
  std::vector<std::string> names = bound.names;
  std::ranges::copy(view.column_names, names.begin());
  for (duckdb::LogicalType& type : bound.types) type = duckdb::ExpressionBinder::ExchangeNullType(type);

  const auto copy = query.statement->Copy();
  ViewText text{WithSchemas(query, *copy, *StatementState::Find(connection)),
                embedded::MakeColumns(names, bound.types)};
  if (HasStar(*copy)) {
    // A view's columns are matched by position, so a star must not come to mean others.
    duckdb::QueryResult::DeduplicateColumns(bound.names);
    std::ranges::transform(bound.names, bound.names.begin(), Quoted);
    text.query = fmt::format("SELECT {} FROM (\n{}\n)", fmt::join(bound.names, ", "), text.query);
  }
  text.query.insert(0, kDialectMark);
  return text;
}

std::string QueryOfView(const catalog::TableDefinition& view) {
  return std::string(absl::StripPrefix(view.view_query, kDialectMark));
}

std::unique_ptr<duckdb::CatalogEntry> MakeViewEntry(duckdb::SchemaCatalogEntry& schema,
                                                    const catalog::TableDefinition& view) {
  duckdb::CreateViewInfo info(schema, view.name.name);
  info.sql = QueryOfView(view);
  std::optional<duckdb::PostgresSpellings> spellings;
  if (view.view_query.starts_with(kDialectMark)) spellings.emplace();
  info.query = duckdb::CreateViewInfo::ParseSelect(RespellForParser(info.sql));
  AdoptPgSpellings(*info.query, info.sql);
  if (!spellings) TruncateToDates(*info.query);
  spellings.reset();  // The columns' types are as DuckDB spells them.
  // These positions are not in the statement's text.
  SyntaxVisitor{.table = [](duckdb::TableRef& table) { table.query_location.SetInvalid(); }}.Visit(*info.query);
  for (const catalog::pb::Column& column : view.columns) {
    info.names.push_back(column.name());
    info.types.push_back(embedded::ParseType(column.type()));
  }
  info.aliases = info.names;
  return std::make_unique<ViewEntry>(schema, info, view.id);
}

}  // namespace varve::sql
