#include "sql/dialect/catalog_spellings.h"

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/parser/tableref/list.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>

#include "base/text.h"
#include "pgtypes/array_text.h"
#include "sql/dialect/rewrite.h"
#include "sql/dialect/walk.h"
#include "sql/pg_catalog/definitions/definitions.h"
#include "sql/statement.h"
#include "sql/syntax/tokens.h"

namespace varve::sql::dialect {
namespace {

using duckdb::FunctionExpression;
using duckdb::LogicalType;
using duckdb::LogicalTypeId;
using duckdb::make_uniq;

constexpr std::string_view kCatalogPrefix = "pg_catalog.";
constexpr size_t kMaxOperatorBytes = 100;  // Of OPERATOR(...), with any spaces.

// Of a string such as '\x00ff'.
std::optional<std::string_view> HexDigitsOf(const Token& token) {
  std::string_view digits = absl::StripTrailingAsciiWhitespace(token.text);
  const bool is_hex = absl::ConsumePrefix(&digits, "'\\x") && absl::ConsumeSuffix(&digits, "'") &&
                      digits.size() % 2 == 0 && std::ranges::all_of(digits, absl::ascii_isxdigit);
  return is_hex ? std::optional(digits) : std::nullopt;
}

void ReadAsArray(Syntax& expression) {
  const std::string* text = TextOf(*expression);
  if (!text || !text->starts_with('{')) return;
  duckdb::vector<duckdb::Value> elements;
  for (const auto& element : pgtypes::SplitArray(*text))
    elements.push_back(element ? duckdb::Value(*element) : duckdb::Value());
  expression = make_uniq<duckdb::ConstantExpression>(duckdb::Value::LIST(LogicalType::VARCHAR, std::move(elements)));
}

// DuckDB runs x = ANY(array) as a subquery, which the condition of an outer join cannot hold.
void SearchArrayInPlace(Syntax& expression) {
  auto* any = dynamic_cast<duckdb::SubqueryExpression*>(expression.get());
  if (any && any->comparison_type == duckdb::ExpressionType::COMPARE_EQUAL) {
    Syntax* array = ArrayOfAny(*any);
    if (!array) return;
    ReadAsArray(*array);
    duckdb::vector<Syntax> arguments;
    arguments.push_back(std::move(*array));
    arguments.push_back(std::move(any->child));
    expression = make_uniq<FunctionExpression>("list_contains", std::move(arguments));
  }
  // Under AND and OR alone, false does what NULL would.
  if (auto* conjunction = dynamic_cast<duckdb::ConjunctionExpression*>(expression.get())) {
    std::ranges::for_each(conjunction->children, SearchArrayInPlace);
  }
}

// The columns of pg_index that are vectors, and the aliases that the text gives them.
duckdb::case_insensitive_set_t VectorNames(std::string_view text) {
  if (!Lowercase(text).contains("pg_index")) return {};
  duckdb::case_insensitive_set_t names = {"indclass", "indcollation", "indkey", "indoption"};
  const std::vector<Token> tokens = Tokenize(text);
  for (size_t i = 0; i + 2 < tokens.size(); ++i) {
    if (names.contains(std::string(tokens[i].text)) && Lowercase(tokens[i + 1].text) == "as")
      names.emplace(tokens[i + 2].text);
  }
  return names;
}

// A vector is held as its text: "1 2". Where it is used as an array, its subscripts start at 0.
void UseVectorsAsArrays(Syntax& expression, const duckdb::case_insensitive_set_t& vectors) {
  const auto read = [&](Syntax& operand) {
    const auto* column = dynamic_cast<duckdb::ColumnRefExpression*>(operand.get());
    if (!column || !vectors.contains(column->GetColumnName())) return false;
    operand = MakeCall("varve_vector", std::move(operand));
    return true;
  };
  if (auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get())) {
    if (cast->cast_type.id() == LogicalTypeId::LIST) read(cast->child);
  } else if (expression->type == duckdb::ExpressionType::ARRAY_EXTRACT) {
    auto& parts = expression->Cast<duckdb::OperatorExpression>().children;
    if (read(parts.at(0))) parts.at(1) = MakeCall("add", std::move(parts.at(1)), MakeConstant(1));
  } else if (expression->type == duckdb::ExpressionType::ARRAY_SLICE) {
    if (read(expression->Cast<duckdb::OperatorExpression>().children.at(0))) Unsupported("a slice of a vector");
  } else if (auto* call = AsCall(expression, {"_pg_expandarray", "array_length", "array_to_string", "cardinality",
                                              "list_contains", "unnest"})) {
    std::ranges::for_each(call->children, read);
  } else if (auto* place =
                 AsCall(expression, {"array_lower", "array_position", "array_upper", "generate_subscripts"})) {
    if (place->children.empty() || !read(place->children[0])) return;
    const std::string alias = std::exchange(place->alias, "");
    expression = MakeCall("subtract", std::move(expression), MakeConstant(1));
    expression->SetAlias(alias);
  }
}

// _pg_truetypid(a.*, t.*) and _pg_truetypmod take rows of pg_attribute and pg_type, and look through a domain. There
// are no domains here, so the answer is in the first row.
void ReadTrueType(FunctionExpression& call) {
  const bool is_id = call.function_name == "_pg_truetypid";
  if ((!is_id && call.function_name != "_pg_truetypmod") || call.children.size() != 2) return;
  const auto* star = dynamic_cast<duckdb::StarExpression*>(call.children[0].get());
  const auto* row = dynamic_cast<duckdb::ColumnRefExpression*>(call.children[0].get());
  if (star == nullptr && row == nullptr) return;
  call.children[0] = make_uniq<duckdb::ColumnRefExpression>(is_id ? "atttypid" : "atttypmod",
                                                            star ? star->relation_name : row->GetColumnName());
  call.children.pop_back();
}

// The parser names no column that has a star, since that usually stands for several.
void NameTrueTypes(duckdb::QueryNode& query) {
  auto* select = dynamic_cast<duckdb::SelectNode*>(&query);
  if (select == nullptr) return;
  for (const Syntax& column : select->select_list) {
    const FunctionExpression* call = AsCall(column, {"_pg_truetypid", "_pg_truetypmod"});
    if (call && !column->HasAlias()) column->SetAlias(call->function_name);
  }
}

class Rewriter {
 public:
  Rewriter(std::string_view text, bool of_catalogs) : text_(text), of_catalogs_(of_catalogs) {}

  void Rewrite(Syntax& expression) const {
    if (of_catalogs_) RewriteMatch(*expression);
    if (!vectors_.empty()) UseVectorsAsArrays(expression, vectors_);
    if (auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get())) return RewriteCast(*cast);
    if (auto* collate = dynamic_cast<duckdb::CollateExpression*>(expression.get())) {
      if (collate->collation.starts_with(kCatalogPrefix)) collate->collation.erase(0, kCatalogPrefix.size());
      if (collate->collation == "default") collate->collation = "binary";
    }
    auto* call = dynamic_cast<FunctionExpression*>(expression.get());
    if (!call) return;
    if (call->is_operator && call->function_name == pg::kCatalogSchema) return ResolveOperator(expression);
    if (IsCatalogSchema(call->schema)) call->schema.clear();
    ReadTrueType(*call);
    if (of_catalogs_ && call->function_name.starts_with("json_build_")) call->function_name.erase(4, 6);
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
  }

  // Of OPERATOR(pg_catalog.~), the parser keeps only the schema.
  void ResolveOperator(Syntax& expression) const {
    auto& call = expression->Cast<FunctionExpression>();
    const std::string_view spelled = TextAt(call).substr(0, kMaxOperatorBytes);
    const std::vector<Token> tokens = Tokenize(spelled.substr(0, spelled.find(')')));
    constexpr size_t kTokens = 5;  // OPERATOR ( pg_catalog . ~
    if (tokens.size() != kTokens || call.children.size() != 2) Unsupported("this form of OPERATOR()");
    const std::string name(tokens.back().text);
    const std::string alias = call.GetAlias();
    const auto location = call.GetQueryLocation();
    call.function_name = name;
    if (const auto type = duckdb::OperatorToExpressionType(name); type != duckdb::ExpressionType::INVALID) {
      expression =
          make_uniq<duckdb::ComparisonExpression>(type, std::move(call.children[0]), std::move(call.children[1]));
      expression->SetQueryLocation(location);  // One without it passes for the test of a CASE x WHEN y.
    } else if (name == "~" || name == "!~") {
      expression = make_uniq<FunctionExpression>("pg_matches", std::move(call.children));
      if (name == "!~") {
        expression = make_uniq<duckdb::OperatorExpression>(duckdb::ExpressionType::OPERATOR_NOT, std::move(expression));
      }
    } else {
      Redirect(call.function_name);
    }
    expression->SetAlias(alias);
  }

  std::string_view text_;
  bool of_catalogs_;
  duckdb::case_insensitive_set_t vectors_ = VectorNames(text_);
};

}  // namespace

bool IsCatalogSchema(const std::string& schema) {
  return Lowercase(schema) == pg::kCatalogSchema || Lowercase(schema) == pg::kInformationSchema;
}

bool MayHaveCatalogSpellings(std::string_view text) {
  const std::string lower = absl::AsciiStrToLower(text);
  return lower.contains("pg_") || lower.contains(pg::kInformationSchema) || lower.contains("bytea") ||
         lower.contains("'{}'");
}

std::string RespellForParser(std::string_view text) {
  std::string respelled(text);
  if (!MayHaveCatalogSpellings(text)) return respelled;
  const std::vector<Token> tokens = Tokenize(text);
  const auto replace = [&](const char* from, const char* to, std::string with) {
    with.resize(to - from, ' ');
    respelled.replace(from - text.data(), with.size(), with);
  };
  for (size_t i = 1; i + 1 < tokens.size(); ++i) {
    TokenReader reader({tokens.data() + i, tokens.size() - i}, text);
    if (!reader.AcceptAnyOf({"::", "as"})) continue;
    if (reader.Accept({pg::kCatalogSchema, "."})) replace(tokens[i + 1].text.data(), reader.Rest().data(), "");
    if (reader.Accept({pg::kInformationSchema, "."})) {
      const bool is_number = reader.At({"cardinal_number"});
      if (reader.AcceptAnyOf({"cardinal_number", "character_data", "sql_identifier", "yes_or_no"}))
        replace(tokens[i + 1].text.data(), std::to_address(tokens[i + 3].text.end()), is_number ? "int4" : "text");
    }
    if (const auto digits = HexDigitsOf(tokens[i - 1]); digits && tokens[i].text == "::" && reader.At({"bytea"})) {
      replace(tokens[i - 1].text.data(), reader.Rest().data() + std::string_view("bytea").size(),
              fmt::format("unhex('{}')", *digits));
    }
  }
  return respelled;
}

void ResolveCatalogSpellings(duckdb::SQLStatement& statement, std::string_view text, bool only_catalogs) {
  const Rewriter rewriter(text, only_catalogs);
  const auto in_expression = [&](Syntax& expression) { rewriter.Rewrite(expression); };
  Walk{.expression = in_expression,
       .table = [&](Table& table) { rewriter.Rewrite(*table); },
       .query = NameTrueTypes,
       .table_call = in_expression}
      .Over(statement);
}

}  // namespace varve::sql::dialect
