#include "sql/parse/parameter_uses.h"

#include <duckdb/parser/expression/cast_expression.hpp>
#include <duckdb/parser/expression/parameter_expression.hpp>
#include <duckdb/parser/parsed_expression_iterator.hpp>
#include <duckdb/parser/tableref/basetableref.hpp>

#include "sql/dialect/syntax.h"
#include "sql/dialect/text_lengths.h"
#include "sql/syntax/syntax_tree.h"

namespace varve::sql {
namespace {

using duckdb::ExpressionClass;
using Expression = SyntaxVisitor::Expression;

std::optional<size_t> IndexOfParameter(const duckdb::ParsedExpression& expression) {
  if (expression.GetExpressionClass() != ExpressionClass::PARAMETER) return std::nullopt;
  return std::stoul(expression.Cast<duckdb::ParameterExpression>().identifier) - 1;
}

// The binder meets the uses in another order than the text has. It alone knows the types that are left out here.
std::map<size_t, duckdb::LogicalType> CastParametersIn(duckdb::SQLStatement& statement, Dialect dialect) {
  std::set<size_t> met;
  std::map<size_t, duckdb::LogicalType> found;
  SyntaxVisitor{.before_children = [&](Expression& part) {
    const auto* cast = dynamic_cast<duckdb::CastExpression*>(part.get());
    const std::optional<size_t> index = IndexOfParameter(cast ? *cast->child : *part);
    if (!index || !met.insert(*index).second || !cast || cast->try_cast) return;
    // The parser makes a cast without a place of date($1), which PostgreSQL takes for the function of an instant.
    if (dialect == Dialect::kPostgres && cast->cast_type == duckdb::LogicalType::DATE &&
        !cast->GetQueryLocation().IsValid()) {
      found.emplace(*index, duckdb::LogicalType::TIMESTAMP_TZ);
    } else if (cast->cast_type.IsTemporal() || cast->cast_type.IsIntegral()) {
      found.emplace(*index, cast->cast_type);
    }
  }}.Visit(statement);
  return found;
}

std::set<size_t> VersionParametersIn(auto& syntax) {
  std::set<size_t> found;
  const SyntaxVisitor collector{.before_children = [&](Expression& part) {
    if (const auto index = IndexOfParameter(*part)) found.insert(*index);
  }};
  const auto in_call = [&](Expression& expression) {
    if (AsTableChanges(*expression)) collector.Visit(expression);
  };
  const auto in_at_clause = [&](duckdb::TableRef& table) {
    const auto* named = dynamic_cast<duckdb::BaseTableRef*>(&table);
    if (named && named->at_clause) collector.Visit(named->at_clause->ExpressionMutable());
  };
  SyntaxVisitor{.before_children = in_call, .table = in_at_clause}.Visit(syntax);
  return found;
}

// Such a column stands for several, each with its own name.
bool HasStar(const duckdb::ParsedExpression& column) {
  bool found = column.GetExpressionClass() == ExpressionClass::STAR;
  duckdb::ParsedExpressionIterator::EnumerateChildren(
      column, [&](const duckdb::ParsedExpression& part) { found |= HasStar(part); });
  return found;
}

// Describing and running a query both rewrite these uses of parameters, each in its own way.
bool WillBeRewritten(Expression& column) {
  bool has_any = false;
  SyntaxVisitor{.before_children = [&](Expression& part) { has_any |= ParameterOfAny(*part) != nullptr; }}.Visit(
      column);
  return (has_any || !VersionParametersIn(column).empty()) && !HasStar(*column);
}

}  // namespace

duckdb::FunctionExpression* AsTableChanges(duckdb::ParsedExpression& expression) {
  auto* call = dynamic_cast<duckdb::FunctionExpression*>(&expression);
  return call && duckdb::StringUtil::CIEquals(call->function_name, "table_changes") ? call : nullptr;
}

void NoteCastArrays(ParsedQuery& query) {
  if (query.parameter_count == 0) return;
  SyntaxVisitor{.before_children = [&](Expression& part) {
    const auto* cast = dynamic_cast<duckdb::CastExpression*>(part.get());
    const std::optional<size_t> index = cast ? IndexOfParameter(*cast->child) : std::nullopt;
    if (!index || !cast->cast_type.IsNested()) return;
    const duckdb::LogicalType lists = duckdb::ArrayType::ConvertToList(cast->cast_type);
    query.cast_arrays.emplace(*index, dialect::OidOfText(dialect::LengthOf(pgtypes::InnermostElement(lists)), lists));
  }}.Visit(*query.statement);
}

void NoteParameterUses(ParsedQuery& query) {
  if (query.parameter_count == 0) return;
  query.version_parameters = VersionParametersIn(*query.statement);
  query.cast_parameters = CastParametersIn(*query.statement, query.dialect);
  auto* select = dynamic_cast<duckdb::SelectStatement*>(query.statement.get());
  if (select) KeepColumnNames(*select, WillBeRewritten);
}

}  // namespace varve::sql
