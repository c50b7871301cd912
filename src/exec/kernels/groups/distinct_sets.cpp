#include "exec/kernels/groups/distinct_sets.h"

#include <hwy/contrib/sort/vqsort.h>

#include <ranges>

#include "sql/aggregates/distinct_count.h"
#include "sql/aggregates/set_functions.h"

namespace varve::exec::kernels {

DistinctSets::DistinctSets(Terms& terms, const duckdb::BoundAggregateExpression& call,
                           const sql::pb::IntegerDomain& domain, const Numberings* numberings)
    : call_(call),
      domain_(domain),
      // Members come as plain values, which a vocabulary would only slow down.
      key_(terms, *call.children[0], call.children.size() == 1 ? numberings : nullptr,
           domain.size() != 0 ? GroupKey::Wanted::kValues : GroupKey::Wanted::kSmallNumbers),
      sets_(call.children.size() == 1 ? nullptr : &terms.Get(*call.children[1])),
      taken_(terms, call),
      pairs_(key_.is_value() ? domain.size() : 0) {}

void DistinctSets::Add(const Batch& batch, const simd::Groups& groups) {
  AddValues(batch, groups);
  if (sets_ != nullptr) AddSets(batch, groups);
}

void DistinctSets::AddValues(const Batch& batch, const simd::Groups& groups) {
  if (call_.filter && taken_.Choose(batch, nullptr) == 0) return;
  const Integers keys = key_.Get(batch);
  const size_t count = taken_.Choose(batch, keys.nulls);
  if (count == 0) return;
  const simd::Groups of_rows{taken_.Of(groups.ids, groups_), groups.bounds};
  const int64_t* values = taken_.Of(keys.values, values_);
  if (!key_.is_value()) return pairs_.Add(of_rows, values, {0, keys.max}, count);
  AddOffsets(of_rows, values, count);
}

void DistinctSets::AddOffsets(const simd::Groups& groups, const int64_t* values, size_t count) {
  if (simd::Offsets(values, domain_.min(), domain_.size(), 0, count, offsets_.get())) sql::ThrowOutsideDomain();
  pairs_.Add(groups, offsets_.get(), simd::FindBounds(offsets_.get(), count), count);
}

void DistinctSets::AddSets(const Batch& batch, const simd::Groups& groups) {
  const size_t count = taken_.Choose(batch, sets_->Nulls(batch));
  if (count == 0) return;
  const int64_t* rows = taken_.Of(Counting(), rows_);
  duckdb::Vector& column = sets_->AsVector(batch);
  column.Flatten(batch.size);
  stored_.clear();
  uint64_t members = 0;
  simd::Bounds bounds{INT64_MAX, INT64_MIN};
  for (const int64_t row : std::span(rows, count)) {
    const duckdb::string_t& bytes = duckdb::FlatVector::GetData<duckdb::string_t>(column)[row];
    const sql::StoredSet& set = stored_.emplace_back(std::string_view(bytes.GetData(), bytes.GetSize()));
    members += set.size();
    bounds = {std::min(bounds.min, set.least()), std::max(bounds.max, set.greatest())};
  }
  if (key_.is_value()) sql::RequireWithin(domain_, bounds.min, bounds.max);
  const bool has_bitmaps =
      key_.is_value() &&
      pairs_.ExpectInBitmaps(groups.bounds.max, {bounds.min - domain_.min(), bounds.max - domain_.min()}, members);
  for (size_t i = 0; i < count; ++i) {
    const int64_t group = groups.ids[rows[i]];
    if (has_bitmaps) {
      stored_[i].AddToBitmap(domain_.min() + pairs_.first_in_words(), pairs_.WordsOf(group));
    } else {
      stored_[i].List([&](std::span<const int64_t> some) { AddMembers(group, some); });
    }
  }
  FlushMembers();
}

void DistinctSets::AddMembers(int64_t group, std::span<const int64_t> members) {
  static_assert(sql::StoredSet::kMostListed <= kBatchRows);
  if (waiting_ + members.size() > kBatchRows) FlushMembers();
  std::fill_n(groups_.get() + waiting_, members.size(), group);
  std::ranges::copy(members, values_.get() + waiting_);
  waiting_ += members.size();
}

void DistinctSets::FlushMembers() {
  const size_t count = std::exchange(waiting_, 0);
  if (count == 0) return;
  const simd::Groups groups{groups_.get(), simd::FindBounds(groups_.get(), count)};
  if (key_.is_value()) return AddOffsets(groups, values_.get(), count);
  const simd::Bounds bounds = simd::FindBounds(values_.get(), count);
  const Integers numbers = key_.NumbersOf({values_.get(), nullptr, bounds.min, bounds.max}, count);
  pairs_.Add(groups, numbers.values, {0, numbers.max}, count);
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
    const std::string_view set = Encode(groups[i]);
    duckdb::FlatVector::GetData<duckdb::string_t>(out)[i] =
        set.size() <= duckdb::string_t::INLINE_LENGTH
            ? duckdb::string_t(set.data(), set.size())
            : duckdb::StringVector::AddStringOrBlob(out, set.data(), set.size());
  }
}

std::string_view DistinctSets::Encode(size_t group) {
  if (is_whole_) return writer_.OfCount(pairs_.CountOf(group));
  if (!key_.is_value()) return EncodeNumbered(pairs_.ValuesOf(group));
  const std::span<const uint64_t> bitmap = pairs_.BitmapOf(group);
  return bitmap.empty() ? writer_.OfAscending(pairs_.ValuesOf(group)) : writer_.OfBitmap(bitmap);
}

std::string_view DistinctSets::EncodeNumbered(std::span<const uint32_t> numbers) {
  listed_.clear();
  for (const auto batch : numbers | std::views::chunk(kBatchRows)) {
    std::ranges::copy(batch, values_.get());
    duckdb::Vector& values = decoded_.Fresh(call_.children[0]->return_type);
    key_.Decode({values_.get()}, batch.size(), values);
    if (domain_.size() == 0) {
      sql::WriteHashedValues(values, batch.size(), writer_);
      continue;
    }
    const int64_t* integers = ToIntegers(values, batch.size(), integers_).value().values;
    if (simd::Offsets(integers, domain_.min(), domain_.size(), 0, batch.size(), offsets_.get()))
      sql::ThrowOutsideDomain();
    listed_.append_range(std::span(offsets_.get(), batch.size()));
  }
  if (domain_.size() == 0) return writer_.TakeHashed();
  hwy::VQSort(listed_.data(), listed_.size(), hwy::SortAscending());
  return writer_.OfAscending(listed_);
}

void DistinctSets::GiveResults(const int64_t* groups, size_t count, duckdb::Vector& out) {
  for (size_t i = 0; i < count; ++i) {
    duckdb::FlatVector::GetData<int64_t>(out)[i] = static_cast<int64_t>(pairs_.CountOf(groups[i]));
  }
}

}  // namespace varve::exec::kernels
