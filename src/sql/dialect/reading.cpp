#include "sql/dialect/reading.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/table_function_catalog_entry.hpp>
#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/parser/postgres_dialect.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/tableref/list.hpp>

#include <absl/strings/ascii.h>

#include <charconv>

#include "base/text.h"
#include "embedded/instance.h"
#include "pgtypes/dimensions.h"
#include "sql/dialect/catalog_spellings.h"
#include "sql/dialect/interval_units.h"
#include "sql/dialect/rewrite.h"
#include "sql/dialect/rules_for_drivers.h"
#include "sql/dialect/value_keywords.h"
#include "sql/dialect/walk.h"
#include "sql/pg_catalog/definitions/definitions.h"
#include "sql/syntax/syntax_tree.h"
#include "sql/syntax/tokens.h"
#include "sql/syntax/with_scopes.h"

namespace varve::sql::dialect {
namespace {

bool NamesWithQuery(const duckdb::BaseTableRef& table, const WithScopes& scopes) {
  return table.schema_name.empty() &&
         scopes.Hides(table.table_name, table.query_location.IsValid() ? table.query_location.GetIndex() : 0);
}

// PostgreSQL searches pg_catalog before the search path.
void PutCatalogFirst(duckdb::SQLStatement& statement, std::string_view text) {
  const WithScopes scopes(text);
  Walk{.table = [&](Table& table) {
    auto* named = dynamic_cast<duckdb::BaseTableRef*>(table.get());
    if (named && named->schema_name.empty() && pg::IsCatalogTable(named->table_name) &&
        !NamesWithQuery(*named, scopes)) {
      named->schema_name = pg::kCatalogSchema;
    }
  }}.Over(statement);
}

// Null for a statement that reads more than its query does.
duckdb::SelectStatement* QueryOf(duckdb::SQLStatement& statement) {
  auto* insert = dynamic_cast<duckdb::InsertStatement*>(&statement);
  if (insert && insert->cte_map.map.empty()) return insert->select_statement.get();
  return dynamic_cast<duckdb::SelectStatement*>(&statement);
}

bool IsNamedByItsText(const Syntax& column) {
  using enum duckdb::ExpressionClass;
  return !std::ranges::contains(std::array{COLUMN_REF, POSITIONAL_REFERENCE, STAR}, column->GetExpressionClass()) &&
         !AsCall(column, {"generate_series"});
}

// DuckDB's lexer would read 0x10 as 0 AS x10. All else keeps its offset in the text.
std::string WithDecimalIntegers(std::string text) {
  constexpr std::string_view kLetters = "bBoOxX";
  const auto is_prefix = [&](char digit, char letter) { return digit == '0' && kLetters.contains(letter); };
  if (std::ranges::adjacent_find(text, is_prefix) == text.end()) return text;
  for (const Token& token : Tokenize(text)) {
    const std::string_view rest = std::string_view(text).substr(token.text.data() - text.data());
    if (token.kind != Token::Kind::kNumber || rest.size() < 2 || !is_prefix(rest[0], rest[1])) continue;
    const std::string_view written(
        rest.begin(), std::ranges::find_if_not(rest, [](char c) { return absl::ascii_isalnum(c) || c == '_'; }));
    std::string digits(written.substr(2));
    std::erase(digits, '_');
    uint64_t value = 0;
    const int base = std::array{2, 8, 16}.at(kLetters.find(written[1]) / 2);
    const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), value, base);
    const std::string decimal = fmt::format("{:<{}}", value, written.size());
    if (error != std::errc() || *end != '\0' || decimal.size() > written.size()) {
      throw Error(sqlstate::kNotSupported, "write the number {:.40} in decimal digits", written);
    }
    std::ranges::copy(decimal, text.begin() + (written.data() - text.data()));
  }
  return text;
}

// DuckDB's lexer would read E'\v' as the letter. It keeps any other character behind a backslash as it is.
std::string WithVerticalTabs(std::string text) {
  if (!text.contains("\\v")) return text;
  for (const Token& token : Tokenize(text)) {
    if (token.kind != Token::Kind::kString || absl::ascii_tolower(token.text.front()) != 'e') continue;
    const auto start = static_cast<size_t>(token.text.data() - text.data());
    for (size_t at = start; at + 1 < start + token.text.size(); ++at) {
      if (text[at] != '\\') continue;
      ++at;
      if (text[at] == 'v') text[at] = '\v';
    }
  }
  return text;
}

std::atomic<duckdb::table_function_bind_replace_t> read_query_in_duckdb;

Table ReadQuery(duckdb::ClientContext& connection, duckdb::TableFunctionBindInput& input) {
  // This also checks the text, and tells a view's scope of it.
  Table table = read_query_in_duckdb.load()(connection, input);
  if (!duckdb::PostgresDialect::IsActive()) return table;
  embedded::FromDuckDb([&] {
    const duckdb::PostgresSpellings spellings;
    const std::string text = input.inputs[0].ToString();
    const auto query = ParseOne(text, Dialect::kPostgres);
    GiveMeaning(*query, text, Dialect::kPostgres, false);
    table->Cast<duckdb::SubqueryRef>().subquery->node = std::move(query->Cast<duckdb::SelectStatement>().node);
  });
  return table;
}

}  // namespace

duckdb::unique_ptr<duckdb::SQLStatement> ParseOne(std::string_view text, Dialect dialect) {
  const duckdb::PostgresDialect scope(dialect == Dialect::kPostgres);
  duckdb::ParserOptions options;
  options.preserve_identifier_case = dialect != Dialect::kPostgres;
  duckdb::Parser parser(options);
  parser.ParseQuery(dialect == Dialect::kPostgres ? WithVerticalTabs(WithDecimalIntegers(RespellForParser(text)))
                                                  : RespellForParser(text));
  if (parser.statements.size() != 1) throw Error(sqlstate::kSyntaxError, "syntax error at end of input");
  return std::move(parser.statements.front());
}

CatalogUse CatalogUseOf(duckdb::SQLStatement& statement, std::string_view text) {
  duckdb::SelectStatement* query = QueryOf(statement);
  if (query == nullptr || !MayHaveCatalogSpellings(text)) return {};
  const WithScopes scopes(text);
  CatalogUse use;
  bool others = false;
  SyntaxVisitor{.table = [&](duckdb::TableRef& table) {
    if (const auto* function = dynamic_cast<duckdb::TableFunctionRef*>(&table)) {
      const auto* call = dynamic_cast<duckdb::FunctionExpression*>(function->function.get());
      const std::string name = call ? call->function_name : "";
      (name.starts_with("pg_") ? use.is_exclusive : others) |= name != "generate_series" && name != "unnest";
    }
    const auto* named = dynamic_cast<duckdb::BaseTableRef*>(&table);
    if (named == nullptr || NamesWithQuery(*named, scopes)) return;
    const bool is_bare = named->schema_name.empty();
    const bool is_catalog = is_bare ? pg::IsCatalogTable(named->table_name) : IsCatalogSchema(named->schema_name);
    (is_catalog ? use.is_exclusive : others) = true;
    if (is_bare) use.bare_names.push_back(named->table_name);
  }}.Visit(*query);
  return others ? CatalogUse() : use;
}

void GiveMeaning(duckdb::SQLStatement& statement, std::string_view text, Dialect dialect, bool only_catalogs,
                 bool is_of_this_release) {
  if (MayHaveCatalogSpellings(text)) {
    ResolveCatalogSpellings(statement, text, only_catalogs);
    if (dialect == Dialect::kPostgres) PutCatalogFirst(statement, text);
  }
  if (dialect == Dialect::kPostgres) {
    ApplyRules(statement);
    if (!is_of_this_release) return;
    ReadValueKeywords(statement, text);
    RefuseUnitsThatNameColumns(text);
  } else if (only_catalogs) {
    KeepColumnNames(*QueryOf(statement), IsNamedByItsText);
    ApplyRulesForDrivers(statement);
  }
}

void KeepCastsOfCatalogValues(duckdb::SQLStatement& statement) {
  SyntaxVisitor{.after_children = [](Syntax& expression) {
    auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get());
    if (cast == nullptr || !cast->GetQueryLocation().IsValid()) return;
    Syntax& operand = cast->child;
    const duckdb::ExpressionClass kind = operand->GetExpressionClass();
    const bool may_pass_on = kind == duckdb::ExpressionClass::COLUMN_REF || kind == duckdb::ExpressionClass::SUBQUERY ||
                             AsCall(operand, {"array_agg"});
    const duckdb::LogicalType& type = pgtypes::InnermostElement(cast->cast_type);
    if (may_pass_on && (type == duckdb::LogicalType::BIGINT || type == duckdb::LogicalType::VARCHAR))
      operand = duckdb::make_uniq<duckdb::OperatorExpression>(duckdb::ExpressionType::OPERATOR_COALESCE,
                                                              std::move(operand), MakeConstant(duckdb::Value()));
  }}.Visit(statement);
}

void ExtendToQueryFunction(duckdb::ClientContext& connection) {
  auto& entry = duckdb::Catalog::GetSystemCatalog(connection)
                    .GetEntry<duckdb::TableFunctionCatalogEntry>(connection, DEFAULT_SCHEMA, "query");
  read_query_in_duckdb = std::exchange(entry.functions.functions.at(0).bind_replace, ReadQuery);
}

}  // namespace varve::sql::dialect
