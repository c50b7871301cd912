#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "exec/kernels/groups/best_rows.h"
#include "exec/kernels/groups/distinct_rows.h"
#include "exec/kernels/groups/first_rows.h"
#include "exec/kernels/groups/group_key.h"
#include "exec/kernels/groups/sums.h"

namespace varve::exec::kernels {

// Sums, counts, averages and extremes have kernels here. Any other aggregate updates DuckDB's own
// states, which are also what all of them are finalised from.
class AggregateStates : public Accumulator {
 public:
  // `input` shows the current unit, if that is rows from DuckDB. It supplies a nested argument.
  AggregateStates(Terms& terms, const duckdb::BoundAggregateExpression& call, Sums& sums, DistinctRows& distinct_rows,
                  duckdb::ArenaAllocator& arena, const duckdb::DataChunk* input);
  ~AggregateStates() override;

  bool is_plain() const override { return kernel_ && !call_.IsDistinct(); }
  void Add(const Batch& batch, const simd::Groups& groups) override;
  bool CanAbsorb(const Accumulator&) const override { return !call_.IsDistinct(); }
  void Absorb(Accumulator& other, std::span<const int64_t> groups) override;
  void Close(size_t groups, bool is_whole) override;
  void Finalize(const int64_t* groups, size_t count, duckdb::Vector& out) override;
  void GiveResults(const int64_t* groups, size_t count, duckdb::Vector& out) override;
  std::optional<Integers> Totals(const int64_t* groups, size_t count) override;
  size_t bytes() const override;

 private:
  using AddTotals = void (*)(const duckdb::data_ptr_t* states, const int64_t* counts, const int64_t* sums, size_t size);
  // How an aggregate follows from a count of its rows, and either an exact sum or another reduction.
  struct Kernel {
    AddTotals add_totals = nullptr;  // Null for an extreme, which goes into the state as one more row.
    std::optional<simd::Reduction> reduction;
  };

  static std::optional<Kernel> KernelOf(const duckdb::BoundAggregateExpression& call);
  bool OrdersReals() const;
  void Reduce(const simd::Groups& groups, const int64_t* values, size_t count);
  void Give(duckdb::aggregate_finalize_t finalize, const int64_t* groups, size_t count, duckdb::Vector& out);
  void Update(const Batch& batch, const simd::Groups& of_rows);
  void ShowArguments(const Batch& batch);
  // Adds what the kernel has for `groups` to the states that `pointers_` shows.
  void AddReduced(const int64_t* groups, size_t count);
  duckdb::Vector& StatesOf(const int64_t* groups, size_t count);
  duckdb::data_ptr_t At(size_t group) const;
  void Grow(size_t groups);

  const duckdb::BoundAggregateExpression& call_;
  Terms& terms_;
  Sums& sums_;
  const duckdb::DataChunk* const input_rows_;
  duckdb::AggregateInputData input_;
  const size_t state_bytes_;
  const std::optional<Kernel> kernel_;
  std::vector<Term*> arguments_;
  Term* filter_ = nullptr;
  std::optional<FirstRows> first_rows_;
  std::optional<BestRows> best_rows_;
  duckdb::aggregate_finalize_t finalize_ = call_.function.finalize;
  size_t total_ = 0;
  std::vector<int64_t> reduced_;  // By group.
  IntegerRoom room_;

  std::vector<duckdb::data_ptr_t> blocks_;
  size_t size_ = 0;  // Groups that have a state. It stays 0 while the kernel takes every batch.
  bool starts_as_zeros_ = false;
  std::vector<duckdb::hugeint_t> passing_states_;  // For finalising those.
  std::vector<duckdb::Vector> vectors_;
  duckdb::Vector pointers_{duckdb::LogicalType::POINTER, kBatchRows};
  Buffer positions_, chosen_groups_;
};

}  // namespace varve::exec::kernels
