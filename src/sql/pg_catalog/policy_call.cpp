#include "sql/pg_catalog/policy_call.h"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/common/type_visitor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_columnref_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>

#include <absl/cleanup/cleanup.h>

#include "embedded/instance.h"
#include "embedded/zoned_call.h"
#include "sql/logical/expression_parts.h"
#include "sql/pg_catalog/objects.h"

namespace varve::sql::pg {
namespace {

using duckdb::Expression;
using duckdb::FunctionData;
using duckdb::make_uniq;
using duckdb::unique_ptr;

constexpr const char* kName = "varve_as_policy";
constexpr duckdb::field_id_t kCallField = 100;

thread_local const Objects* current_objects = nullptr;

struct CallData : FunctionData {
  explicit CallData(ExpressionPtr its_call) : call(std::move(its_call)) {}
  unique_ptr<FunctionData> Copy() const override { return make_uniq<CallData>(call->Copy()); }
  bool Equals(const FunctionData& other) const override { return call->Equals(*other.Cast<CallData>().call); }

  const ExpressionPtr call;  // Its references are to the arguments.
};

struct CallState : duckdb::FunctionLocalState {
  CallState(duckdb::ClientContext& connection, const CallData& data)
      : objects(connection, Objects::Asker::kRowOfPolicy), executor(connection, *data.call) {}

  const Objects objects;
  duckdb::ExpressionExecutor executor;
};

void Run(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
  auto& own = duckdb::ExecuteFunctionState::GetFunctionState(state)->Cast<CallState>();
  const absl::Cleanup leave = [outer = std::exchange(current_objects, &own.objects)] { current_objects = outer; };
  own.executor.ExecuteExpression(arguments, result);
}

bool NamesObject(const duckdb::LogicalType& whole) {
  return duckdb::TypeVisitor::Contains(whole, [](const duckdb::LogicalType& type) {
    return type.GetAlias() == "regrole" || type.GetAlias() == "regclass";
  });
}

bool LooksNameUp(const Expression& part) {
  // That call hides its functions, and runs on a connection that knows no statement.
  if (const Expression* zoned = embedded::CallInZone(part)) return HasPart(*zoned, LooksNameUp);
  if (const auto* cast = dynamic_cast<const duckdb::BoundCastExpression*>(&part)) {
    const bool keeps_oid = part.return_type.IsNumeric() && cast->child->return_type.IsNumeric();
    return !keeps_oid && (NamesObject(part.return_type) || NamesObject(cast->child->return_type));
  }
  const auto* call = dynamic_cast<const duckdb::BoundFunctionExpression*>(&part);
  return call && (NamesObject(part.return_type) || call->function.name == "pg_get_userbyid" ||
                  std::ranges::any_of(call->children, NamesObject, [](auto& child) { return child->return_type; }));
}

}  // namespace

void KeepPolicysCatalog(ExpressionPtr& test) {
  if (test->GetExpressionClass() == duckdb::ExpressionClass::BOUND_CONJUNCTION)
    return duckdb::ExpressionIterator::EnumerateChildren(*test, KeepPolicysCatalog);
  if (!HasPart(*test, LooksNameUp)) return;
  Expressions columns;
  duckdb::ExpressionIterator::VisitExpressionMutable<duckdb::BoundColumnRefExpression>(
      test, [&](duckdb::BoundColumnRefExpression& column, ExpressionPtr& place) {
        auto reference = make_uniq<duckdb::BoundReferenceExpression>(column.return_type, columns.size());
        columns.push_back(std::exchange(place, std::move(reference)));
      });
  test = make_uniq<duckdb::BoundFunctionExpression>(duckdb::LogicalType::BOOLEAN, PolicyCallFunction(),
                                                    std::move(columns), make_uniq<CallData>(std::move(test)));
}

const Objects* ObjectsOfPolicyCall() { return current_objects; }

duckdb::ScalarFunction PolicyCallFunction() {
  duckdb::ScalarFunction function(kName, {}, duckdb::LogicalType::BOOLEAN, Run);
  function.varargs = duckdb::LogicalType::ANY;
  function.bind = [](duckdb::ClientContext&, duckdb::ScalarFunction&, Expressions&) -> unique_ptr<FunctionData> {
    embedded::ThrowThroughDuckDb(Error(sqlstate::kNotAllowed, "{} cannot be called by name", kName));
  };
  function.init_local_state = [](duckdb::ExpressionState& state, const duckdb::BoundFunctionExpression&,
                                 FunctionData* data) -> unique_ptr<duckdb::FunctionLocalState> {
    return embedded::FromDuckDb([&] { return make_uniq<CallState>(state.GetContext(), data->Cast<CallData>()); });
  };
  function.serialize = [](duckdb::Serializer& out, const duckdb::optional_ptr<FunctionData> data,
                          const duckdb::ScalarFunction&) {
    out.WriteProperty(kCallField, "call", data->Cast<CallData>().call);
  };
  function.deserialize = [](duckdb::Deserializer& in, duckdb::ScalarFunction&) -> unique_ptr<FunctionData> {
    return make_uniq<CallData>(in.ReadProperty<ExpressionPtr>(kCallField, "call"));
  };
  // This keeps it from the optimiser and the workers, and its answers from being reused.
  function.stability = duckdb::FunctionStability::VOLATILE;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  return function;
}

}  // namespace varve::sql::pg
