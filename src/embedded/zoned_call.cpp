#include "embedded/zoned_call.h"

#include <duckdb/common/serializer/deserializer.hpp>
#include <duckdb/common/serializer/serializer.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/main/client_context.hpp>
#include <duckdb/main/connection.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>
#include <duckdb/planner/expression/bound_reference_expression.hpp>
#include <duckdb/planner/expression_iterator.hpp>
#include <duckdb/transaction/meta_transaction.hpp>

#include <utility>

#include "base/error.h"
#include "embedded/instance.h"

namespace varve::embedded {
namespace {

using duckdb::ClientContext;
using duckdb::Expression;
using duckdb::FunctionData;
using duckdb::make_uniq;
using duckdb::unique_ptr;

constexpr const char* kName = "varve_in_zone";
constexpr const char* kZoneSetting = "TimeZone";
constexpr duckdb::field_id_t kZoneField = 100;
constexpr duckdb::field_id_t kCallField = 101;

struct CallData : FunctionData {
  CallData(std::string its_zone, unique_ptr<Expression> its_call)
      : zone(std::move(its_zone)), call(std::move(its_call)) {}
  unique_ptr<FunctionData> Copy() const override { return make_uniq<CallData>(zone, call->Copy()); }
  bool Equals(const FunctionData& other) const override {
    return zone == other.Cast<CallData>().zone && call->Equals(*other.Cast<CallData>().call);
  }

  const std::string zone;
  const unique_ptr<Expression> call;  // Its references are to the arguments.
};

// Some calls, such as those that read JSON, ask their connection for its zone while they run.
struct CallState : duckdb::FunctionLocalState {
  CallState(ClientContext& outer, const CallData& data) : connection(*outer.db), executor(*connection.context) {
    ClientContext& own = *connection.context;
    own.config.set_variables[kZoneSetting] = data.zone;
    own.transaction.SetAutoCommit(false);
    if (outer.transaction.HasActiveTransaction())
      duckdb::MetaTransaction::Get(own).start_timestamp = duckdb::MetaTransaction::Get(outer).start_timestamp;
    executor.AddExpression(*data.call);
  }

  duckdb::Connection connection;
  duckdb::ExpressionExecutor executor;
};

unique_ptr<duckdb::FunctionLocalState> Start(duckdb::ExpressionState& state, const duckdb::BoundFunctionExpression&,
                                             FunctionData* data) {
  return make_uniq<CallState>(state.GetContext(), data->Cast<CallData>());
}

void Run(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
  duckdb::ExecuteFunctionState::GetFunctionState(state)->Cast<CallState>().executor.ExecuteExpression(arguments,
                                                                                                      result);
}

void Serialize(duckdb::Serializer& serializer, const duckdb::optional_ptr<FunctionData> data,
               const duckdb::ScalarFunction&) {
  serializer.WriteProperty(kZoneField, "zone", data->Cast<CallData>().zone);
  serializer.WriteProperty(kCallField, "call", data->Cast<CallData>().call);
}

unique_ptr<FunctionData> Deserialize(duckdb::Deserializer& deserializer, duckdb::ScalarFunction& function) {
  auto zone = deserializer.ReadProperty<std::string>(kZoneField, "zone");
  const ZoneScope scope(deserializer.Get<ClientContext&>(), zone);
  auto call = deserializer.ReadProperty<unique_ptr<Expression>>(kCallField, "call");
  function.return_type = call->return_type;
  return make_uniq<CallData>(std::move(zone), std::move(call));
}

unique_ptr<FunctionData> RefuseCall(ClientContext&, duckdb::ScalarFunction&, duckdb::vector<unique_ptr<Expression>>&) {
  ThrowThroughDuckDb(Error(sqlstate::kNotAllowed, "{} cannot be called by name", kName));
}

}  // namespace

std::string TimeZoneOf(ClientContext& connection) {
  duckdb::Value zone;
  return connection.TryGetCurrentSetting(kZoneSetting, zone) ? zone.ToString() : "UTC";
}

ZoneScope::ZoneScope(ClientContext& connection, const std::string& zone)
    : connection_(connection), own_(TimeZoneOf(connection)) {
  connection_.config.set_variables[kZoneSetting] = zone;
}

ZoneScope::~ZoneScope() { connection_.config.set_variables[kZoneSetting] = own_; }

unique_ptr<Expression> ZonedCall(unique_ptr<Expression> call, const std::string& zone) {
  duckdb::vector<unique_ptr<Expression>> arguments;
  duckdb::ExpressionIterator::EnumerateChildren(*call, [&](unique_ptr<Expression>& child) {
    if (child->IsFoldable()) return;  // Binding the call may need its value.
    auto reference = make_uniq<duckdb::BoundReferenceExpression>(child->return_type, arguments.size());
    reference->SetAlias(child->GetAlias());
    arguments.push_back(std::exchange(child, std::move(reference)));
  });
  duckdb::ScalarFunction function = ZonedCallFunction();
  function.return_type = call->return_type;
  return make_uniq<duckdb::BoundFunctionExpression>(function.return_type, function, std::move(arguments),
                                                    make_uniq<CallData>(zone, std::move(call)));
}

const Expression* CallInZone(const Expression& expression) {
  const auto* zoned = dynamic_cast<const duckdb::BoundFunctionExpression*>(&expression);
  return zoned != nullptr && zoned->function.name == kName ? zoned->bind_info->Cast<CallData>().call.get() : nullptr;
}

duckdb::ScalarFunction ZonedCallFunction() {
  duckdb::ScalarFunction function(kName, {}, duckdb::LogicalType::ANY, Run, RefuseCall);
  function.varargs = duckdb::LogicalType::ANY;
  function.init_local_state = Start;
  function.serialize = Serialize;
  function.deserialize = Deserialize;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  return function;
}

}  // namespace varve::embedded
