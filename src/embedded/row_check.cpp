#include "embedded/row_check.h"

#include <duckdb/planner/expression.hpp>

#include "base/error.h"
#include "embedded/instance.h"

namespace varve::embedded {

duckdb::ScalarFunction RowCheckFunction() {
  using duckdb::LogicalType;
  const auto run = [](duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
    duckdb::Vector& allowed = input.data[1];
    allowed.Flatten(input.size());
    for (size_t row = 0; row < input.size(); ++row) {
      if (duckdb::FlatVector::IsNull(allowed, row) || !duckdb::FlatVector::GetData<bool>(allowed)[row])
        ThrowThroughDuckDb(Error(sqlstate::kNotAllowed, "{}", input.GetValue(2, row).ToString()));
    }
    result.Reference(input.data[0]);
  };
  const auto bind = [](duckdb::ClientContext&, duckdb::ScalarFunction& function,
                       duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>& arguments) {
    function.return_type = arguments[0]->return_type;
    return duckdb::unique_ptr<duckdb::FunctionData>();
  };
  duckdb::ScalarFunction function(kRowCheckFunction, {LogicalType::ANY, LogicalType::BOOLEAN, LogicalType::VARCHAR},
                                  LogicalType::ANY, run, bind);
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.null_handling = duckdb::FunctionNullHandling::SPECIAL_HANDLING;
  return function;
}

}  // namespace varve::embedded
