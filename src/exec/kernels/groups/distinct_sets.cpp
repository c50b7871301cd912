#include "exec/kernels/groups/distinct_sets.h"

#include <ranges>

#include "sql/aggregates/distinct_count.h"

namespace varve::exec::kernels {

DistinctSets::DistinctSets(Terms& terms, const duckdb::BoundAggregateExpression& call,
                           const sql::pb::IntegerDomain& domain, const Numberings* numberings)
    : call_(call),
      domain_(domain),
      key_(terms, *call.children[0], numberings,
           domain.size() != 0 ? GroupKey::Wanted::kValues : GroupKey::Wanted::kSmallNumbers),
      taken_(terms, call),
      arena_(duckdb::BufferAllocator::Get(terms.scan().context)) {}

void DistinctSets::Add(const Batch& batch, const simd::Groups& groups) {
  const Integers keys = key_.Get(batch);
  const size_t count = taken_.Choose(batch, keys.nulls);
  if (count == 0) return;
  const simd::Groups of_rows{taken_.Of(groups.ids, groups_), groups.bounds};
  const int64_t* values = taken_.Of(keys.values, values_);
  if (!key_.is_value()) return pairs_.Add(of_rows, values, keys.max, count);
  if (simd::Offsets(values, domain_.min(), domain_.size(), 0, count, offsets_.get())) sql::ThrowOutsideDomain();
  pairs_.Add(of_rows, offsets_.get(), domain_.size() - 1, count);
}

bool DistinctSets::CanAbsorb(const Accumulator& other) const {
  return key_.CanAbsorb(static_cast<const DistinctSets&>(other).key_);
}

void DistinctSets::Absorb(Accumulator& other, std::span<const int64_t> groups) {
  auto& sets = static_cast<DistinctSets&>(other);
  pairs_.Absorb(sets.pairs_, groups, key_.Absorb(sets.key_));
}

void DistinctSets::Close(size_t groups, bool is_whole) {
  pairs_.Close(groups, key_.number_of_null());
  is_whole_ = is_whole;
}

void DistinctSets::Finalize(const int64_t* groups, size_t count, duckdb::Vector& out) {
  for (size_t i = 0; i < count; ++i) {
    if (!is_whole_ && !key_.is_value()) {
      EncodeNumbered(pairs_.ValuesOf(groups[i]), out, i);
      continue;
    }
    const std::span<const uint64_t> bitmap = pairs_.BitmapOf(groups[i]);
    const std::string_view set = is_whole_        ? writer_.OfCount(pairs_.CountOf(groups[i]))
                                 : bitmap.empty() ? writer_.OfAscending(pairs_.ValuesOf(groups[i]))
                                                  : writer_.OfBitmap(bitmap);
    duckdb::FlatVector::GetData<duckdb::string_t>(out)[i] =
        set.size() <= duckdb::string_t::INLINE_LENGTH
            ? duckdb::string_t(set.data(), set.size())
            : duckdb::StringVector::AddStringOrBlob(out, set.data(), set.size());
  }
}

void DistinctSets::EncodeNumbered(std::span<const uint32_t> numbers, duckdb::Vector& out, size_t row) {
  const duckdb::AggregateFunction& function = call_.function;
  arena_.Reset();
  duckdb::AggregateInputData input(call_.bind_info.get(), arena_);
  duckdb::data_ptr_t state = arena_.AllocateAligned(function.state_size(function));
  function.initialize(function, state);
  for (const auto batch : numbers | std::views::chunk(kBatchRows)) {
    std::ranges::copy(batch, values_.get());
    duckdb::Vector& values = decoded_.Fresh(call_.children[0]->return_type);
    key_.Decode({values_.get()}, batch.size(), values);
    function.simple_update(&values, input, 1, state, batch.size());
  }
  duckdb::Vector states(duckdb::LogicalType::POINTER, duckdb::data_ptr_cast(&state));
  function.finalize(states, input, out, 1, row);
}

void DistinctSets::GiveResults(const int64_t* groups, size_t count, duckdb::Vector& out) {
  for (size_t i = 0; i < count; ++i) {
    duckdb::FlatVector::GetData<int64_t>(out)[i] = static_cast<int64_t>(pairs_.CountOf(groups[i]));
  }
}

}  // namespace varve::exec::kernels
