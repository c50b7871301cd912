// pg_typeof, and the casts to oid and name, which DuckDB takes for bigint and text.

#include <duckdb/parser/expression/list.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/postgres_names.hpp>

#include <fmt/format.h>

#include "pgtypes/oids.h"
#include "pgtypes/types.h"
#include "sql/dialect/by_row.h"
#include "sql/dialect/results.h"
#include "sql/dialect/rules.h"
#include "sql/dialect/subjects.h"
#include "sql/dialect/text_lengths.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;
using duckdb::LogicalTypeId;

// The parser puts it around each cast to oid or oid[].
constexpr const char* kAsOid = "pg_as_oid";
constexpr const char* kAsName = "pg_as_name";

int64_t AsOid(Row row) {
  const int64_t number = row.Number(0);
  if (number < INT32_MIN || number > UINT32_MAX) throw Error("22003", "{} is out of range for an oid", number);
  return static_cast<uint32_t>(number);
}

void NarrowCast(Syntax& expression) {
  if (const auto* cast = dynamic_cast<duckdb::CastExpression*>(expression.get())) {
    const LogicalType& type = pgtypes::InnermostElement(cast->cast_type);
    if (type.id() == LogicalTypeId::USER && duckdb::UserType::GetTypeName(type) == "name")
      expression = MakeCall(kAsName, std::move(expression));
  }
  duckdb::FunctionExpression* call = AsCall(expression, {kAsOid, kAsName});
  if (call == nullptr || call->children.size() != 1) return;
  const auto* cast = dynamic_cast<duckdb::CastExpression*>(call->children[0].get());
  if (cast == nullptr || !cast->cast_type.IsNested()) return;
  constexpr const char* kElement = "__narrowed";
  Syntax array = std::exchange(call->children[0], duckdb::make_uniq<duckdb::ColumnRefExpression>(kElement));
  expression = MakeTransform(std::move(array), kElement, std::move(expression));
}

Bound ResolveTypeOid(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 1) return nullptr;
  const LogicalType& type = arguments[0]->return_type;
  const auto constant = [](pgtypes::TypeOid oid) { return BindConstant(duckdb::Value::BIGINT(oid)); };
  if (!duckdb::HasPostgresScopes()) return constant(pgtypes::OidOf(type));
  const auto* call = dynamic_cast<duckdb::BoundFunctionExpression*>(arguments[0].get());
  if (call && call->function.name == kAsOid) return constant(pgtypes::oid::kOid);
  if (call && call->function.name == kAsName) return constant(pgtypes::oid::kName);
  const LogicalType& element = pgtypes::InnermostElement(type);
  if (element.id() == LogicalTypeId::BIT || element.id() == LogicalTypeId::STRUCT)
    throw Error(sqlstate::kNotSupported, "pg_typeof of a row or a bit string is not supported; use typeof");
  if (IsText(element)) return BindCall(connection, kTypeOfText, std::move(arguments));
  return constant(pgtypes::OidOf(pgtypes::WithDimensions(type)));
}

// It runs only where the binder needs the value before there is a plan.
int64_t RefuseTypeOfText(Row) {
  throw Error(sqlstate::kNotSupported, "pg_typeof of a text is not supported where a constant is needed");
}

}  // namespace

void AddTypeNames(Rules& rules) {
  rules.OnExpression(NarrowCast);
  rules.Add(ByRow(kAsOid, {LogicalType::BIGINT}, LogicalType::BIGINT, &AsOid));
  rules.Add(
      ByRow(kAsName, {LogicalType::VARCHAR}, LogicalType::VARCHAR, [](Row row) { return CutToName(row.Text(0)); }));
  rules.Add("pg_type_oid", ResolveTypeOid);
  rules.Add(ByRow(kTypeOfText, {LogicalType::ANY}, LogicalType::BIGINT, &RefuseTypeOfText,
                  duckdb::FunctionNullHandling::SPECIAL_HANDLING));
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
