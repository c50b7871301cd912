#include "exec/kernels/aggregation.h"

#include <duckdb/storage/buffer_manager.hpp>

#include <bit>
#include <numeric>

#include "exec/kernels/shortlist.h"

namespace varve::exec::kernels {
namespace {

constexpr size_t kFullBytes = 64 << 20;
// Of a small worker's memory. Growing arrays take more than is counted, and other threads do the same.
constexpr size_t kFullShare = 16;

}  // namespace

Aggregation::Aggregation(Terms& terms, const duckdb::DataChunk* input)
    : scan_(terms.scan()),
      full_bytes_(
          std::min(kFullBytes, duckdb::BufferManager::GetBufferManager(scan_.context).GetMaxMemory() / kFullShare)),
      arena_(duckdb::BufferAllocator::Get(scan_.context)),
      grouping_(terms, scan_.pipeline.outputs) {
  for (const sql::ExpressionPtr& call : scan_.pipeline.aggregates) {
    states_.emplace_back(terms, call->Cast<duckdb::BoundAggregateExpression>(), sums_, arena_, input);
  }
}

void Aggregation::Add(const Batch& batch) {
  const int64_t* ids = grouping_.Assign(batch);
  const simd::Groups groups{ids, grouping_.size() == 1 ? simd::Bounds() : simd::FindBounds(ids, batch.size)};
  const Integers numbers{ids, nullptr, 0, static_cast<int64_t>(std::bit_ceil(grouping_.size()) - 1)};
  for (AggregateStates& states : states_) states.Prepare(batch, numbers);
  sums_.Add(batch, groups);
  for (AggregateStates& states : states_) states.Add(batch, groups);
}

void Aggregation::Close() {
  sums_.Grow(grouping_.size());
  for (AggregateStates& states : states_) states.Close(grouping_.size());
  chosen_ = MakeShortlist(scan_.context, scan_.pipeline, states_, grouping_.size());
}

bool Aggregation::Next(duckdb::DataChunk& out) {
  if (!std::exchange(closed_, true)) Close();
  const size_t count = std::min(kBatchRows, (chosen_ ? chosen_->size() : grouping_.size()) - given_);
  if (count == 0) return false;
  int64_t* groups = groups_.get();
  if (chosen_) {
    std::copy_n(&(*chosen_)[given_], count, groups);
  } else {
    std::iota(groups, groups + count, static_cast<int64_t>(given_));
  }
  given_ += count;
  grouping_.Decode(groups, count, out);
  const size_t keys = scan_.pipeline.outputs.size();
  for (size_t i = 0; i < states_.size(); ++i) states_[i].Finalize(groups, count, out.data[keys + i]);
  out.SetCardinality(count);
  return true;
}

size_t Aggregation::bytes() const {
  size_t total = grouping_.bytes() + sums_.bytes();
  for (const AggregateStates& states : states_) total += states.bytes();
  return total;
}

bool Aggregation::is_full() const { return bytes() + arena_.SizeInBytes() > full_bytes_ || sums_.is_nearly_full(); }

}  // namespace varve::exec::kernels
