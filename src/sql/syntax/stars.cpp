#include "sql/syntax/stars.h"

#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/expression/star_expression.hpp>
#include <duckdb/parser/query_node/select_node.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>
#include <duckdb/parser/tableref/joinref.hpp>

#include <absl/strings/match.h>

#include <set>

#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

bool HasTable(const duckdb::TableRef& from, const std::string& name) {
  if (!from.alias.empty()) return absl::EqualsIgnoreCase(from.alias, name);
  if (const auto* join = dynamic_cast<const duckdb::JoinRef*>(&from)) {
    return HasTable(*join->left, name) || HasTable(*join->right, name);
  }
  const auto* table = dynamic_cast<const duckdb::BaseTableRef*>(&from);
  return table && absl::EqualsIgnoreCase(table->table_name, name);
}

}  // namespace

Stars::Stars(duckdb::SelectStatement& query) {
  std::set<const duckdb::ParsedExpression*> of_tables;
  VisitNodes(query, [&](duckdb::QueryNode& node) {
    const auto* select = dynamic_cast<duckdb::SelectNode*>(&node);
    if (select == nullptr) return;
    for (const auto& column : select->select_list) {
      const auto* star = dynamic_cast<duckdb::StarExpression*>(column.get());
      if (star && HasTable(*select->from_table, star->relation_name)) of_tables.insert(star);
    }
  });
  SyntaxVisitor{.before_children = [&](auto& expression) {
    if (const auto* star = dynamic_cast<duckdb::StarExpression*>(expression.get())) {
      any = true;
      may_spread_structs |= !star->relation_name.empty() && !of_tables.contains(star);
    } else if (const auto* call = dynamic_cast<duckdb::FunctionExpression*>(expression.get())) {
      may_spread_structs |= call->function_name == "unnest" || call->function_name == "unlist";
    }
  }}.Visit(query);
}

}  // namespace varve::sql
