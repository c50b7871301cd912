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

std::pair<size_t, size_t> PairSet::FitWindow() const {
  const size_t low = seen_.min / 64;
  const size_t high = seen_.max / 64 + 1;
  const bool has_low = words_ != 0 && low >= first_word_;
  const bool has_high = words_ != 0 && high <= first_word_ + words_;
  // Values that keep spreading get some slack.
  const size_t slack = words_ != 0 ? words_ / 2 : (high - low) / 8;
  const size_t end =
      has_high ? first_word_ + words_ : std::min(high + slack, is_limit_final_ ? (limit_ + 63) / 64 : SIZE_MAX);
  // A bitmap that begins at 0 can be sent as it is.
  const size_t first = has_low ? first_word_ : 2 * low < end + slack ? 0 : low - std::min(low, slack);
  return {first, end - first};
}

void PairSet::Cover(int64_t max_group, simd::Bounds bounds, size_t more) {
  added_ += more;
  const size_t groups = std::max<size_t>(groups_, max_group + 1);
  seen_ = {std::min(seen_.min, bounds.min), std::max(seen_.max, bounds.max)};
  limit_ = std::max<uint64_t>(limit_, seen_.max + 1);
  auto [first_word, words] = FitWindow();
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
  old.first_word_ = std::exchange(first_word_, first_word);
  old.value_bits_ = std::exchange(value_bits_, value_bits);
  old.pairs_ = std::exchange(pairs_, {});
  if (is_wide) pairs_.emplace<1>();
  old.bitmaps_ = std::exchange(bitmaps_, std::vector<uint64_t>(groups * words));
  sorted_ = 0;
  if (words == 0 || old.words_ == 0) return old.ForEachBatch(std::bind_front(&PairSet::Insert, this));
  for (size_t group = 0; group < old.groups_; ++group)
    std::ranges::copy(old.WindowOf(group), WordsOf(group) + old.first_word_ - first_word);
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
  const auto word_of = [=, words = words_, first = first_word_](size_t i) {
    return &bitmaps[groups[i] * words + (values[i] >> 6) - first];
  };
  const size_t ahead = bitmaps_.size() > kUnprefetchedWords ? std::min(count, kPrefetchedRows) : count;
  for (size_t i = 0; ahead < count && i < ahead; ++i) __builtin_prefetch(word_of(i), 1);
  for (size_t i = 0; i < count; ++i) {
    if (i + ahead < count) __builtin_prefetch(word_of(i + ahead), 1);
    *word_of(i) |= uint64_t{1} << (values[i] & 63);
  }
}

void PairSet::Add(const simd::Groups& groups, const int64_t* values, simd::Bounds bounds, size_t count) {
  const int64_t* ids = groups.ids;
  // The lines of one order lie together. Where nothing does, it seldom looks.
  if (batches_until_look_-- == 0) {
    const size_t all =
        std::exchange(count, simd::DropRepeats(ids, values, count, groups_left_.get(), values_left_.get()));
    batches_until_look_ = 4 * count < 3 * all ? 0 : kBatchesBetweenLooks;
    ids = groups_left_.get();
    values = values_left_.get();
  }
  Cover(groups.bounds.max, bounds, count);
  Insert(ids, values, count);
  if (std::visit(std::ranges::size, pairs_) >= std::max(kFewestSortedEarly, 4 * sorted_)) RemoveRepeats();
}

bool PairSet::ExpectInBitmaps(int64_t max_group, simd::Bounds bounds, size_t count) {
  Cover(max_group, bounds, count);
  if (words_ == 0) added_ -= count;  // They are yet to come to Add.
  return words_ != 0;
}

void PairSet::Absorb(PairSet& other, std::span<const int64_t> groups, std::span<const int64_t> numbers) {
  if (other.added_ == 0) return;
  Cover(std::ranges::max(groups), numbers.empty() ? other.seen_ : simd::Bounds{0, std::ranges::max(numbers)},
        other.added_);
  if (words_ != 0 && other.words_ != 0 && numbers.empty()) {
    const size_t first = other.seen_.min / 64;
    const size_t count = other.seen_.max / 64 + 1 - first;
    for (size_t group = 0; group < other.groups_; ++group) {
      uint64_t* __restrict to = WordsOf(groups[group]) + first - first_word_;
      const uint64_t* __restrict from = other.WordsOf(group) + first - other.first_word_;
      for (size_t word = 0; word < count; ++word) to[word] |= from[word];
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
  if (words_ != 0 && groups > groups_) Cover(static_cast<int64_t>(groups) - 1, seen_, 0);
  bitmaps_.resize((groups_ = groups) * words_);
  const bool may_have_it = ignored && words_ != 0 && seen_.min <= *ignored && *ignored <= seen_.max;
  for (size_t group = 0; may_have_it && group < groups; ++group) {
    WordsOf(group)[*ignored / 64 - first_word_] &= ~(uint64_t{1} << *ignored % 64);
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
  return words_ != 0 ? sql::CountBits(WindowOf(group)) : starts_[group + 1] - starts_[group];
}

std::span<const uint32_t> PairSet::ValuesOf(size_t group) {
  const size_t count = CountOf(group);
  listed_.resize(std::max(listed_.size(), count + sql::kListedSlack));
  const auto list = [&, bits = value_bits_](const auto& pairs) {
    std::ranges::transform(std::span(pairs).subspan(starts_[group], count), listed_.data(),
                           [bits](uint64_t pair) { return LowBits(pair, bits); });
  };
  words_ != 0 ? void(sql::ListBits(WindowOf(group), first_in_words(), listed_.data())) : std::visit(list, pairs_);
  return {listed_.data(), count};
}

size_t PairSet::bytes() const {
  return std::span(bitmaps_).size_bytes() +
         std::visit([](const auto& pairs) { return std::span(pairs).size_bytes(); }, pairs_);
}

}  // namespace varve::exec::kernels
