// pg_typeof names the type that a value arrives as.

#include <duckdb/parser/expression/constant_expression.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <fmt/format.h>

#include "pgtypes/oids.h"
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
  // NULL and a constant in quotes have no type until they meet one.
  rules.OnExpression([](Syntax& expression) {
    duckdb::FunctionExpression* call = AsCall(expression, {"pg_typeof"});
    if (call == nullptr || call->children.size() != 1) return;
    const auto* constant = dynamic_cast<const duckdb::ConstantExpression*>(call->children[0].get());
    if (constant != nullptr && (constant->value.IsNull() || TextOf(*constant) != nullptr)) {
      expression = MakeCall("pg_unknown_type");
    }
  });
  rules.AddMacros(fmt::format("CREATE MACRO pg_unknown_type() AS {}::BIGINT::regtype", pgtypes::oid::kUnknown));
  rules.AddMacros(R"sql(CREATE MACRO "pg:pg_typeof"(x) AS pg_type_oid(x)::regtype)sql");
}

}  // namespace varve::sql::dialect
