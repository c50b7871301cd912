#include "sql/dialect/lambdas.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/may_fail.hpp>

namespace varve::sql::dialect {

using duckdb::LogicalType;
using duckdb::Value;

duckdb::ListLambdaBindData* LambdaOf(const duckdb::Expression& expression) {
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
  auto* lambda = call ? dynamic_cast<duckdb::ListLambdaBindData*>(call->bind_info.get()) : nullptr;
  return lambda && lambda->lambda_expr ? lambda : nullptr;
}

Bound BindLambda(duckdb::ClientContext& connection, Bound body, Arguments operands) {
  const LogicalType results = LogicalType::LIST(body->return_type);
  duckdb::ScalarFunction transform =
      duckdb::Catalog::GetSystemCatalog(connection)
          .GetEntry<duckdb::ScalarFunctionCatalogEntry>(connection, DEFAULT_SCHEMA, "list_transform")
          .functions.GetFunctionByOffset(0);
  transform.return_type = results;
  operands.insert(operands.begin(), BindConstant(Value::LIST({Value::BOOLEAN(true)})));
  Bound call = duckdb::make_uniq<duckdb::BoundFunctionExpression>(
      results, std::move(transform), std::move(operands),
      duckdb::make_uniq<duckdb::ListLambdaBindData>(results, std::move(body)));
  return BindCall(connection, "list_extract", std::move(call), BindConstant(Value::BIGINT(1)));
}

bool IsRandom(const duckdb::Expression& expression) { return duckdb::IsDrawnAnew(expression); }

}  // namespace varve::sql::dialect
