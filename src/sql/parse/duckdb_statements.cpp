// Turns what DuckDB's parser makes into our statements, refusing each clause that we would not honour.

#include <duckdb/parser/constraints/not_null_constraint.hpp>
#include <duckdb/parser/parsed_data/create_table_info.hpp>
#include <duckdb/parser/parsed_data/create_type_info.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/statement/create_statement.hpp>
#include <duckdb/parser/statement/delete_statement.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/statement/merge_into_statement.hpp>
#include <duckdb/parser/statement/multi_statement.hpp>
#include <duckdb/parser/statement/update_statement.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include "base/error.h"
#include "base/text.h"
#include "catalog/names.h"
#include "embedded/column_default.h"
#include "embedded/column_type.h"
#include "embedded/time_places.h"
#include "sql/dialect/numbers/column_scales.h"
#include "sql/dialect/numbers/declared_time_places.h"
#include "sql/dialect/open_numerics.h"
#include "sql/dialect/pending_default.h"
#include "sql/dialect/reading.h"
#include "sql/dialect/text_lengths.h"
#include "sql/parse/grammar.h"
#include "sql/parse/parameter_uses.h"
#include "sql/search_path.h"
#include "sql/syntax/parsed_query.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::StatementType;

constexpr size_t kMaxParameters = 65535;  // The protocol counts them in 16 bits.

size_t CountParameters(const duckdb::SQLStatement& statement) {
  size_t count = 0;
  for (const auto& [name, number] : statement.named_param_map) {
    if (name != std::to_string(number)) Unsupported("a named parameter");
    if (number > kMaxParameters) {
      throw Error(sqlstate::kLimitExceeded, "a statement can have at most {} parameters", kMaxParameters);
    }
    count = std::max<size_t>(count, number);
  }
  return count;
}

// The parser puts a CREATE TYPE for each PIVOT without an IN list before the statement itself.
ParsedQuery SeparatePivots(duckdb::unique_ptr<duckdb::SQLStatement> statement) {
  ParsedQuery query;
  if (statement->type != StatementType::MULTI_STATEMENT) {
    query.statement = std::move(statement);
    return query;
  }
  auto& parts = statement->Cast<duckdb::MultiStatement>().statements;
  query.statement = std::move(parts.back());
  parts.pop_back();
  for (const auto& part : parts) {
    auto& type = part->Cast<duckdb::CreateStatement>().info->Cast<duckdb::CreateTypeInfo>();
    query.pivots.push_back({type.name, std::move(type.query)});
  }
  return query;
}

bool MayScan(const ParsedQuery& query) {
  bool names_table = false;
  bool names_system = query.asks_catalogs;
  SyntaxVisitor{.table = [&](duckdb::TableRef& table) {
    if (table.type != duckdb::TableReferenceType::BASE_TABLE) return;
    names_table = true;
    const std::string& schema = table.Cast<duckdb::BaseTableRef>().schema_name;
    names_system |= IsReservedSchema(schema) && !catalog::IsTemporary(schema);
  }}.Visit(*query.statement);
  return names_table && !names_system;
}

Query Share(ParsedQuery query, bool is_select = false, bool may_ask_catalogs = true) {
  const auto catalogs = may_ask_catalogs ? dialect::CatalogUseOf(*query.statement, query.text) : dialect::CatalogUse();
  if (query.dialect == Dialect::kDuckDb && !catalogs.bare_names.empty() && query.pivots.empty()) {
    ParsedQuery copy{.text = query.text,
                     .statement = query.statement->Copy(),
                     .column_names = query.column_names,
                     .makes_table = query.makes_table,
                     .parameter_count = query.parameter_count};
    query.over_own_tables = {catalogs.bare_names, Share(std::move(copy), is_select, false)};
  }
  query.asks_catalogs = catalogs.is_exclusive && is_select;
  NoteCastArrays(query);
  dialect::GiveMeaning(*query.statement, query.text, query.dialect, catalogs.is_exclusive);
  for (const auto& pivot : query.pivots) {
    dialect::GiveMeaning(*pivot.values, query.text, query.dialect, catalogs.is_exclusive);
  }
  if (query.dialect == Dialect::kDuckDb) RefuseOpenNumericsInJsonStructures(*query.statement);
  if (query.asks_catalogs) dialect::KeepCastsOfCatalogValues(*query.statement);
  NoteParameterUses(query);
  const bool may_scan = is_select && MayScan(query);
  if (may_scan && may_ask_catalogs && query.pivots.empty() && !query.exported) query.shape = QueryShape::Of(query.text);
  const bool asks_catalogs = query.asks_catalogs;
  return {std::make_shared<const ParsedQuery>(std::move(query)), may_scan, asks_catalogs};
}

Insert ToInsert(ParsedQuery query) {
  const auto& insert = query.statement->Cast<duckdb::InsertStatement>();
  if (insert.on_conflict_info) Unsupported("ON CONFLICT");
  if (!insert.returning_list.empty()) Unsupported("RETURNING");
  catalog::TableName table = TargetName(insert.catalog, insert.schema, insert.table);
  return {std::move(table), Share(std::move(query))};
}

template <typename Parsed>
Change ToChange(const char* verb, duckdb::unique_ptr<duckdb::TableRef> Parsed::* target, ParsedQuery query) {
  const auto& change = query.statement->Cast<Parsed>();
  if (!change.returning_list.empty()) Unsupported("RETURNING");
  const auto& named = (change.*target)->template Cast<duckdb::BaseTableRef>();
  catalog::TableName table = TargetName(named.catalog_name, named.schema_name, named.table_name);
  bool deletes_all = false;
  if constexpr (std::same_as<Parsed, duckdb::DeleteStatement>)
    deletes_all = !change.condition && change.using_clauses.empty();
  return {verb, std::move(table), Share(std::move(query)), deletes_all};
}

bool IsQueryHistory(const duckdb::TableRef& target) {
  const auto& named = target.Cast<duckdb::BaseTableRef>();
  return (named.catalog_name.empty() || Lowercase(named.catalog_name) == kDatabaseName) &&
         Lowercase(named.schema_name) == kSystemSchema && Lowercase(named.table_name) == kQueryHistoryTable;
}

DeleteHistory ToDeleteHistory(ParsedQuery query) {
  auto& removal = query.statement->Cast<duckdb::DeleteStatement>();
  if (!removal.returning_list.empty()) Unsupported("RETURNING");
  if (!removal.using_clauses.empty()) Unsupported("USING in a DELETE from the query history");
  auto select = dialect::ParseOne("SELECT query_id, epoch_us(started_at)", Dialect::kDuckDb);
  auto& node = select->Cast<duckdb::SelectStatement>().node->Cast<duckdb::SelectNode>();
  node.from_table = std::move(removal.table);
  node.where_clause = std::move(removal.condition);
  node.cte_map = std::move(removal.cte_map);
  select->named_param_map = std::move(removal.named_param_map);
  query.statement = std::move(select);
  return {Share(std::move(query))};
}

duckdb::Value ConstantOf(const duckdb::ParsedExpression& expression) {
  if (expression.GetExpressionClass() == duckdb::ExpressionClass::CONSTANT)
    return expression.Cast<duckdb::ConstantExpression>().value;
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::CAST)
    Unsupported("a DEFAULT other than a constant or the current time");
  const auto& cast = expression.Cast<duckdb::CastExpression>();
  if (duckdb::PostgresSpellings::IsOpenNumeric(cast.cast_type)) return ConstantOf(*cast.child);
  return ConstantOf(*cast.child).DefaultCastAs(embedded::ParseType(dialect::WithoutLengths(cast.cast_type).ToString()));
}

void SetConstantDefault(catalog::pb::Column& column, const duckdb::ParsedExpression& constant, Dialect dialect) {
  // This also refuses 'now'::text::date, which no one value stands for.
  const duckdb::Value value = ConstantOf(constant);
  if (dialect == Dialect::kPostgres && !value.IsNull() && dialect::SetPendingDefault(column, constant)) return;
  embedded::SetDefault(column, value);
}

std::vector<catalog::pb::Column> ToColumns(const duckdb::CreateTableInfo& info, Dialect dialect) {
  for (const duckdb::ColumnDefinition& column : info.columns.Logical()) {
    if (column.Generated()) Unsupported("a generated column");
    if (column.CompressionType() != duckdb::CompressionType::COMPRESSION_AUTO) Unsupported("USING COMPRESSION");
  }
  std::vector<duckdb::LogicalType> types;
  std::ranges::transform(info.columns.GetColumnTypes(), std::back_inserter(types), dialect::WithoutLengths);
  std::ranges::transform(types, types.begin(), dialect::WithoutTimePlaces);
  if (dialect == Dialect::kPostgres) std::ranges::transform(types, types.begin(), dialect::WithNumericType);
  std::vector<catalog::pb::Column> columns = embedded::MakeColumns(info.columns.GetColumnNames(), types);
  for (const duckdb::ColumnDefinition& column : info.columns.Logical()) {
    catalog::pb::Column& made = columns.at(column.Logical().index);
    dialect::LengthOfColumn(column.Type()).PutIn(made);
    embedded::SetTimePlaces(made, dialect::DeclaredTimePlaces(column.Type()));
    made.set_keeps_places(dialect == Dialect::kPostgres && duckdb::PostgresSpellings::IsOpenNumeric(column.Type()));
    if (!column.HasDefaultValue() || embedded::SetClockDefault(made, column.DefaultValue())) continue;
    SetConstantDefault(made, column.DefaultValue(), dialect);
  }
  for (const auto& constraint : info.constraints) {
    if (constraint->type != duckdb::ConstraintType::NOT_NULL) Unsupported("a constraint in this place");
    columns.at(constraint->Cast<duckdb::NotNullConstraint>().index.index).set_not_null(true);
  }
  return columns;
}

CreateTable ToCreateTable(ParsedQuery query) {
  const auto statement = std::move(query.statement);
  auto& info = statement->Cast<duckdb::CreateStatement>().info->Cast<duckdb::CreateTableInfo>();
  CreateTable create{.table = info.temporary ? TemporaryName(info.schema, info.table)
                                             : TargetName(info.catalog, info.schema, info.table),
                     .if_not_exists = info.on_conflict == duckdb::OnCreateConflict::IGNORE_ON_CONFLICT,
                     .or_replace = info.on_conflict == duckdb::OnCreateConflict::REPLACE_ON_CONFLICT};
  if (info.query) {
    if (query.dialect == Dialect::kDuckDb) RefuseOpenNumericPlaceholders(*info.query);
    query.makes_table = true;
    query.statement = std::move(info.query);
    query.column_names = info.columns.GetColumnNames();
    create.as = Share(std::move(query));
  } else {
    create.columns = ToColumns(info, query.dialect);
  }
  return create;
}

}  // namespace

catalog::pb::Column ParseDefault(std::string_view constant, Dialect dialect) {
  const duckdb::PostgresSpellings spellings;
  const auto statement = dialect::ParseOne(fmt::format("CREATE TABLE t (c VARCHAR DEFAULT {}\n)", constant), dialect);
  const auto* create = dynamic_cast<const duckdb::CreateStatement*>(statement.get());
  if (create == nullptr) Unsupported("a DEFAULT other than a constant");
  const auto& parsed = create->info->Cast<duckdb::CreateTableInfo>().columns.GetColumn(duckdb::LogicalIndex(0));
  catalog::pb::Column column;
  column.set_name("c");
  column.set_type("TIMESTAMP");
  if (embedded::SetClockDefault(column, parsed.DefaultValue())) return column;
  column.set_type(ConstantOf(parsed.DefaultValue()).type().ToString());
  SetConstantDefault(column, parsed.DefaultValue(), dialect);
  return column;
}

static ParsedQuery ParseTree(std::string_view text, Dialect dialect) {
  ParsedQuery query = SeparatePivots(dialect::ParseOne(text, dialect));
  query.dialect = dialect;
  query.text = text;
  query.parameter_count = CountParameters(*query.statement);
  for (size_t i = 0; i < query.parameter_count; ++i) {
    if (!query.statement->named_param_map.contains(std::to_string(i + 1))) query.skipped_parameters.insert(i);
  }
  return query;
}

Query ParseExported(std::string_view text, Dialect dialect, const pgtypes::CopyFormat& format) {
  using enum pgtypes::CopyFormat::Kind;
  const duckdb::PostgresSpellings spellings;
  ParsedQuery query = ParseTree(text, dialect);
  if (!query.is_select()) Unsupported("a statement other than a query in this place");
  if (dialect == Dialect::kPostgres)
    query.exported = {format.kind == kParquet || format.kind == kIceberg, format.partition_by, format.kind == kBinary};
  return Share(std::move(query), true);
}

StatementBody ParseByDuckDb(std::string_view text, Dialect dialect) {
  const duckdb::PostgresSpellings spellings;
  ParsedQuery query = ParseTree(text, dialect);
  switch (query.statement->type) {
    case StatementType::SELECT_STATEMENT:
      return Share(std::move(query), true);
    case StatementType::INSERT_STATEMENT:
      return ToInsert(std::move(query));
    case StatementType::DELETE_STATEMENT:
      if (IsQueryHistory(*query.statement->Cast<duckdb::DeleteStatement>().table))
        return ToDeleteHistory(std::move(query));
      return ToChange("DELETE", &duckdb::DeleteStatement::table, std::move(query));
    case StatementType::UPDATE_STATEMENT:
      return ToChange("UPDATE", &duckdb::UpdateStatement::table, std::move(query));
    case StatementType::MERGE_INTO_STATEMENT:
      return ToChange("MERGE", &duckdb::MergeIntoStatement::target, std::move(query));
    case StatementType::CREATE_STATEMENT:
      if (query.statement->Cast<duckdb::CreateStatement>().info->type != duckdb::CatalogType::TABLE_ENTRY) break;
      return ToCreateTable(std::move(query));
    default:
      break;
  }
  Unsupported(duckdb::StatementTypeToString(query.statement->type));
}

Query ParseQuery(TokenReader& reader) {
  StatementBody body = ParseByDuckDb(reader.Rest(), reader.dialect());
  if (!std::holds_alternative<Query>(body)) Unsupported("a statement other than a query in this place");
  reader = TokenReader({}, {});
  return std::get<Query>(std::move(body));
}

}  // namespace varve::sql
