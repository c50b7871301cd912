#pragma once

#include <duckdb/function/aggregate_function.hpp>

#include <span>
#include <string>

// What our own aggregates share. Their states start as zeros, are moved as bytes, and take their memory from an arena.
namespace varve::sql {

template <typename State>
std::span<State*> StatesIn(duckdb::Vector& states, duckdb::idx_t count) {
  states.Flatten(count);
  return {duckdb::FlatVector::GetData<State*>(states), count};
}

template <typename State, auto kUpdate>
duckdb::AggregateFunction ArenaAggregate(const std::string& name, const duckdb::vector<duckdb::LogicalType>& arguments,
                                         const duckdb::LogicalType& result, duckdb::aggregate_combine_t combine,
                                         duckdb::aggregate_finalize_t finalize) {
  const auto initialize = [](const duckdb::AggregateFunction&, duckdb::data_ptr_t state) { new (state) State(); };
  const auto update_one = [](duckdb::Vector* columns, duckdb::AggregateInputData& input, duckdb::idx_t width,
                             duckdb::data_ptr_t state, duckdb::idx_t count) {
    duckdb::Vector states(duckdb::Value::POINTER(duckdb::CastPointerToValue(state)));
    kUpdate(columns, input, width, states, count);
  };
  return {name,    arguments, result,     duckdb::AggregateFunction::StateSize<State>, initialize, kUpdate,
          combine, finalize,  +update_one};
}

}  // namespace varve::sql
