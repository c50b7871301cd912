#pragma once

#include <duckdb/function/aggregate_function.hpp>
#include <duckdb/storage/arena_allocator.hpp>

#include <span>
#include <vector>

namespace varve::sql::short_run {

// One aggregate function's states, by number. Each call takes at most a chunk's rows.
class States {
 public:
  using Numbers = std::span<const duckdb::sel_t>;

  // The function and its data must outlive it.
  States(duckdb::ClientContext& connection, const duckdb::AggregateFunction& function, duckdb::FunctionData* data);
  States(const States&) = delete;
  ~States();

  void GrowTo(size_t count);
  // Adds each row of `arguments` to its state.
  void Update(duckdb::DataChunk& arguments, Numbers numbers);
  // Pair by pair, in order. The sources stay as they are.
  void Combine(Numbers sources, Numbers targets);
  // Writes the results of `count` states from `first` on, at `offset`.
  void Finalize(size_t first, size_t count, duckdb::Vector& results, size_t offset);

 private:
  std::vector<duckdb::data_ptr_t> AddressesOf(Numbers numbers) const;

  const duckdb::AggregateFunction& function_;
  duckdb::ArenaAllocator arena_;
  duckdb::AggregateInputData input_;
  std::vector<duckdb::data_ptr_t> states_;
};

}  // namespace varve::sql::short_run
