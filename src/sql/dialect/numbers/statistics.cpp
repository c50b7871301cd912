// Statistics of NaN or infinity are NaN, where DuckDB's can be 0, NULL or infinite. They keep DuckDB's states, which
// kernels and partial aggregates know by the written name.

#include <core_functions/aggregate/algebraic/corr.hpp>
#include <core_functions/aggregate/algebraic_functions.hpp>
#include <core_functions/aggregate/regression/regr_slope.hpp>
#include <core_functions/aggregate/regression_functions.hpp>

#include <cmath>

#include "base/error.h"
#include "sql/dialect/numbers/names.h"
#include "sql/dialect/numbers/parts.h"
#include "sql/dialect/numbers/variances.h"

namespace varve::sql::dialect {
namespace {

using duckdb::CorrState;
using duckdb::CovarState;
using duckdb::idx_t;
using duckdb::RegrSlopeState;
using duckdb::StddevState;

// These three are laid out as states that no header of DuckDB declares.
template <typename State>
struct Counted {
  size_t count;
  State state;
};
struct Intercept {
  size_t count;
  double sum_x, sum_y;
  RegrSlopeState state;
};
struct Determination {
  CorrState correlation;
  StddevState x, y;
};

// Empty where DuckDB's result is right.
using Correction = std::optional<double>;

Correction NanIf(bool condition) { return condition ? Correction(NAN) : std::nullopt; }
Correction Correct(const StddevState& state) { return NanIf(std::isnan(state.dsquared)); }
Correction Correct(const CovarState& state) { return NanIf(!std::isfinite(state.co_moment)); }
Correction Correct(const CorrState& state) { return NanIf(Correct(state.dev_pop_x) && Correct(state.dev_pop_y)); }
Correction Correct(const RegrSlopeState& state) { return NanIf(state.var_pop.dsquared != 0 && Correct(state.cov_pop)); }
Correction Correct(const Determination& state) {
  return Correct(state.x) ? Correction(Correct(state.y).value_or(1)) : std::nullopt;
}
Correction Correct(const auto& outer) { return Correct(outer.state); }

struct SampleCovariance : CovarState {};
Correction Correct(const SampleCovariance& state) { return NanIf(state.count > 1 && std::isinf(state.co_moment)); }

template <typename Plain, typename State>
void Finalize(duckdb::Vector& states, duckdb::AggregateInputData& input, duckdb::Vector& results, idx_t count,
              idx_t offset) {
  static const duckdb::aggregate_finalize_t plain = Plain::GetFunction().finalize;
  plain(states, input, results, count, offset);
  const bool is_constant = states.GetVectorType() == duckdb::VectorType::CONSTANT_VECTOR;
  auto& validity = is_constant ? duckdb::ConstantVector::Validity(results) : duckdb::FlatVector::Validity(results);
  for (idx_t i = 0; i < (is_constant ? 1 : count); ++i) {
    const Correction correction = Correct(*duckdb::FlatVector::GetData<State*>(states)[i]);
    if (!correction) continue;
    const idx_t row = is_constant ? 0 : offset + i;
    duckdb::FlatVector::GetData<double>(results)[row] = *correction;
    validity.SetValid(row);
  }
}

duckdb::AggregateFunction WithPlaces(duckdb::AggregateFunction variance) {
  variance.arguments = {duckdb::LogicalType::ANY, duckdb::LogicalType::INTEGER};
  variance.bind = BindVariance;
  return variance;
}

void AddReplacement(Rules& rules, const char* name, duckdb::AggregateFunction function,
                    duckdb::bind_aggregate_function_t bind) {
  function.bind = bind;
  duckdb::AggregateFunctionSet overloads(Replacing(name));
  overloads.AddFunction(function);
  if (bind == BindVariance) overloads.AddFunction(WithPlaces(std::move(function)));
  rules.Add(overloads);
}

template <typename Plain, typename State>
void Replace(Rules& rules, duckdb::bind_aggregate_function_t bind = nullptr) {
  duckdb::AggregateFunction function = Plain::GetFunction();
  VARVE_CHECK(function.state_size(function) == sizeof(State));
  function.finalize = Finalize<Plain, State>;
  AddReplacement(rules, Plain::Name, std::move(function), bind);
}

}  // namespace

void AddStatistics(Rules& rules) {
  for (const char* name : {"variance", "var_samp"}) {
    AddReplacement(rules, name, duckdb::VarSampFun::GetFunction(), BindVariance);
  }
  for (const char* name : {"stddev", "stddev_samp"}) {
    AddReplacement(rules, name, duckdb::StdDevSampFun::GetFunction(), BindVariance);
  }
  for (const char* name : {kPlacesOfSampleVariance, kPlacesOfPopulationVariance}) {
    duckdb::AggregateFunctionSet overloads(name);
    overloads.AddFunction(WithPlaces(duckdb::VarSampFun::GetFunction()));
    rules.Add(overloads);
  }
  Replace<duckdb::VarPopFun, StddevState>(rules, BindVariance);
  Replace<duckdb::StdDevPopFun, StddevState>(rules, BindVariance);
  Replace<duckdb::CovarPopFun, CovarState>(rules);
  Replace<duckdb::CovarSampFun, SampleCovariance>(rules);
  Replace<duckdb::CorrFun, CorrState>(rules);
  Replace<duckdb::RegrSlopeFun, RegrSlopeState>(rules);
  Replace<duckdb::RegrInterceptFun, Intercept>(rules);
  Replace<duckdb::RegrR2Fun, Determination>(rules);
  Replace<duckdb::RegrSXXFun, Counted<StddevState>>(rules);
  Replace<duckdb::RegrSYYFun, Counted<StddevState>>(rules);
  Replace<duckdb::RegrSXYFun, Counted<CovarState>>(rules);
}

}  // namespace varve::sql::dialect
