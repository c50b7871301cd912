#include "exec/kernels/groups/pair_set.h"

#include <hwy/contrib/sort/vqsort.h>

#include <bit>
#include <functional>
#include <ranges>
#include <utility>

#include "sql/wire/set_encoding.h"

namespace varve::exec::kernels {
namespace {

// Bitmaps are made once they cost less than sorting the pairs would, which is much sooner if they fit a core's cache.
constexpr uint64_t kCachedWordsPerPair = 2;
constexpr uint64_t kMostCachedWords = 1 << 17;
constexpr uint64_t kPairsPerWord = 2;
constexpr uint64_t kAlwaysWords = 1 << 14;
constexpr uint64_t kMostWords = 1 << 22;
// Bitmaps that have been made stay until they are this many times too large.
constexpr uint64_t kHysteresis = 4;
constexpr size_t kUnprefetchedWords = 1 << 15;
constexpr size_t kPrefetchedRows = 48;
constexpr int kBatchesBetweenLooks = 15;
constexpr size_t kPairsWorthSearching = 32;  // In a group, for its end.
constexpr size_t kFewestSortedEarly = 1 << 22;

uint32_t LowBits(uint64_t pair, int bits) { return pair & ((uint64_t{1} << bits) - 1); }

}  // namespace

// Calls `visit(groups, values, count)`, which may overwrite both.
void PairSet::ForEachBatch(const auto& visit) {
  Buffer groups, values;
  const auto visit_listed = [&, bits = value_bits_](const auto& pairs) {
    for (const auto batch : pairs | std::views::chunk(kBatchRows)) {
      std::ranges::transform(batch, groups.get(), [bits](uint64_t pair) { return pair >> bits; });
      std::ranges::transform(batch, values.get(), [bits](uint64_t pair) { return LowBits(pair, bits); });
      visit(groups.get(), values.get(), batch.size());
    }
  };
  std::visit(visit_listed, pairs_);
  for (size_t group = 0; words_ != 0 && group < groups_; ++group) {
    for (const auto batch : ValuesOf(group) | std::views::chunk(kBatchRows)) {
      std::ranges::copy(batch, values.get());
      visit(groups.Fill(static_cast<int64_t>(group), batch.size()), values.get(), batch.size());
    }
  }
}

void PairSet::Cover(int64_t max_group, int64_t max_value, size_t more) {
  added_ += more;
  const size_t groups = std::max<size_t>(groups_, max_group + 1);
  limit_ = std::max<uint64_t>(limit_, max_value + 1);
  size_t words = words_;
  // Values that keep growing get some slack.
  if (limit_ > words * 64) words = (limit_ + 63) / 64 + words / 2;
  const uint64_t affordable = std::max(std::clamp(added_ * kCachedWordsPerPair, kAlwaysWords, kMostCachedWords),
                                       std::min(added_ / kPairsPerWord, kMostWords));
  if (groups * words > affordable * (words_ != 0 ? kHysteresis : 1)) words = 0;
  const int value_bits = std::bit_width(limit_ - 1);
  const bool is_wide = value_bits + std::bit_width(groups - 1) > 32;
  if (words == words_ && (words != 0 || (value_bits == value_bits_ && is_wide == (pairs_.index() == 1)))) {
    groups_ = groups;
    bitmaps_.resize(groups * words);
    return;
  }
  PairSet old;
  old.groups_ = std::exchange(groups_, groups);
  old.words_ = std::exchange(words_, words);
  old.value_bits_ = std::exchange(value_bits_, value_bits);
  old.pairs_ = std::exchange(pairs_, {});
  if (is_wide) pairs_.emplace<1>();
  old.bitmaps_ = std::exchange(bitmaps_, std::vector<uint64_t>(groups * words));
  sorted_ = 0;
  if (words == 0 || old.words_ == 0) return old.ForEachBatch(std::bind_front(&PairSet::Insert, this));
  for (size_t group = 0; group < old.groups_; ++group) std::ranges::copy(old.BitmapOf(group), &bitmaps_[group * words]);
}

void PairSet::Insert(const int64_t* groups, const int64_t* values, size_t count) {
  const auto list = [=, bits = value_bits_](auto& pairs) {
    if (pairs.size() + count > pairs.capacity()) pairs.reserve(4 * (pairs.size() + count));
    pairs.resize(pairs.size() + count);
    auto* added = pairs.data() + pairs.size() - count;
    for (size_t i = 0; i < count; ++i) added[i] = groups[i] << bits | values[i];
  };
  if (words_ == 0) return std::visit(list, pairs_);
  uint64_t* __restrict bitmaps = bitmaps_.data();
  const auto word_of = [=, words = words_](size_t i) { return bitmaps + groups[i] * words + (values[i] >> 6); };
  const size_t ahead = bitmaps_.size() > kUnprefetchedWords ? std::min(count, kPrefetchedRows) : count;
  for (size_t i = 0; ahead < count && i < ahead; ++i) __builtin_prefetch(word_of(i), 1);
  for (size_t i = 0; i < count; ++i) {
    if (i + ahead < count) __builtin_prefetch(word_of(i + ahead), 1);
    *word_of(i) |= uint64_t{1} << (values[i] & 63);
  }
}

void PairSet::Add(const simd::Groups& groups, const int64_t* values, int64_t max_value, size_t count) {
  const int64_t* ids = groups.ids;
  // The lines of one order lie together. Where nothing does, it seldom looks.
  if (batches_until_look_-- == 0) {
    const size_t all =
        std::exchange(count, simd::DropRepeats(ids, values, count, groups_left_.get(), values_left_.get()));
    batches_until_look_ = 4 * count < 3 * all ? 0 : kBatchesBetweenLooks;
    ids = groups_left_.get();
    values = values_left_.get();
  }
  Cover(groups.bounds.max, max_value, count);
  Insert(ids, values, count);
  if (std::visit(std::ranges::size, pairs_) >= std::max(kFewestSortedEarly, 4 * sorted_)) RemoveRepeats();
}

bool PairSet::ExpectInBitmaps(int64_t max_group, int64_t max_value, size_t count) {
  Cover(max_group, max_value, count);
  return words_ != 0;
}

void PairSet::Absorb(PairSet& other, std::span<const int64_t> groups, std::span<const int64_t> numbers) {
  if (other.added_ == 0) return;
  Cover(std::ranges::max(groups), numbers.empty() ? static_cast<int64_t>(other.limit_) - 1 : std::ranges::max(numbers),
        other.added_);
  if (words_ != 0 && other.words_ != 0 && numbers.empty()) {
    for (size_t group = 0; group < other.groups_; ++group) {
      uint64_t* __restrict to = &bitmaps_[groups[group] * words_];
      const uint64_t* __restrict from = other.BitmapOf(group).data();
      for (size_t word = 0, end = std::min(words_, other.words_); word < end; ++word) to[word] |= from[word];
    }
    return;
  }
  other.ForEachBatch([&](int64_t* of_rows, int64_t* values, size_t count) {
    for (size_t i = 0; i < count; ++i) of_rows[i] = groups[of_rows[i]];
    for (size_t i = 0; !numbers.empty() && i < count; ++i) values[i] = numbers[values[i]];
    Insert(of_rows, values, count);
  });
}

void PairSet::RemoveRepeats() {
  const auto sort = [&](auto& pairs) {
    if (pairs.size() == sorted_) return;
    hwy::VQSort(pairs.data(), pairs.size(), hwy::SortAscending());
    auto* kept = pairs.data();
    auto previous = *kept++;
    for (const auto pair : std::span(pairs).subspan(1)) {
      *kept = pair;
      kept += pair != std::exchange(previous, pair) ? 1 : 0;
    }
    pairs.resize(sorted_ = kept - pairs.data());
  };
  std::visit(sort, pairs_);
}

void PairSet::Close(size_t groups, std::optional<int64_t> ignored) {
  // Many groups may have come without any value, and a bitmap for each of them can be more than the pairs repay.
  if (words_ != 0 && groups > groups_) Cover(static_cast<int64_t>(groups) - 1, static_cast<int64_t>(limit_) - 1, 0);
  bitmaps_.resize((groups_ = groups) * words_);
  for (size_t group = 0; ignored && std::cmp_less(*ignored, words_ * 64) && group < groups; ++group) {
    bitmaps_[group * words_ + *ignored / 64] &= ~(uint64_t{1} << *ignored % 64);
  }
  if (words_ != 0) return;
  RemoveRepeats();
  starts_.assign(groups + 1, 0);
  const auto index = [&, bits = value_bits_](auto& pairs) {
    if (ignored) std::erase_if(pairs, [&](uint64_t pair) { return LowBits(pair, bits) == *ignored; });
    if (pairs.size() < kPairsWorthSearching * groups) {
      for (size_t i = 0; i < pairs.size(); ++i) starts_[(uint64_t{pairs[i]} >> bits) + 1] = i + 1;
      for (size_t group = 0; group < groups; ++group) starts_[group + 1] = std::max(starts_[group + 1], starts_[group]);
      return;
    }
    for (size_t group = 0; group < groups; ++group) {
      const auto is_own = [&](uint64_t pair) { return pair >> bits == group; };
      const auto rest = std::span(pairs).subspan(starts_[group]);
      size_t most = 1;
      while (most < rest.size() && is_own(rest[most])) most *= 2;
      const auto near = rest.first(std::min(most, rest.size()));
      starts_[group + 1] = starts_[group] + (std::ranges::partition_point(near, is_own) - near.begin());
    }
  };
  std::visit(index, pairs_);
}

uint64_t PairSet::CountOf(size_t group) const {
  return words_ != 0 ? sql::CountBits(BitmapOf(group)) : starts_[group + 1] - starts_[group];
}

std::span<const uint32_t> PairSet::ValuesOf(size_t group) {
  const size_t count = CountOf(group);
  listed_.resize(std::max(listed_.size(), count + sql::kListedSlack));
  const auto list = [&, bits = value_bits_](const auto& pairs) {
    std::ranges::transform(std::span(pairs).subspan(starts_[group], count), listed_.data(),
                           [bits](uint64_t pair) { return LowBits(pair, bits); });
  };
  words_ != 0 ? void(sql::ListBits(BitmapOf(group), 0, listed_.data())) : std::visit(list, pairs_);
  return {listed_.data(), count};
}

size_t PairSet::bytes() const {
  return std::span(bitmaps_).size_bytes() +
         std::visit([](const auto& pairs) { return std::span(pairs).size_bytes(); }, pairs_);
}

}  // namespace varve::exec::kernels
