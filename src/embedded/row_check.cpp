#include "embedded/row_check.h"

#include <duckdb/planner/expression.hpp>

#include "base/error.h"
#include "catalog/tables/checks.h"
#include "embedded/instance.h"

namespace varve::embedded {
namespace {

duckdb::unique_ptr<duckdb::FunctionData> BindAsFirstArgument(
    duckdb::ClientContext&, duckdb::ScalarFunction& function,
    duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
  function.return_type = arguments[0]->return_type;
  return nullptr;
}

template <const std::string_view& kCode>
duckdb::ScalarFunction CheckFunction(const char* name) {
  using duckdb::LogicalType;
  const auto run = [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
    duckdb::Vector& allowed = input.data[1];
    allowed.Flatten(input.size());
    for (size_t row = 0; row < input.size(); ++row) {
      if (duckdb::FlatVector::IsNull(allowed, row) || !duckdb::FlatVector::GetData<bool>(allowed)[row])
        ThrowThroughDuckDb(Error(kCode, "{}", input.GetValue(2, row).ToString()));
    }
    result.Reference(input.data[0]);
  };
  duckdb::ScalarFunction function(name, {LogicalType::ANY, LogicalType::BOOLEAN, LogicalType::VARCHAR},
                                  LogicalType::ANY, run, BindAsFirstArgument);
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  return function;
}

}  // namespace

duckdb::ScalarFunction RowCheckFunction() { return CheckFunction<sqlstate::kNotAllowed>(kRowCheckFunction); }

duckdb::ScalarFunction ConstraintCheckFunction() {
  return CheckFunction<catalog::kCheckViolation>(kConstraintCheckFunction);
}

duckdb::ScalarFunction FenceFunction() {
  duckdb::ScalarFunction function(kFenceFunction, {duckdb::LogicalType::ANY}, duckdb::LogicalType::ANY,
                                  duckdb::ScalarFunction::NopFunction, BindAsFirstArgument);
  function.stability = duckdb::FunctionStability::VOLATILE;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  return function;
}

}  // namespace varve::embedded
