#include "sql/dialect/value_keywords.h"

#include <duckdb/parser/expression/columnref_expression.hpp>
#include <duckdb/parser/query_node/select_node.hpp>

#include <absl/strings/match.h>

#include <map>

#include "base/text.h"
#include "sql/dialect/walk.h"
#include "sql/syntax/tokens.h"

namespace varve::sql::dialect {
namespace {

// Null unless the word is one of them.
const char* FunctionOf(std::string_view word) {
  static const std::map<std::string, const char*> functions = {{"current_catalog", "current_catalog"},
                                                               {"current_date", "current_date"},
                                                               {"current_role", "current_role"},
                                                               {"current_schema", "current_schema"},
                                                               {"current_time", "get_current_time"},
                                                               {"current_timestamp", "get_current_timestamp"},
                                                               {"current_user", "current_user"},
                                                               {"localtime", "current_localtime"},
                                                               {"localtimestamp", "current_localtimestamp"},
                                                               {"session_user", "session_user"},
                                                               {"user", "user"}};
  const auto found = functions.find(Lowercase(word));
  return found == functions.end() ? nullptr : found->second;
}

}  // namespace

void ReadValueKeywords(duckdb::SQLStatement& statement, std::string_view text) {
  const auto function_of = [&](const Syntax& expression) -> const char* {
    const auto* column = dynamic_cast<const duckdb::ColumnRefExpression*>(expression.get());
    if (!column || column->IsQualified() || !column->query_location.IsValid()) return nullptr;
    const std::string_view written = text.substr(std::min(text.size(), size_t{column->query_location.GetIndex()}));
    return absl::StartsWithIgnoreCase(written, column->GetColumnName()) ? FunctionOf(column->GetColumnName()) : nullptr;
  };
  bool has_any = false;
  Walk{.expression = [&](Syntax& expression) { has_any |= function_of(expression) != nullptr; },
       .query =
           [&](duckdb::QueryNode& node) {
             auto* select = dynamic_cast<duckdb::SelectNode*>(&node);
             if (select == nullptr || !has_any) return;
             for (Syntax& item : select->select_list) {
               if (function_of(item) != nullptr) item->SetAlias(item->GetName());
             }
           }}
      .Over(statement);
  if (!has_any) return;
  Walk{.expression = [&](Syntax& expression) {
    const char* function = function_of(expression);
    if (function == nullptr) return;
    std::string alias = expression->GetAlias();
    expression = duckdb::make_uniq<duckdb::FunctionExpression>(function, duckdb::vector<Syntax>());
    expression->SetAlias(std::move(alias));
  }}.Over(statement);
}

bool HasValueKeyword(std::string_view text, std::string_view name) {
  if (FunctionOf(name) == nullptr) return false;
  bool follows_dot = false;
  for (const Token& token : Tokenize(text)) {
    if (!follows_dot && token.kind == Token::Kind::kWord && absl::EqualsIgnoreCase(token.text, name)) return true;
    follows_dot = token.text == ".";
  }
  return false;
}

}  // namespace varve::sql::dialect
