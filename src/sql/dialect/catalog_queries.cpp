// Queries of the catalogs are written for PostgreSQL, mostly inside drivers where no user can change them.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/query_node/list.hpp>
#include <duckdb/parser/statement/insert_statement.hpp>
#include <duckdb/parser/statement/select_statement.hpp>
#include <duckdb/parser/tableref/list.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "base/text.h"
#include "pgtypes/array_text.h"
#include "sql/dialect/catalog_queries.h"
#include "sql/pg_catalog/definitions/definitions.h"
#include "sql/statement.h"
#include "sql/syntax/syntax_tree.h"
#include "sql/syntax/tokens.h"
#include "sql/syntax/with_scopes.h"

namespace varve::sql {
namespace {

using duckdb::FunctionExpression;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::make_uniq;
using duckdb::QueryNode;
using duckdb::TableReferenceType;
using Expression = SyntaxVisitor::Expression;

constexpr std::string_view kCatalogPrefix = "pg_catalog.";
constexpr size_t kMaxOperatorBytes = 100;  // Of OPERATOR(...), with any spaces.

bool IsCatalogSchema(const std::string& schema) {
  return Lowercase(schema) == pg::kCatalogSchema || Lowercase(schema) == pg::kInformationSchema;
}

bool ReadsOnlyCatalogs(duckdb::SelectStatement& query, std::string_view text) {
  const WithScopes named_queries(text);
  bool catalogs = false;
  bool others = false;
  SyntaxVisitor{.table = [&](duckdb::TableRef& table) {
    if (table.type == TableReferenceType::TABLE_FUNCTION) {
      const auto* call = dynamic_cast<FunctionExpression*>(table.Cast<duckdb::TableFunctionRef>().function.get());
      const std::string name = call ? Lowercase(call->function_name) : "";
      (name.starts_with("pg_") ? catalogs : others) |= name != "generate_series" && name != "unnest";
    }
    if (table.type != TableReferenceType::BASE_TABLE) return;
    const auto& named = table.Cast<duckdb::BaseTableRef>();
    const bool bare = named.schema_name.empty();
    if (bare &&
        named_queries.Hides(named.table_name, named.query_location.IsValid() ? named.query_location.GetIndex() : 0))
      return;
    ((bare ? pg::IsCatalogTable(named.table_name) : IsCatalogSchema(named.schema_name)) ? catalogs : others) = true;
  }}.Visit(query);
  return catalogs && !others;
}

// Ordinary statements go no further than this.
bool MayHavePgSpellings(std::string_view text) {
  const std::string lower = absl::AsciiStrToLower(text);
  return lower.contains("pg_") || lower.contains(pg::kInformationSchema) || lower.contains("bytea") ||
         lower.contains("'{}'");
}

// Null for a statement that reads more than its query does.
duckdb::SelectStatement* QueryOf(duckdb::SQLStatement& statement) {
  auto* insert = dynamic_cast<duckdb::InsertStatement*>(&statement);
  if (insert && insert->cte_map.map.empty()) return insert->select_statement.get();
  return dynamic_cast<duckdb::SelectStatement*>(&statement);
}

// Of a string such as '\x00ff'.
std::optional<std::string_view> HexDigitsOf(const Token& token) {
  std::string_view digits = absl::StripTrailingAsciiWhitespace(token.text);
  const bool is_hex = absl::ConsumePrefix(&digits, "'\\x") && absl::ConsumeSuffix(&digits, "'") &&
                      digits.size() % 2 == 0 && std::ranges::all_of(digits, absl::ascii_isxdigit);
  return is_hex ? std::optional(digits) : std::nullopt;
}

// Null unless it is a string constant.
const std::string* TextOf(const duckdb::ParsedExpression& expression) {
  const auto* constant = dynamic_cast<const duckdb::ConstantExpression*>(&expression);
  const bool is_text = constant && !constant->value.IsNull() && constant->value.type() == LogicalType::VARCHAR;
  return is_text ? &duckdb::StringValue::Get(constant->value) : nullptr;
}

void ReadAsArray(Expression& expression) {
  const std::string* text = TextOf(*expression);
  if (!text || !text->starts_with('{')) return;
  duckdb::vector<duckdb::Value> elements;
  for (const auto& element : pgtypes::SplitArray(*text))
    elements.push_back(element ? duckdb::Value(*element) : duckdb::Value());
  expression = make_uniq<duckdb::ConstantExpression>(duckdb::Value::LIST(LogicalType::VARCHAR, std::move(elements)));
}

void SortNullsAsLargest(duckdb::vector<duckdb::OrderByNode>& orders) {
  for (duckdb::OrderByNode& order : orders) {
    if (order.type == duckdb::OrderType::DESCENDING && order.null_order == duckdb::OrderByNullType::ORDER_DEFAULT) {
      order.null_order = duckdb::OrderByNullType::NULLS_FIRST;
    }
  }
}

void GivePgMeaning(FunctionExpression& call) {
  static const std::map<std::string, std::string> renamed = {
      {"/", "//"},
      {"array_to_string", "pg_array_to_string"},
      {"btrim", "trim"},
      {"format", "pg_format"},
      {"json_build_array", "json_array"},
      {"json_build_object", "json_object"},
  };
  static const std::map<std::string, std::string> escaping = {
      {"~~", "like_escape"}, {"!~~", "not_like_escape"}, {"~~*", "ilike_escape"}, {"!~~*", "not_ilike_escape"}};
  const std::string name = Lowercase(call.function_name);
  if (renamed.contains(name)) call.function_name = renamed.at(name);
  if (escaping.contains(name)) {
    call.function_name = escaping.at(name);
    call.is_operator = false;
    call.children.push_back(make_uniq<duckdb::ConstantExpression>(duckdb::Value("\\")));
  }
  if (call.order_bys) SortNullsAsLargest(call.order_bys->orders);
  if (name == "unnest" && call.children.size() == 1) ReadAsArray(call.children[0]);
}

// Of x = ANY(array), which the parser reads as a subquery of nothing but unnest(array). Null for a true subquery.
Expression* ArrayOfAny(duckdb::SubqueryExpression& any) {
  auto* select = dynamic_cast<duckdb::SelectNode*>(any.subquery->node.get());
  if (!select || select->select_list.size() != 1) return nullptr;
  auto* call = dynamic_cast<FunctionExpression*>(select->select_list[0].get());
  const bool is_bare = call && select->ToString() == "SELECT " + call->ToString();
  return is_bare && call->function_name == "unnest" && call->children.size() == 1 ? call->children.data() : nullptr;
}

// DuckDB runs x = ANY(array) as a subquery, which the condition of an outer join cannot hold.
void SearchArrayInPlace(Expression& expression) {
  auto* any = dynamic_cast<duckdb::SubqueryExpression*>(expression.get());
  if (any && any->comparison_type == duckdb::ExpressionType::COMPARE_EQUAL) {
    Expression* array = ArrayOfAny(*any);
    if (!array) return;
    ReadAsArray(*array);
    duckdb::vector<Expression> arguments;
    arguments.push_back(std::move(*array));
    arguments.push_back(std::move(any->child));
    expression = make_uniq<FunctionExpression>("list_contains", std::move(arguments));
  }
  // Under AND and OR alone, false does what NULL would.
  if (auto* conjunction = dynamic_cast<duckdb::ConjunctionExpression*>(expression.get())) {
    std::ranges::for_each(conjunction->children, SearchArrayInPlace);
  }
}

// A regproc is a name here, and PostgreSQL's name for the function 0 is "-".
void NameMissingFunction(duckdb::ComparisonExpression& comparison) {
  static const duckdb::case_insensitive_set_t functions = {"typinput", "typoutput", "typreceive", "typsend"};
  const auto* column = dynamic_cast<duckdb::ColumnRefExpression*>(comparison.left.get());
  if (!column || !functions.contains(column->GetColumnName()) || comparison.right->ToString() != "0") return;
  comparison.right = make_uniq<duckdb::ConstantExpression>(duckdb::Value("-"));
}

class Rewriter {
 public:
  Rewriter(std::string_view text, bool of_catalogs) : text_(text), of_catalogs_(of_catalogs) {}

  void Rewrite(Expression& expression) const {
    if (of_catalogs_) RewriteMatch(*expression);
    if (auto* window = dynamic_cast<duckdb::WindowExpression*>(expression.get()); window && of_catalogs_) {
      SortNullsAsLargest(window->orders);
      SortNullsAsLargest(window->arg_orders);
    }
    auto* comparison = dynamic_cast<duckdb::ComparisonExpression*>(expression.get());
    if (comparison && of_catalogs_) NameMissingFunction(*comparison);
    if (auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get())) return RewriteCast(*cast);
    if (auto* collate = dynamic_cast<duckdb::CollateExpression*>(expression.get())) {
      if (collate->collation.starts_with(kCatalogPrefix)) collate->collation.erase(0, kCatalogPrefix.size());
      if (collate->collation == "default") collate->collation = "C";
    }
    auto* call = dynamic_cast<FunctionExpression*>(expression.get());
    if (!call) return;
    if (call->is_operator && call->function_name == pg::kCatalogSchema) return ResolveOperator(expression);
    if (IsCatalogSchema(call->schema)) call->schema.clear();
    if (of_catalogs_) GivePgMeaning(*call);
    // psycopg2 writes an empty list so, as in x = ANY('{}').
    const std::string* list =
        call->function_name == "unnest" && call->children.size() == 1 ? TextOf(*call->children[0]) : nullptr;
    if (list && *list == "{}")
      call->children[0] = make_uniq<duckdb::ConstantExpression>(duckdb::Value::LIST(LogicalType::SQLNULL, {}));
  }

  void Rewrite(duckdb::TableRef& table) const {
    auto* named = dynamic_cast<duckdb::BaseTableRef*>(&table);
    if (named && IsCatalogSchema(named->schema_name) && Lowercase(named->catalog_name) == kDatabaseName) {
      named->catalog_name.clear();
    }
    auto* join = dynamic_cast<duckdb::JoinRef*>(&table);
    if (of_catalogs_ && join && join->type != duckdb::JoinType::INNER) SearchArrayInPlace(join->condition);
    // In FROM generate_series(1, 2) s, the name is also the column's.
    if (!of_catalogs_ || table.type != TableReferenceType::TABLE_FUNCTION) return;
    const auto* call = dynamic_cast<FunctionExpression*>(table.Cast<duckdb::TableFunctionRef>().function.get());
    if (!call || call->function_name.starts_with("pg_") || table.alias.empty()) return;
    if (table.column_name_alias.empty()) table.column_name_alias.push_back(table.alias);
  }

 private:
  std::string_view TextAt(const duckdb::ParsedExpression& expression) const {
    const auto offset = expression.GetQueryLocation();
    return offset.IsValid() ? text_.substr(std::min<size_t>(offset.GetIndex(), text_.size())) : "";
  }

  // In a view of 0.1.0, the parser makes the same call of ~, which searches in PostgreSQL, and of SIMILAR TO, which
  // does not.
  void RewriteMatch(duckdb::ParsedExpression& expression) const {
    auto* negation = dynamic_cast<duckdb::OperatorExpression*>(&expression);
    const bool negated = negation && negation->type == duckdb::ExpressionType::OPERATOR_NOT;
    auto* call = dynamic_cast<FunctionExpression*>(negated ? negation->children.at(0).get() : &expression);
    if (call && call->function_name == "regexp_full_match" && TextAt(expression).starts_with(negated ? "!~" : "~")) {
      call->function_name = "pg_matches";
    }
  }

  void RewriteCast(duckdb::CastExpression& cast) const {
    if (of_catalogs_ && cast.cast_type.id() == LogicalTypeId::LIST) ReadAsArray(cast.child);
    // Functions have no OIDs here, so a regproc is a bare name.
    const std::string* text = TextOf(*cast.child);
    if (text && text->starts_with(kCatalogPrefix) && cast.cast_type.ToString() == "regproc") {
      cast.child = make_uniq<duckdb::ConstantExpression>(duckdb::Value(text->substr(kCatalogPrefix.size())));
    }
  }

  // Of OPERATOR(pg_catalog.~), the parser keeps only the schema.
  void ResolveOperator(Expression& expression) const {
    auto& call = expression->Cast<FunctionExpression>();
    const std::string_view spelled = TextAt(call).substr(0, kMaxOperatorBytes);
    const std::vector<Token> tokens = Tokenize(spelled.substr(0, spelled.find(')')));
    constexpr size_t kTokens = 5;  // OPERATOR ( pg_catalog . ~
    if (tokens.size() != kTokens || call.children.size() != 2) Unsupported("this form of OPERATOR()");
    const std::string name(tokens.back().text);
    const std::string alias = call.GetAlias();
    call.function_name = name;
    if (const auto type = duckdb::OperatorToExpressionType(name); type != duckdb::ExpressionType::INVALID) {
      expression =
          make_uniq<duckdb::ComparisonExpression>(type, std::move(call.children[0]), std::move(call.children[1]));
    } else if (name == "~" || name == "!~") {
      expression = make_uniq<FunctionExpression>("pg_matches", std::move(call.children));
      if (name == "!~") {
        expression = make_uniq<duckdb::OperatorExpression>(duckdb::ExpressionType::OPERATOR_NOT, std::move(expression));
      }
    } else {
      GivePgMeaning(call);
    }
    expression->SetAlias(alias);
  }

  std::string_view text_;
  bool of_catalogs_;
};

void SortResultNullsAsLargest(QueryNode& node) {
  for (auto& modifier : node.modifiers) {
    if (auto* order = dynamic_cast<duckdb::OrderModifier*>(modifier.get())) SortNullsAsLargest(order->orders);
  }
}

// As a result column, generate_series gives rows in PostgreSQL, and a list in DuckDB.
void SeriesAsRows(QueryNode& node) {
  if (node.type != duckdb::QueryNodeType::SELECT_NODE) return;
  for (Expression& column : node.Cast<duckdb::SelectNode>().select_list) {
    const auto* call = dynamic_cast<FunctionExpression*>(column.get());
    if (!call || call->function_name != "generate_series") continue;
    const std::string name = column->HasAlias() ? column->GetAlias() : call->function_name;
    column->ClearAlias();
    duckdb::vector<Expression> series;
    series.push_back(std::move(column));
    column = make_uniq<FunctionExpression>("unnest", std::move(series));
    column->SetAlias(name);
  }
}

}  // namespace

std::string RespellForParser(std::string_view text) {
  std::string respelled(text);
  if (!MayHavePgSpellings(text)) return respelled;
  const std::vector<Token> tokens = Tokenize(text);
  const auto replace = [&](const char* from, const char* to, std::string with) {
    with.resize(to - from, ' ');
    respelled.replace(from - text.data(), with.size(), with);
  };
  for (size_t i = 1; i + 1 < tokens.size(); ++i) {
    TokenReader reader({tokens.data() + i, tokens.size() - i}, text);
    if (!reader.AcceptAnyOf({"::", "as"})) continue;
    if (reader.Accept({pg::kCatalogSchema, "."})) replace(tokens[i + 1].text.data(), reader.Rest().data(), "");
    if (const auto digits = HexDigitsOf(tokens[i - 1]); digits && tokens[i].text == "::" && reader.At({"bytea"})) {
      replace(tokens[i - 1].text.data(), reader.Rest().data() + std::string_view("bytea").size(),
              fmt::format("unhex('{}')", *digits));
    }
  }
  return respelled;
}

bool AdoptPgSpellings(duckdb::SQLStatement& statement, std::string_view text) {
  if (!MayHavePgSpellings(text)) return false;
  duckdb::SelectStatement* query = QueryOf(statement);
  const bool of_catalogs = query && ReadsOnlyCatalogs(*query, text);
  const Rewriter rewriter(text, of_catalogs);
  SyntaxVisitor{.after_children = [&](Expression& expression) { rewriter.Rewrite(expression); },
                .table = [&](duckdb::TableRef& table) { rewriter.Rewrite(table); }}
      .Visit(statement);
  if (of_catalogs) VisitNodes(*query, SortResultNullsAsLargest);
  if (of_catalogs) VisitNodes(*query, SeriesAsRows);
  return of_catalogs;
}

}  // namespace varve::sql
