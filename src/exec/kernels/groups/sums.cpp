#include "exec/kernels/groups/sums.h"

#include <ranges>

#include "columns/integers.h"

namespace varve::exec::kernels {

using columns::Int128;

constexpr int64_t kGroupsInRegisters = 8;

size_t Sums::Declare(Term* value, Term* filter, bool needs_sum) {
  const auto is_same = [&](const Total& total) {
    return total.value == value && total.filter == filter && (total.cell != 0) == needs_sum;
  };
  const size_t number = std::ranges::find_if(totals_, is_same) - totals_.begin();
  if (number == totals_.size())
    totals_.push_back({.value = value, .filter = filter, .cell = needs_sum ? stride_++ : 0});
  return number;
}

void Sums::Grow(size_t groups) {
  if (cells_.size() < groups * stride_) cells_.resize(groups * stride_);
}

size_t Sums::AddCell() {
  const size_t stride = stride_++;
  std::vector<int64_t> wider(cells_.size() / stride * stride_);
  for (size_t from = 0, to = 0; from < cells_.size(); ++to) {
    for (size_t cell = 0; cell < stride; ++cell) wider[to++] = cells_[from++];
  }
  cells_ = std::move(wider);
  return stride;
}

const int64_t* Sums::Prepare(Total& total, const Batch& batch) {
  const int64_t* values = nullptr;
  const int64_t* skipped = nullptr;
  if (total.cell != 0) {
    const Integers* integers = total.value->AsIntegers(batch);
    const Int128 largest = integers != nullptr ? std::max(-Int128{integers->min}, Int128{integers->max}) : INT64_MAX;
    const Int128 magnitude = total.magnitude + largest * batch.size;
    total.took_batch = magnitude < INT64_MAX;
    if (total.took_batch) total.magnitude = magnitude;
    values = total.took_batch ? integers->values : Repeated<0>();
    skipped = total.took_batch ? integers->nulls : Repeated<1>();
  } else if (total.value != nullptr) {
    skipped = total.value->Nulls(batch);
  }
  if (total.filter != nullptr) {
    simd::Apply(simd::Operation::kAndNot, Repeated<1>(), total.filter->Truth(batch), batch.size, total.flags.get());
    skipped = Either(skipped, total.flags.get(), batch.size, total.flags);
  }
  total.skipped_rows = skipped;
  if (skipped == nullptr) return values;
  if (total.skipped_cell == 0) total.skipped_cell = AddCell();
  if (values == nullptr || AreAllSet(skipped)) return nullptr;
  simd::Apply(simd::Operation::kAndNot, values, skipped, batch.size, total.values.get());
  return total.values.get();
}

void Sums::Add(const Batch& batch, const simd::Groups& groups, size_t all_groups) {
  if (totals_.empty()) return;
  addends_.assign(1, {Repeated<1>()});
  for (Total& total : totals_) {
    if (const int64_t* values = Prepare(total, batch)) addends_.push_back({values, total.cell});
    if (total.skipped_rows != nullptr) addends_.push_back({total.skipped_rows, total.skipped_cell});
  }
  // Neighbouring cells are added to at once, so a short gap between them is better filled.
  std::ranges::sort(addends_, {}, &simd::Addend::cell);
  for (size_t i = 1; groups.bounds.max - groups.bounds.min >= kGroupsInRegisters && i < addends_.size(); ++i) {
    const size_t next = addends_[i - 1].cell + 1;
    if (addends_[i].cell != next && i % simd::kMaxSummed != 0 &&
        i % simd::kMaxSummed + addends_[i].cell - next < simd::kMaxSummed)
      addends_.insert(addends_.begin() + static_cast<ptrdiff_t>(i), {Repeated<0>(), next});
  }
  Grow(all_groups);
  for (const auto some : addends_ | std::views::chunk(simd::kMaxSummed))
    simd::AddToGroups(groups, some.data(), some.size(), batch.size, cells_.data(), stride_);
}

bool Sums::CanAbsorb(const Sums& other) const {
  return std::ranges::equal(totals_, other.totals_, [](const Total& own, const Total& absorbed) {
    return own.magnitude + absorbed.magnitude < INT64_MAX;
  });
}

void Sums::Absorb(const Sums& other, std::span<const int64_t> groups) {
  constexpr size_t kPrefetchedGroups = 32;
  std::vector<size_t> own_cells(other.stride_);
  for (auto [own, absorbed] : std::views::zip(totals_, other.totals_)) {
    own.magnitude += absorbed.magnitude;
    own_cells[absorbed.cell] = own.cell;
    if (absorbed.skipped_cell == 0) continue;
    if (own.skipped_cell == 0) own.skipped_cell = AddCell();
    own_cells[absorbed.skipped_cell] = own.skipped_cell;
  }
  const size_t stride = stride_;
  int64_t* __restrict cells = cells_.data();
  const int64_t* __restrict from = other.cells_.data();
  for (size_t group = 0, end = other.cells_.size() / other.stride_; group < end; ++group) {
    __builtin_prefetch(cells + groups.data()[group + kPrefetchedGroups] * stride, 1);
    for (const size_t cell : own_cells) cells[groups[group] * stride + cell] += *from++;
  }
}

std::vector<int64_t> Sums::GroupsWithRows() const {
  std::vector<int64_t> groups(cells_.size() / stride_);
  size_t count = 0;
  for (size_t group = 0, stride = stride_; group < groups.size(); ++group) {
    groups[count] = static_cast<int64_t>(group);
    count += cells_[group * stride] != 0 ? 1 : 0;
  }
  groups.resize(count);
  return groups;
}

void Sums::CountsOf(size_t total, const int64_t* groups, size_t count, int64_t* out) const {
  const size_t skipped = totals_[total].skipped_cell;
  for (size_t i = 0, stride = stride_; i < count; ++i) {
    const int64_t* cells = cells_.data() + groups[i] * stride;
    out[i] = cells[0] - (skipped != 0 ? cells[skipped] : 0);
  }
}

void Sums::SumsOf(size_t total, const int64_t* groups, size_t count, int64_t* out) const {
  const int64_t* cells = cells_.data() + totals_[total].cell;
  for (size_t i = 0, stride = stride_; i < count; ++i) out[i] = cells[groups[i] * stride];
}

bool Sums::is_nearly_full() const {
  return std::ranges::any_of(totals_,
                             [](const Total& total) { return total.took_batch && total.magnitude > INT64_MAX / 2; });
}

}  // namespace varve::exec::kernels
