#include "sql/bind/session_functions.h"

#include <duckdb/catalog/catalog.hpp>
#include <duckdb/catalog/catalog_entry/scalar_function_catalog_entry.hpp>
#include <duckdb/catalog/catalog_entry/scalar_macro_catalog_entry.hpp>
#include <duckdb/common/vector_operations/unary_executor.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/function/scalar_macro_function.hpp>
#include <duckdb/parser/parsed_data/create_scalar_function_info.hpp>
#include <duckdb/parser/parser.hpp>
#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include "base/text.h"
#include "catalog/names.h"
#include "embedded/instance.h"
#include "sql/bind/signal_calls.h"
#include "sql/bind/source_columns.h"
#include "sql/bind/source_recorder.h"
#include "sql/dialect/old_views.h"
#include "sql/followed_settings.h"
#include "sql/logical/statement_state.h"
#include "sql/search_path.h"
#include "sql/statement.h"

namespace varve::sql {
namespace {

using duckdb::ClientContext;
using duckdb::LogicalType;
using Input = duckdb::FunctionBindExpressionInput;
using Bound = duckdb::unique_ptr<duckdb::Expression>;

Bound Constant(const std::string& text) { return duckdb::make_uniq<duckdb::BoundConstantExpression>(text); }

// Drivers read PostgreSQL's version number from the start.
Bound Version(Input&) { return Constant("PostgreSQL 16.0 (Varve " VARVE_VERSION ")"); }

Bound QueryText(Input& input) { return Constant(StatementState::Find(input.context)->text); }

Bound CurrentSchema(Input& input) {
  StatementState& state = *StatementState::Find(input.context);
  const std::vector<std::string> path = SearchPathOf(state.context.settings, state.context.client);
  const auto first = std::ranges::find_if(path, [&](const std::string& name) {
    if (IsReservedSchema(name)) return name == kSystemSchema || name == catalog::kTemporarySchema;
    return name == catalog::kDefaultSchema || embedded::FromDuckDb([&] {
             return state.context.snapshot->FindTable(catalog::NameOfSchema(name), state.default_version()) != nullptr;
           });
  });
  if (first != path.end()) return Constant(*first);
  return duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(duckdb::LogicalType::VARCHAR));
}

Bound Setting(Input& input) {
  const auto argument = [&](size_t place) {
    if (!input.children.at(place)->IsFoldable())
      embedded::ThrowThroughDuckDb(Error(sqlstate::kNotSupported, "current_setting needs a constant"));
    return duckdb::ExpressionExecutor::EvaluateScalar(input.context, *input.children[place]);
  };
  const std::string name = Lowercase(argument(0).ToString());
  SettingsWatch::Note({.names = {name}});
  const StatementContext& session = StatementState::Find(input.context)->context;
  if (name == kTimeZoneSetting) return Constant(input.context.GetClientProperties().time_zone);
  if (const auto found = session.Setting(name)) return Constant(*found);
  // A policy or view reads the settings of those who use it, which its author need not have.
  const bool is_for_later = name.contains('.') && dynamic_cast<SourceRecorder*>(duckdb::ViewScope::Current());
  if (is_for_later || (input.children.size() > 1 && argument(1).ToString() != "false"))
    return duckdb::make_uniq<duckdb::BoundConstantExpression>(duckdb::Value(LogicalType::VARCHAR));
  embedded::ThrowThroughDuckDb(Error(sqlstate::kUndefinedObject, "there is no setting \"{}\"", name));
}

Bound ProcessId(Input& input) {
  return duckdb::make_uniq<duckdb::BoundConstantExpression>(
      StatementState::Find(input.context)->context.client.process_id());
}

duckdb::ScalarFunction StatementTimeFunction() {
  duckdb::ScalarFunction function("statement_timestamp", {}, LogicalType::TIMESTAMP_TZ, nullptr);
  function.bind_expression = [](Input& input) -> Bound {
    const Timestamp start = StatementState::Find(input.context)->context.began_at;
    return duckdb::make_uniq<duckdb::BoundConstantExpression>(
        duckdb::Value::TIMESTAMPTZ(duckdb::timestamp_tz_t(start.time_since_epoch().count())));
  };
  function.stability = duckdb::FunctionStability::CONSISTENT_WITHIN_QUERY;
  return function;
}

template <bool kTerminate>
void Signal(duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
  const StatementContext& session = StatementState::Find(state.GetContext())->context;
  duckdb::UnaryExecutor::Execute<int64_t, bool>(arguments.data[0], result, arguments.size(), [&](int64_t pid) {
    return std::in_range<int32_t>(pid) && embedded::FromDuckDb([&] { return session.signal(pid, kTerminate); });
  });
}

void AddFunction(ClientContext& connection, const auto& function) {
  duckdb::CreateScalarFunctionInfo info(function);
  info.schema = "pg_catalog";
  duckdb::Catalog::GetSystemCatalog(connection)
      .CreateFunction(duckdb::CatalogTransaction::GetSystemTransaction(*connection.db), info);
}

void AddBackendFunctions(ClientContext& connection) {
  duckdb::ScalarFunction pid("pg_backend_pid", {}, LogicalType::INTEGER, nullptr);
  pid.bind_expression = ProcessId;
  duckdb::ScalarFunction cancel(kCancelFunction, {LogicalType::BIGINT}, LogicalType::BOOLEAN, Signal<false>);
  duckdb::ScalarFunction terminate(kTerminateFunction, {LogicalType::BIGINT}, LogicalType::BOOLEAN, Signal<true>);
  // This keeps them from the optimiser and from the workers.
  cancel.stability = terminate.stability = duckdb::FunctionStability::VOLATILE;
  cancel.errors = terminate.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  for (const auto& function : {pid, cancel, terminate}) AddFunction(connection, function);
}

duckdb::CatalogEntry& BuiltIn(ClientContext& connection, const std::string& name) {
  return duckdb::Catalog::GetSystemCatalog(connection)
      .GetEntry(connection, duckdb::CatalogType::SCALAR_FUNCTION_ENTRY, DEFAULT_SCHEMA, name);
}

duckdb::ScalarFunction& ReplaceFunction(ClientContext& connection, const std::string& name,
                                        duckdb::function_bind_expression_t bind) {
  auto& function = BuiltIn(connection, name).Cast<duckdb::ScalarFunctionCatalogEntry>().functions.functions.at(0);
  function.bind = nullptr;
  function.bind_expression = bind;
  function.return_type = LogicalType::VARCHAR;
  function.null_handling = duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING;
  return function;
}

void ReplaceSettingFunction(ClientContext& connection) {
  duckdb::ScalarFunction or_null = ReplaceFunction(connection, "current_setting", Setting);
  or_null.arguments.emplace_back(LogicalType::BOOLEAN);
  auto& overloads = BuiltIn(connection, or_null.name).Cast<duckdb::ScalarFunctionCatalogEntry>().functions;
  overloads.AddFunction(std::move(or_null));
  AddFunction(connection, overloads);
}

}  // namespace

void ReplaceSessionFunctions(ClientContext& connection) {
  ReplaceFunction(connection, "current_query", QueryText);
  ReplaceFunction(connection, "current_schema", CurrentSchema);
  AddFunction(connection, ReplaceFunction(connection, "version", Version));
  ReplaceSettingFunction(connection);
  AddBackendFunctions(connection);
  AddFunction(connection, StatementTimeFunction());
  AddFunction(connection, FieldCheckFunction());
  for (const duckdb::ScalarFunction& function : FunctionsOfOldViews()) AddFunction(connection, function);
  for (const char* name : {"current_role", "current_user", "session_user"}) {
    auto& macro = *BuiltIn(connection, name).Cast<duckdb::ScalarMacroCatalogEntry>().macros.at(0);
    macro.Cast<duckdb::ScalarMacroFunction>().expression =
        std::move(duckdb::Parser::ParseExpressionList("current_setting('session_authorization')").at(0));
  }
}

}  // namespace varve::sql
