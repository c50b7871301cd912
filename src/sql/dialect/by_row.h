#pragma once

#include <duckdb/common/stop_point.hpp>
#include <duckdb/execution/expression_executor_state.hpp>
#include <duckdb/function/scalar_function.hpp>

#include <algorithm>
#include <functional>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>

#include "embedded/instance.h"

namespace varve::sql::dialect {

// One row's arguments. Each must be read as the type that the function declares for it.
class Row {
 public:
  Row(std::span<const duckdb::UnifiedVectorFormat> columns, size_t row) : columns_(columns), row_(row) {}

  size_t size() const { return columns_.size(); }
  bool IsNull(size_t i) const { return !columns_[i].validity.RowIsValid(columns_[i].sel->get_index(row_)); }
  template <typename T>
  const T& Get(size_t i) const {
    return duckdb::UnifiedVectorFormat::GetData<T>(columns_[i])[columns_[i].sel->get_index(row_)];
  }
  // Both give a default for an argument that this overload lacks.
  std::string_view Text(size_t i) const {
    if (i >= size()) return "";
    return {Get<duckdb::string_t>(i).GetData(), Get<duckdb::string_t>(i).GetSize()};
  }
  int64_t Number(size_t i, int64_t otherwise = 0) const { return i < size() ? Get<int64_t>(i) : otherwise; }

 private:
  std::span<const duckdb::UnifiedVectorFormat> columns_;
  size_t row_;
};

template <typename Result>
void SetResult(duckdb::Vector& results, size_t row, const Result& value) {
  if constexpr (std::same_as<Result, duckdb::Value>) {
    results.SetValue(row, value);
  } else if constexpr (requires { value.has_value(); }) {
    value ? SetResult(results, row, *value) : duckdb::FlatVector::SetNull(results, row, true);
  } else if constexpr (std::convertible_to<Result, std::string_view>) {
    SetResult(results, row, duckdb::StringVector::AddStringOrBlob(results, value.data(), value.size()));
  } else {
    duckdb::FlatVector::GetData<Result>(results)[row] = value;
  }
}

// A function that is computed a row at a time, by `body`, which may throw varve::Error. It gives a duckdb::Value, a
// string or what a vector of `type` holds, the last two perhaps as an optional. Each thread has its own copy of it, in
// which it may keep something between rows. A NULL argument gives NULL, unless `nulls` says otherwise.
template <typename Body>
duckdb::ScalarFunction ByRow(const std::string& name, duckdb::vector<duckdb::LogicalType> parameters,
                             const duckdb::LogicalType& type, Body body,
                             duckdb::FunctionNullHandling nulls = duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING) {
  struct Own : duckdb::FunctionLocalState {
    std::optional<Body> body;
  };
  const bool skips_nulls = nulls == duckdb::FunctionNullHandling::DEFAULT_NULL_HANDLING;
  const auto run = [=](duckdb::DataChunk& input, duckdb::ExpressionState& state, duckdb::Vector& result) {
    std::optional<Body>& own = duckdb::ExecuteFunctionState::GetFunctionState(state)->Cast<Own>().body;
    if (!own) own.emplace(body);
    const auto columns = input.ToUnifiedFormat();
    const size_t count = input.AllConstant() ? 1 : input.size();
    embedded::FromDuckDb([&] {
      for (size_t i = 0; i < count; ++i) {
        duckdb::StopPoint();
        const Row row({columns.get(), input.ColumnCount()}, i);
        if (skips_nulls && std::ranges::any_of(std::views::iota(0UZ, row.size()), std::bind_front(&Row::IsNull, row))) {
          duckdb::FlatVector::SetNull(result, i, true);
        } else {
          SetResult(result, i, (*own)(row));
        }
      }
    });
    if (input.AllConstant()) result.SetVectorType(duckdb::VectorType::CONSTANT_VECTOR);
  };
  duckdb::ScalarFunction function(name, std::move(parameters), type, run);
  function.null_handling = nulls;
  function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
  function.init_local_state = [](duckdb::ExpressionState&, const duckdb::BoundFunctionExpression&,
                                 duckdb::FunctionData*) -> duckdb::unique_ptr<duckdb::FunctionLocalState> {
    return duckdb::make_uniq<Own>();
  };
  return function;
}

}  // namespace varve::sql::dialect
