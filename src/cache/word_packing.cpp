#include "cache/word_packing.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/packed_bits.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "cache/word_packing.cpp"
#include <hwy/foreach_target.h>
// After foreach_target.h, which includes this file once for each kind of CPU.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace varve::cache::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Words lie in rows of this size, and each is packed with those below it, so that no bit changes its lane.
constexpr size_t kRowBytes = 64;

// It is followed by the low bits and, unless those are all, by a flag for each word and the flagged ones' high bits.
template <typename T>
struct [[gnu::packed]] Recipe {
  T least = 0;
  uint8_t bits = 0;  // Steps are taken modulo 2^bits.
  uint8_t low_bits = 0;
  uint8_t has_steps = 0;
};

template <typename T>
class Words {
 public:
  static void Pack(std::string_view words, std::string& out) {
    const size_t count = words.size() / sizeof(T);
    const size_t rows = RowsFor(count);
    Array values;
    Array steps;
    std::memcpy(values.data(), words.data(), words.size());
    std::fill(values.data() + count, values.data() + rows * kRowWords, values[count - 1]);
    const Recipe<T> recipe = Choose(values.data(), steps.data(), rows);
    T* stored = recipe.has_steps != 0 ? steps.data() : values.data();
    out.append(reinterpret_cast<const char*>(&recipe), sizeof recipe);
    PackRows(stored, rows, recipe.low_bits, out);
    if (recipe.low_bits == recipe.bits) return;

    const Tag tag;
    Array highs;
    Flags flags{};
    size_t flagged = 0;
    for (size_t i = 0; i < rows * kRowWords; i += hn::Lanes(tag)) {
      const auto high = hn::ShiftRightSame(hn::LoadU(tag, stored + i), recipe.low_bits);
      const auto has_high = hn::Ne(high, hn::Zero(tag));
      flags[i / 64] |= hn::BitsFromMask(tag, has_high) << i % 64;
      flagged += hn::CompressStore(high, has_high, tag, highs.data() + flagged);
    }
    std::fill_n(highs.data() + flagged, kRowWords, 0);
    out.append(reinterpret_cast<const char*>(flags.data()), rows * kRowWords / 8);
    PackRows(highs.data(), RowsFor(flagged), recipe.bits - recipe.low_bits, out);
  }

  static bool Unpack(std::string_view packed, std::span<char> words) {
    Recipe<T> recipe;
    if (packed.copy(reinterpret_cast<char*>(&recipe), sizeof recipe) != sizeof recipe) return false;
    if (recipe.low_bits > recipe.bits || recipe.bits > kBits) return false;
    packed.remove_prefix(sizeof recipe);
    const size_t rows = RowsFor(words.size() / sizeof(T));
    const int high_bits = recipe.bits - recipe.low_bits;
    const size_t flags_at = PackedSize(rows, recipe.low_bits);
    const size_t highs_at = flags_at + (high_bits == 0 ? 0 : rows * kRowWords / 8);
    if (packed.size() < highs_at || (high_bits == 0 && packed.size() != highs_at)) return false;

    Array spare;
    T* out = words.size() % kRowBytes == 0 ? reinterpret_cast<T*>(words.data()) : spare.data();
    UnpackRows(&*packed.begin(), rows, recipe.low_bits, recipe.has_steps != 0 ? 0 : recipe.least, out);
    if (high_bits != 0) {
      Flags flags{};
      packed.copy(reinterpret_cast<char*>(flags.data()), highs_at - flags_at, flags_at);
      size_t flagged = 0;
      for (const uint64_t word : flags) flagged += hwy::PopCount(word);
      if (packed.size() != highs_at + PackedSize(RowsFor(flagged), high_bits)) return false;
      Array highs;
      UnpackRows(packed.data() + highs_at, RowsFor(flagged), high_bits, 0, highs.data());
      AddHighs(highs.data(), flags, recipe.low_bits, rows, out);
    }
    if (recipe.has_steps != 0) AddUpSteps(recipe, rows, out);
    if (out == spare.data()) std::memcpy(words.data(), out, words.size());
    return true;
  }

 private:
  static constexpr int kBits = 8 * sizeof(T);
  static constexpr size_t kRowWords = kRowBytes / sizeof(T);
  using Tag = hn::CappedTag<T, kRowWords>;
  struct alignas(kRowBytes) Array : std::array<T, (kMostWordsBytes + kRowBytes) / sizeof(T)> {};
  using Flags = std::array<uint64_t, kMostWordsBytes / sizeof(T) / 64>;

  static size_t RowsFor(size_t count) { return (count + kRowWords - 1) / kRowWords; }
  static size_t PackedSize(size_t rows, int bits) { return (rows * bits + kBits - 1) / kBits * kRowBytes; }
  static T Ones(int bits) { return bits == 0 ? 0 : static_cast<T>(~uint64_t{0} >> (64 - bits)); }

  // Takes the least from `values`, and fills `steps`.
  static Recipe<T> Choose(T* values, T* steps, size_t rows) {
    const Tag tag;
    const size_t count = rows * kRowWords;
    auto mins = hn::LoadU(tag, values);
    auto maxes = mins;
    for (size_t i = 0; i < count; i += hn::Lanes(tag)) {
      mins = hn::Min(mins, hn::LoadU(tag, values + i));
      maxes = hn::Max(maxes, hn::LoadU(tag, values + i));
    }
    Recipe<T> best{.least = hn::ReduceMin(tag, mins)};
    best.low_bits = best.bits = std::bit_width(static_cast<T>(hn::ReduceMax(tag, maxes) - best.least));
    steps[0] = best.least;
    std::copy_n(values, count - 1, steps + 1);
    for (size_t i = 0; i < count; i += hn::Lanes(tag)) {
      const auto value = hn::LoadU(tag, values + i);
      hn::StoreU(hn::And(hn::Sub(value, hn::LoadU(tag, steps + i)), hn::Set(tag, Ones(best.bits))), tag, steps + i);
      hn::StoreU(hn::Sub(value, hn::Set(tag, T{best.least})), tag, values + i);
    }

    // Each further pass of the reader must save an eighth.
    const auto with_pass = [](size_t cost, bool has_it) { return has_it ? cost + cost / 7 : cost; };
    size_t least_cost = PackedSize(rows, best.bits);
    for (const bool has_steps : {false, true}) {
      for (int low_bits = best.bits - 1; low_bits >= 0; --low_bits) {
        const size_t flagged = CountAbove(has_steps ? steps : values, count, Ones(low_bits));
        if (flagged * 3 > count * 2) break;
        const size_t bytes =
            PackedSize(rows, low_bits) + count / 8 + PackedSize(RowsFor(flagged), best.bits - low_bits);
        if (const size_t cost = with_pass(with_pass(bytes, true), has_steps); cost < least_cost) {
          least_cost = cost;
          best.low_bits = low_bits;
          best.has_steps = has_steps;
        }
      }
    }
    return best;
  }

  static size_t CountAbove(const T* values, size_t count, T bound) {
    const Tag tag;
    size_t above = 0;
    for (size_t i = 0; i < count; i += hn::Lanes(tag)) {
      above += hn::CountTrue(tag, hn::Gt(hn::LoadU(tag, values + i), hn::Set(tag, bound)));
    }
    return above;
  }

  static void PackRows(const T* values, size_t rows, int bits, std::string& out) {
    const Tag tag;
    Array packed;
    for (size_t lane = 0; lane < kRowWords && bits != 0; lane += hn::Lanes(tag)) {
      T* next = packed.data() + lane;
      auto pending = hn::Zero(tag);
      int used = 0;
      for (size_t row = 0; row < rows; ++row) {
        const auto value = hn::And(hn::LoadU(tag, values + row * kRowWords + lane), hn::Set(tag, Ones(bits)));
        pending = hn::Or(pending, hn::ShiftLeftSame(value, used));
        used += bits;
        if (used < kBits) continue;
        hn::StoreU(pending, tag, next);
        next += kRowWords;
        used -= kBits;
        pending = used == 0 ? hn::Zero(tag) : hn::ShiftRightSame(value, bits - used);
      }
      hn::StoreU(pending, tag, next);
    }
    out.append(reinterpret_cast<const char*>(packed.data()), PackedSize(rows, bits));
  }

  static void UnpackRows(const char* packed, size_t rows, int bits, T addend, T* out) {
    const Tag tag;
    const hn::Repartition<uint8_t, Tag> bytes;
    const auto addends = hn::Set(tag, addend);
    const auto ones = hn::Set(tag, Ones(bits));
    for (size_t lane = 0; lane < kRowWords; lane += hn::Lanes(tag)) {
      const uint8_t* in = reinterpret_cast<const uint8_t*>(packed) + lane * sizeof(T);
      for (size_t row = 0, bit = 0; row < rows; ++row, bit += bits) {
        auto value = hn::Zero(tag);
        if (bits != 0) {
          // If both are the same row, what the second adds is masked off.
          const auto first = hn::BitCast(tag, hn::LoadU(bytes, in + bit / kBits * kRowBytes));
          const auto second = hn::BitCast(tag, hn::LoadU(bytes, in + (bit + bits - 1) / kBits * kRowBytes));
          const int shift = bit % kBits;
          value = hn::Or(hn::ShiftRightSame(first, shift), hn::ShiftLeftSame(second, (kBits - shift) % kBits));
        }
        hn::StoreU(hn::Add(hn::And(value, ones), addends), tag, out + row * kRowWords + lane);
      }
    }
  }

  static void AddHighs(const T* highs, const Flags& flags, int low_bits, size_t rows, T* out) {
    const Tag tag;
    for (size_t i = 0; i < rows * kRowWords; i += hn::Lanes(tag)) {
      const uint64_t own_flags = flags[i / 64] >> i % 64;
      const auto has_high = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&own_flags));
      const auto high = hn::ShiftLeftSame(hn::Expand(hn::LoadU(tag, highs), has_high), low_bits);
      hn::StoreU(hn::Add(hn::LoadU(tag, out + i), high), tag, out + i);
      highs += hn::CountTrue(tag, has_high);
    }
  }

  template <size_t kReach = 1>
  static HWY_INLINE hn::Vec<Tag> RunningSums(hn::Vec<Tag> sums) {
    if constexpr (kReach < hn::MaxLanes(Tag())) {
      if (kReach < hn::Lanes(Tag()))
        return RunningSums<2 * kReach>(hn::Add(sums, hn::SlideUpLanes(Tag(), sums, kReach)));
    }
    return sums;
  }

  static void AddUpSteps(Recipe<T> recipe, size_t rows, T* out) {
    const Tag tag;
    const auto last = hn::IndicesFromVec(tag, hn::Set(tag, static_cast<T>(hn::Lanes(tag) - 1)));
    const auto ones = hn::Set(tag, Ones(recipe.bits));
    auto before = hn::Zero(tag);
    for (size_t i = 0; i < rows * kRowWords; i += hn::Lanes(tag)) {
      const auto sums = RunningSums(hn::LoadU(tag, out + i));
      hn::StoreU(hn::Add(hn::And(hn::Add(sums, before), ones), hn::Set(tag, T{recipe.least})), tag, out + i);
      before = hn::Add(before, hn::TableLookupLanes(sums, last));
    }
  }
};

void PackWordsHere(std::string_view words, size_t word_bytes, std::string& out) {
  WithUnsigned(word_bytes, [&]<typename T>(T) { Words<T>::Pack(words, out); });
}

bool UnpackWordsHere(std::string_view packed, size_t word_bytes, std::span<char> words) {
  return WithUnsigned(word_bytes, [&]<typename T>(T) { return Words<T>::Unpack(packed, words); });
}

}  // namespace
}  // namespace varve::cache::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::cache {

HWY_EXPORT(PackWordsHere);
HWY_EXPORT(UnpackWordsHere);

void PackWords(std::string_view words, size_t word_bytes, std::string& out) {
  HWY_DYNAMIC_DISPATCH(PackWordsHere)(words, word_bytes, out);
}

bool UnpackWords(std::string_view packed, size_t word_bytes, std::span<char> words) {
  return HWY_DYNAMIC_DISPATCH(UnpackWordsHere)(packed, word_bytes, words);
}

}  // namespace varve::cache
#endif
