#include "sql/split/integer_set.h"

#include <duckdb/common/exception.hpp>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <span>
#include <vector>

// The encoding is a tag and then a list's values, in as many bytes as the limit needs, and padding. A bitmap is sent as
// it is or, if that is smaller, as the gaps between its values, where the largest gap only skips.
namespace varve::sql {
namespace {

constexpr char kBitmapTag = 'b';
constexpr char kListTag = 'l';
constexpr char kByteGapsTag = '1';
constexpr char kWordGapsTag = '2';
constexpr size_t kListPadding = sizeof(uint32_t) - 1;
constexpr size_t kFirstCapacity = 8;
constexpr uint64_t kFirstSearch = 64;
// Searching a shorter list costs less than sending its repeats might.
constexpr uint32_t kAlwaysSearched = 1024;
constexpr uint64_t kMaxSearchGap = 1 << 18;
// Clearing this much of a bitmap costs less than hashing a value.
constexpr uint64_t kScratchWordsPerValue = 8;
// A bitmap that stays in the processor's cache is worth making just to send the gaps between sorted values.
constexpr uint64_t kMaxSortingWords = 1 << 15;
constexpr uint64_t kSortingWordsPerValue = 4;
constexpr uint64_t kFibonacciMultiplier = 0x9e3779b97f4a7c15;

size_t WordsOf(const IntegerSet::Space& space) { return space.limit / 64 + 1; }
size_t BitmapBytes(const IntegerSet::Space& space) { return WordsOf(space) * sizeof(uint64_t); }
size_t ValueBytes(const IntegerSet::Space& space) { return (std::bit_width(space.limit | 1U) + 7) / 8; }

[[noreturn]] void ThrowDamaged() { throw duckdb::SerializationException("a set of distinct values is damaged"); }

template <typename Gap>
size_t GapBytes(uint32_t values, const IntegerSet::Space& space) {
  return (size_t{values} + space.limit / std::numeric_limits<Gap>::max()) * sizeof(Gap);
}

// Most words have too few bits for a branch on their number to be predicted, so it always writes the first few.
#ifdef __x86_64__
[[gnu::target("popcnt")]]
#endif
size_t ListBits(std::span<const uint64_t> words, uint32_t first, uint32_t* out) {
  constexpr int kAlwaysListed = 3;
  size_t count = 0;
  for (uint64_t bits : words) {
    uint32_t* next = out + count;
    count += __builtin_popcountll(bits);
#pragma GCC unroll 3
    for (int i = 0; i < kAlwaysListed; ++i, bits &= bits - 1)
      *next++ = first + __builtin_ctzll(bits | uint64_t{1} << 63);
    for (; bits != 0; bits &= bits - 1) *next++ = first + __builtin_ctzll(bits);
    first += 64;
  }
  return count;
}

template <typename Gap>
void WriteGaps(const uint64_t* words, uint32_t values, const IntegerSet::Space& space, char* out) {
  constexpr Gap kSkip = std::numeric_limits<Gap>::max();
  constexpr size_t kWordsAtOnce = 64;
  std::memset(out, 0xff, GapBytes<Gap>(values, space));
  std::array<uint32_t, 64 * kWordsAtOnce> listed;  // NOLINT(*-member-init): written before it is read.
  uint32_t previous = 0;
  for (size_t word = 0, end = WordsOf(space); word < end; word += kWordsAtOnce) {
    const size_t count = ListBits({words + word, std::min(kWordsAtOnce, end - word)}, word * 64, listed.data());
    for (const uint32_t value : std::span(listed).first(count)) {
      const uint32_t gap = value - std::exchange(previous, value);
      out += gap / kSkip * sizeof(Gap);
      duckdb::Store(static_cast<Gap>(gap % kSkip), reinterpret_cast<duckdb::data_ptr_t>(out));
      out += sizeof(Gap);
    }
  }
}

template <typename Gap>
void ReadGaps(std::string_view bytes, uint32_t limit, uint64_t* words) {
  uint64_t value = 0;
  for (size_t at = 0; at + sizeof(Gap) <= bytes.size(); at += sizeof(Gap)) {
    const auto gap = duckdb::Load<Gap>(reinterpret_cast<duckdb::const_data_ptr_t>(bytes.data() + at));
    value += gap;
    const bool is_member = gap != std::numeric_limits<Gap>::max();
    if (value < limit) {
      words[value / 64] |= uint64_t{is_member} << (value % 64);
    } else if (is_member) {
      ThrowDamaged();
    }
  }
}

#ifdef __x86_64__
[[gnu::target("popcnt")]]
#endif
uint32_t CountBits(const uint64_t* words, size_t count) {
  uint32_t bits = 0;
  for (size_t word = 0; word < count; ++word) bits += __builtin_popcountll(words[word]);
  return bits;
}

}  // namespace

void IntegerSet::MakeBitmap(const Space& space) {
  bitmap_ = static_cast<uint64_t*>(std::memset(space.arena.AllocateAligned(BitmapBytes(space)), 0, BitmapBytes(space)));
  for (uint32_t i = 0; i < size_; ++i) SetBit(list_[i]);
}

void IntegerSet::MakeRoom(size_t more, const Space& space) {
  const auto grown = [&] { return std::max(kFirstCapacity, 2 * (size_ + more)); };
  if (grown() * sizeof(uint32_t) >= BitmapBytes(space)) return MakeBitmap(space);
  if (size_ >= std::max<uint64_t>(next_search_, kFirstSearch)) {
    const uint64_t before = size_;
    RemoveRepeats(space);
    const uint64_t later =
        size_ * 4 < before * 3 ? 0 : std::min(before * before / 4, std::max(kMaxSearchGap, 4 * before));
    next_search_ = static_cast<uint32_t>(later);
  }
  if (grown() <= capacity_) return;
  capacity_ = grown();
  auto* larger = reinterpret_cast<uint32_t*>(space.arena.AllocateAligned(capacity_ * sizeof(uint32_t)));
  std::copy_n(list_, size_, larger);
  list_ = larger;
}

void IntegerSet::RemoveRepeats(const Space& space) {
  if (size_ < 2) return;
  if (WordsOf(space) <= kScratchWordsPerValue * size_) {
    std::vector<uint64_t> seen(WordsOf(space));
    uint32_t kept = 0;
    for (uint32_t i = 0; i < size_; ++i) {
      const uint32_t value = list_[kept] = list_[i];
      kept += ~seen[value / 64] >> (value % 64) & 1;
      seen[value / 64] |= uint64_t{1} << (value % 64);
    }
    size_ = kept;
    return;
  }
  const int bits = std::bit_width(size_) + 1;
  std::vector<uint32_t> slots(size_t{1} << bits);  // Each holds a value plus one, or 0.
  uint32_t kept = 0;
  for (uint32_t i = 0; i < size_; ++i) {
    const uint32_t value = list_[i];
    size_t slot = value * kFibonacciMultiplier >> (64 - bits);
    while (std::min(slots[slot], slots[slot] ^ (value + 1)) != 0) slot = (slot + 1) & (slots.size() - 1);
    list_[kept] = value;
    kept += std::exchange(slots[slot], value + 1) == 0 ? 1 : 0;
  }
  size_ = kept;
}

void IntegerSet::InsertAll(const IntegerSet& other, const Space& space) {
  if (other.bitmap_ == nullptr) {
    for (uint32_t i = 0; i < other.size_; ++i) Insert(other.list_[i], space);
    return;
  }
  if (bitmap_ == nullptr) MakeBitmap(space);
  for (size_t word = 0; word < WordsOf(space); ++word) bitmap_[word] |= other.bitmap_[word];
}

uint64_t IntegerSet::Count(const Space& space) {
  if (bitmap_ != nullptr) {
    size_ = CountBits(bitmap_, WordsOf(space));
  } else {
    RemoveRepeats(space);
  }
  return size_;
}

std::pair<size_t, char> IntegerSet::SmallestEncoding(const Space& space) const {
  if (bitmap_ == nullptr) return {size_ * ValueBytes(space) + kListPadding, kListTag};
  return std::min({std::pair(BitmapBytes(space), kBitmapTag), std::pair(GapBytes<uint8_t>(size_, space), kByteGapsTag),
                   std::pair(GapBytes<uint16_t>(size_, space), kWordGapsTag)});
}

size_t IntegerSet::PrepareEncoding(const Space& space) {
  if (bitmap_ == nullptr && WordsOf(space) <= std::min(kMaxSortingWords, kSortingWordsPerValue * size_)) {
    MakeBitmap(space);
  }
  if (bitmap_ != nullptr || size_ <= kAlwaysSearched) Count(space);
  return 1 + SmallestEncoding(space).first;
}

void IntegerSet::Encode(const Space& space, char* out) const {
  const char tag = *out++ = SmallestEncoding(space).second;
  if (tag == kByteGapsTag) return WriteGaps<uint8_t>(bitmap_, size_, space, out);
  if (tag == kWordGapsTag) return WriteGaps<uint16_t>(bitmap_, size_, space, out);
  if (tag == kBitmapTag) return void(std::memcpy(out, bitmap_, BitmapBytes(space)));
  const size_t width = ValueBytes(space);
  std::memset(out + size_ * width, 0, kListPadding);
  for (uint32_t i = 0; i < size_; ++i) std::memcpy(out + i * width, &list_[i], sizeof(uint32_t));
}

void IntegerSet::InsertEncoded(std::string_view bytes, const Space& space) {
  if (bytes.starts_with(kByteGapsTag) || bytes.starts_with(kWordGapsTag)) {
    if (bitmap_ == nullptr) MakeBitmap(space);
    return (bytes[0] == kByteGapsTag ? ReadGaps<uint8_t> : ReadGaps<uint16_t>)(bytes.substr(1), space.limit, bitmap_);
  }
  if (bytes.size() == 1 + BitmapBytes(space) && bytes[0] == kBitmapTag) {
    if (bitmap_ == nullptr) MakeBitmap(space);
    const auto* words = reinterpret_cast<duckdb::const_data_ptr_t>(bytes.data() + 1);
    for (size_t word = 0; word < WordsOf(space); ++word) bitmap_[word] |= duckdb::Load<uint64_t>(words + 8 * word);
    return;
  }
  if (bytes.size() < 1 + kListPadding || bytes[0] != kListTag) ThrowDamaged();
  const size_t width = ValueBytes(space);
  const size_t count = (bytes.size() - 1 - kListPadding) / width;
  if (bitmap_ == nullptr && size_ + count > capacity_) MakeRoom(count, space);
  const auto for_each = [&, limit = space.limit](auto use) {
    const auto* values = reinterpret_cast<duckdb::const_data_ptr_t>(bytes.data() + 1);
    const uint32_t mask = UINT32_MAX >> (32 - 8 * width);
    for (size_t i = 0; i < count; ++i) {
      const uint32_t value = duckdb::Load<uint32_t>(values + i * width) & mask;
      if (value >= limit) ThrowDamaged();
      use(value);
    }
  };
  if (bitmap_ != nullptr)
    return for_each([words = bitmap_](uint32_t value) { words[value / 64] |= uint64_t{1} << (value % 64); });
  for_each([end = list_ + size_](uint32_t value) mutable { *end++ = value; });
  size_ += count;
}

}  // namespace varve::sql
