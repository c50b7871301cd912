#include "sql/dialect/rewrite.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/aggregate_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/parser/expression/star_expression.hpp>
#include <duckdb/parser/expression/window_expression.hpp>
#include <duckdb/parser/postgres_dialect.hpp>

#include <absl/container/flat_hash_set.h>

#include "base/memory/budget.h"
#include "embedded/instance.h"
#include "embedded/jsonb.h"
#include "sql/dialect/repeated_operands.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/walk.h"

namespace varve::sql::dialect {
namespace {

struct AllRules : Rules {
  AllRules() {
    const memory::WorkingFor shared(memory::kNobody);
    for (const auto add : kSubjects) add(*this);
    for (const auto& function : functions) {
      if (WrittenName(function->name) != function->name) replaced.emplace(WrittenName(function->name));
    }
    repeated_operands = RepeatedOperands(*this);
  }

  absl::flat_hash_set<std::string> replaced;
  RepeatedOperands repeated_operands;
};

const AllRules& TheRules() {
  static const AllRules rules;
  return rules;
}

// As in * LIKE 'a%', which the binder knows by the function's name.
bool ChoosesColumns(const duckdb::FunctionExpression& call) {
  return !call.children.empty() && duckdb::StarExpression::IsStar(*call.children[0]);
}

void BeforeCast(duckdb::ClientContext& connection, Bound& operand, const duckdb::LogicalType& target, bool tries) try {
  for (const CastRule& rule : TheRules().for_casts) rule(connection, operand, target, tries);
} catch (const Error& error) {
  embedded::ThrowThroughDuckDb(error);
}

void Rewrite(Syntax& expression) {
  if (expression->GetExpressionClass() == duckdb::ExpressionClass::FUNCTION) {
    auto& call = expression->Cast<duckdb::FunctionExpression>();
    if (ChoosesColumns(call)) return;
    Redirect(call.function_name);
  } else if (expression->GetExpressionType() == duckdb::ExpressionType::WINDOW_AGGREGATE) {
    Redirect(expression->Cast<duckdb::WindowExpression>().function_name);
  }
  std::string alias = std::exchange(expression->alias, {});
  for (const auto& rule : TheRules().for_expressions) rule(expression);
  expression->alias = std::move(alias);
}

void AddOverloads(const auto& more, auto& entry) {
  for (const auto& overload : more.functions.functions) entry.functions.AddFunction(overload);
}

}  // namespace

void Redirect(std::string& function) {
  if (TheRules().replaced.contains(function)) function = Replacing(function);
}

void ApplyRules(duckdb::SQLStatement& statement) {
  const auto each_of = [](const auto& rules) {
    return [&rules](auto& part) {
      for (const auto& rule : rules) rule(part);
    };
  };
  each_of(TheRules().for_written_statements)(statement);
  TheRules().repeated_operands.ComputeOnce(statement);
  Walk{.expression = Rewrite, .table = each_of(TheRules().for_tables), .query = each_of(TheRules().for_queries)}.Over(
      statement);
  each_of(TheRules().for_statements)(statement);
}

void InstallFunctions(duckdb::DatabaseInstance& database) {
  embedded::InstallJsonb(database);
  duckdb::PostgresDialect::before_cast = BeforeCast;
  const auto transaction = duckdb::CatalogTransaction::GetSystemTransaction(database);
  duckdb::Catalog& catalog = duckdb::Catalog::GetSystemCatalog(database);
  for (const auto& function : TheRules().functions) {
    auto namesake =
        catalog.GetSchema(transaction, DEFAULT_SCHEMA).GetEntry(transaction, function->type, function->name);
    if (!namesake || namesake->type != function->type || function->type == duckdb::CatalogType::MACRO_ENTRY) {
      catalog.CreateFunction(transaction, function->Copy()->Cast<duckdb::CreateFunctionInfo>());
    } else if (function->type == duckdb::CatalogType::SCALAR_FUNCTION_ENTRY) {
      AddOverloads(function->Cast<duckdb::CreateScalarFunctionInfo>(),
                   namesake->Cast<duckdb::ScalarFunctionCatalogEntry>());
    } else {
      AddOverloads(function->Cast<duckdb::CreateAggregateFunctionInfo>(),
                   namesake->Cast<duckdb::AggregateFunctionCatalogEntry>());
    }
  }
}

}  // namespace varve::sql::dialect
