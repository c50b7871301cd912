#pragma once

#include <duckdb.hpp>
#include <duckdb/execution/expression_executor.hpp>
#include <duckdb/planner/expression/bound_function_expression.hpp>

namespace varve::load {

using Arguments = duckdb::vector<duckdb::unique_ptr<duckdb::Expression>>;

// What a function has made of its last argument, which would otherwise be evaluated for every chunk.
template <typename T>
struct Bound : duckdb::FunctionData {
  explicit Bound(T made) : value(std::move(made)) {}
  duckdb::unique_ptr<FunctionData> Copy() const override { return duckdb::make_uniq<Bound>(value); }
  bool Equals(const FunctionData& other) const override { return value == other.Cast<Bound>().value; }

  static const T& Of(duckdb::ExpressionState& state) {
    return state.expr.Cast<duckdb::BoundFunctionExpression>().bind_info->Cast<Bound>().value;
  }

  const T value;
};

inline duckdb::Value TakeLast(duckdb::ClientContext& context, duckdb::ScalarFunction& function, Arguments& arguments) {
  duckdb::Value value = duckdb::ExpressionExecutor::EvaluateScalar(context, *arguments.back());
  duckdb::Function::EraseArgument(function, arguments, arguments.size() - 1);
  return value;
}

}  // namespace varve::load
