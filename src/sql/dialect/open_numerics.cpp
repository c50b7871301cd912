#include "sql/dialect/open_numerics.h"

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/parser/expression/function_expression.hpp>
#include <duckdb/parser/postgres_spellings.hpp>
#include <duckdb/parser/query_node/cte_node.hpp>
#include <duckdb/parser/query_node/select_node.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <vector>

#include "base/error.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

const duckdb::Value* ConstantIn(const duckdb::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::CONSTANT) return nullptr;
  return &expression.Cast<duckdb::ConstantExpression>().value;
}

bool IsPlaceholder(const duckdb::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != duckdb::ExpressionClass::CAST) return false;
  const auto& cast = expression.Cast<duckdb::CastExpression>();
  const duckdb::Value* value = ConstantIn(*cast.child);
  if (value == nullptr || !duckdb::PostgresSpellings::IsOpenNumeric(cast.cast_type)) return false;
  const bool is_exact = value->type().IsIntegral() || value->type().id() == duckdb::LogicalTypeId::DECIMAL;
  return value->IsNull() || (is_exact && value->GetValue<double>() == 0);
}

// The names of types are those strings that no colon follows.
bool NamesOpenNumeric(std::string_view structure) {
  const std::vector<std::string_view> parts = absl::StrSplit(structure, '"');
  for (size_t i = 1; i + 1 < parts.size(); i += 2) {
    if (absl::StripLeadingAsciiWhitespace(parts[i + 1]).starts_with(':')) continue;
    const std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(parts[i].substr(0, parts[i].find('['))));
    if (name == "numeric" || name == "decimal" || name == "dec") return true;
  }
  return false;
}

}  // namespace

void RefuseOpenNumericPlaceholders(const duckdb::SelectStatement& query) {
  const duckdb::QueryNode* node = query.node.get();
  while (node->type == duckdb::QueryNodeType::CTE_NODE) node = node->Cast<duckdb::CTENode>().child.get();
  if (node->type != duckdb::QueryNodeType::SELECT_NODE) return;
  for (size_t position = 0; const auto& column : node->Cast<duckdb::SelectNode>().select_list) {
    ++position;
    if (!IsPlaceholder(*column)) continue;
    throw Error(sqlstate::kNotSupported, "column \"{}\": NUMERIC needs a precision and a scale, as in NUMERIC(18, 4)",
                column->HasAlias() ? column->GetAlias() : std::to_string(position));
  }
}

void RefuseOpenNumericsInJsonStructures(duckdb::SQLStatement& statement) {
  SyntaxVisitor{.before_children = [](SyntaxVisitor::Expression& expression) {
    if (expression->GetExpressionClass() != duckdb::ExpressionClass::FUNCTION) return;
    const auto& call = expression->Cast<duckdb::FunctionExpression>();
    if (!call.function_name.starts_with("from_json") && !call.function_name.starts_with("json_transform")) return;
    const duckdb::Value* structure = call.children.size() == 2 ? ConstantIn(*call.children[1]) : nullptr;
    if (structure == nullptr || !NamesOpenNumeric(structure->ToString())) return;
    throw Error(sqlstate::kNotSupported, "{}: NUMERIC needs a precision and a scale, as in NUMERIC(18, 4)",
                call.function_name);
  }}.Visit(statement);
}

}  // namespace varve::sql
