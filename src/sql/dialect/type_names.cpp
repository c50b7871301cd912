// pg_typeof names the type that a value arrives as.

#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include "pgtypes/types.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"

namespace varve::sql::dialect {

void AddTypeNames(Rules& rules) {
  rules.Add("pg_type_oid", [](duckdb::ClientContext&, Arguments& arguments) -> Bound {
    if (arguments.size() != 1) return nullptr;
    const duckdb::LogicalType& type = arguments[0]->return_type;
    return duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value::BIGINT(pgtypes::OidOf(type)));
  });
  rules.AddMacros(R"sql(CREATE MACRO "pg:pg_typeof"(x) AS pg_type_oid(x)::regtype)sql");
}

}  // namespace varve::sql::dialect
