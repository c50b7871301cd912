#pragma once

#include <optional>
#include <span>

#include "exec/kernels/terms/terms.h"

namespace varve::exec::kernels {

// One aggregate, by group.
class Accumulator {
 public:
  Accumulator() = default;
  Accumulator(const Accumulator&) = delete;
  virtual ~Accumulator() = default;

  // Whether it holds only a few words for each group, so that groups without rows cost little.
  virtual bool is_plain() const { return false; }

  // The Sums have seen the batch by then.
  virtual void Add(const Batch& batch, const simd::Groups& groups) = 0;

  // `other` is for the same call in another run, and is of no use afterwards. `groups` has the number here of each of
  // its groups, and is padded.
  virtual bool CanAbsorb(const Accumulator& /*other*/) const { return true; }
  virtual void Absorb(Accumulator& other, std::span<const int64_t> groups) = 0;

  // Once, after all that. With `is_whole`, no other run has rows of these groups.
  virtual void Close(size_t groups, bool is_whole) = 0;
  // These fill a fresh vector: with what the call returns, or with its result even if it exports something else.
  virtual void Finalize(const int64_t* groups, size_t count, duckdb::Vector& out) = 0;
  virtual void GiveResults(const int64_t* groups, size_t count, duckdb::Vector& out) = 0;
  // The results, if they are plain counts or exact sums. They have no bounds.
  virtual std::optional<Integers> Totals(const int64_t* /*groups*/, size_t /*count*/) { return std::nullopt; }

  // Apart from the arena's.
  virtual size_t bytes() const = 0;
};

// The rows of a batch that an aggregate takes: those that pass its filter and have no NULL.
class TakenRows {
 public:
  TakenRows(Terms& terms, const duckdb::BoundAggregateExpression& call)
      : filter_(call.filter ? &terms.Get(*call.filter) : nullptr) {}

  // Gives their number. `nulls` may be null.
  size_t Choose(const Batch& batch, const int64_t* nulls) {
    const int64_t* flags = filter_ != nullptr ? filter_->Truth(batch) : Repeated<1>();
    takes_all_ = filter_ == nullptr && nulls == nullptr;
    if (takes_all_) return batch.size;
    if (AreAllSet(nulls)) return count_ = 0;
    if (nulls != nullptr) simd::Apply(simd::Operation::kAndNot, flags, nulls, batch.size, flags_.get());
    return count_ = simd::ListFlags(nulls != nullptr ? flags_.get() : flags, 1, batch.size, positions_.get());
  }

  // Their items, out of those of the whole batch.
  const int64_t* Of(const int64_t* items, Buffer& room) const {
    if (takes_all_) return items;
    simd::LookUp(items, kBatchRows, positions_.get(), count_, room.get());
    return room.get();
  }

 private:
  Term* const filter_;
  bool takes_all_ = true;
  size_t count_ = 0;
  Buffer flags_, positions_;
};

}  // namespace varve::exec::kernels
