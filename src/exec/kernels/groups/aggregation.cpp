#include "exec/kernels/groups/aggregation.h"

#include <duckdb/storage/buffer_manager.hpp>

#include <ranges>

#include "exec/kernels/groups/aggregate_states.h"
#include "exec/kernels/groups/distinct_sets.h"
#include "exec/kernels/groups/moments.h"
#include "exec/kernels/groups/shortlist.h"
#include "sql/aggregates/aggregate_export.h"

namespace varve::exec::kernels {

Aggregation::Aggregation(Terms& terms, const Numberings* numberings, const duckdb::DataChunk* input)
    : scan_(terms.scan()), grouping_(terms, scan_.pipeline.outputs, numberings), distinct_rows_(terms) {
  auto& arena =
      *arenas_.emplace_back(std::make_unique<duckdb::ArenaAllocator>(duckdb::BufferAllocator::Get(scan_.context)));
  for (const sql::ExpressionPtr& expression : scan_.pipeline.aggregates) {
    const auto& call = expression->Cast<duckdb::BoundAggregateExpression>();
    const sql::Exported* exported = sql::Exported::Of(call);
    if (exported != nullptr && exported->how.has_distinct_values()) {
      accumulators_.push_back(std::make_unique<DistinctSets>(terms, call, exported->how.distinct_values(), numberings));
    } else if (std::unique_ptr<Accumulator> moments = NewMoments(terms, call, arena)) {
      accumulators_.push_back(std::move(moments));
    } else {
      accumulators_.push_back(std::make_unique<AggregateStates>(terms, call, sums_, distinct_rows_, arena, input));
    }
  }
}

void Aggregation::Expect(uint64_t groups, uint64_t most_direct) {
  const bool is_plain = std::ranges::all_of(accumulators_, &Accumulator::is_plain);
  grouping_.Expect(groups, is_plain ? most_direct : 0);
  if (is_plain) sums_.Declare(nullptr, nullptr, false);  // So that it counts the rows even without aggregates.
}

void Aggregation::TradeSizes(SizeNotes& notes) {
  notes.Rewind();
  sums_.Reserve(notes.Trade(grouping_.size()));
  grouping_.TradeSizes(notes);
  distinct_rows_.TradeSizes(notes);
}

std::vector<int64_t> Aggregation::GroupsWithRows() const {
  if (grouping_.may_have_empty_groups()) return sums_.GroupsWithRows();
  return {std::from_range, std::views::iota(int64_t{0}, static_cast<int64_t>(grouping_.size()))};
}

simd::Groups Aggregation::Assign(const Batch& batch) {
  if (!uniformity_.Holds(batch)) {
    const int64_t* ids = grouping_.Assign(batch);
    return {ids, grouping_.size() == 1 ? simd::Bounds() : simd::FindBounds(ids, batch.size)};
  }
  first_row_.Take(batch, nullptr, 1);
  const int64_t group = *grouping_.Assign(first_row_);
  if (std::exchange(repeated_group_, group) != group) one_group_.Fill(group);
  return {one_group_.get(), {group, group}};
}

void Aggregation::Add(const Batch& batch) {
  const simd::Groups groups = Assign(batch);
  distinct_rows_.Prepare(batch, groups, grouping_.size());
  sums_.Add(batch, groups, grouping_.size());
  for (const auto& accumulator : accumulators_) accumulator->Add(batch, groups);
}

bool Aggregation::Absorb(Aggregation& other) {
  const auto pairs = std::views::zip(accumulators_, other.accumulators_);
  if (!grouping_.CanAbsorb(other.grouping_) || !sums_.CanAbsorb(other.sums_) ||
      !std::ranges::all_of(pairs, [](const auto& pair) { return std::get<0>(pair)->CanAbsorb(*std::get<1>(pair)); })) {
    return false;
  }
  arenas_.append_range(other.arenas_ | std::views::as_rvalue);
  const std::vector<int64_t> padded = grouping_.Absorb(other.grouping_, other.GroupsWithRows());
  const std::span<const int64_t> groups = std::span(padded).first(other.grouping_.size());
  sums_.Grow(grouping_.size());
  sums_.Absorb(other.sums_, groups);
  for (const auto [own, absorbed] : pairs) own->Absorb(*absorbed, groups);
  return true;
}

void Aggregation::Close(bool is_whole) {
  sums_.Grow(grouping_.size());
  for (const auto& accumulator : accumulators_) accumulator->Close(grouping_.size(), is_whole);
  chosen_ = GroupsWithRows();
  if (is_whole) ApplyShortlist(scan_.context, scan_.pipeline, accumulators_, chosen_);
}

void Aggregation::KeepLeaders(const sql::pb::LeaderLists& lists) {
  if (chosen_.size() <= lists.whole_length()) return;
  const bool is_real = IsReal(scan_.pipeline.aggregates.back()->return_type);
  left_out_ = CutToLeaders(*accumulators_.back(), is_real, lists.length(), lists.nulls_first(), chosen_);
}

void Aggregation::MarkAsCut(size_t count, duckdb::DataChunk& out) {
  using sql::pb::LeaderLists;
  const std::array<int64_t, 3> marks = {LeaderLists::REST_OF_CUT, left_out_->max, left_out_->min};
  const auto columns = std::span(out.data).subspan(scan_.pipeline.outputs.size() - marks.size());
  for (const auto [column, mark] : std::views::zip(columns, marks))
    std::fill_n(duckdb::FlatVector::GetData<int64_t>(column), count, mark);
  if (given_ == count) *duckdb::FlatVector::GetData<int64_t>(columns[0]) = LeaderLists::FIRST_OF_CUT;
}

bool Aggregation::Next(duckdb::DataChunk& out) {
  const size_t count = std::min(kBatchRows, chosen_.size() - given_);
  if (count == 0) return false;
  int64_t* groups = groups_.get();
  std::copy_n(&chosen_[given_], count, groups);
  given_ += count;
  grouping_.Decode(groups, count, out);
  if (left_out_) MarkAsCut(count, out);
  const size_t keys = scan_.pipeline.outputs.size();
  for (size_t i = 0; i < accumulators_.size(); ++i) accumulators_[i]->Finalize(groups, count, out.data[keys + i]);
  out.SetCardinality(count);
  return true;
}

size_t Aggregation::bytes() const {
  size_t total = grouping_.bytes() + sums_.bytes() + distinct_rows_.bytes();
  for (const auto& accumulator : accumulators_) total += accumulator->bytes();
  return total;
}

size_t Aggregation::all_bytes() const {
  size_t total = bytes();
  for (const auto& arena : arenas_) total += arena->AllocationSize();
  return total;
}

}  // namespace varve::exec::kernels
