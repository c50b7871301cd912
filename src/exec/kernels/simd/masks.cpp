// Choosing rows by their codes, and listing them.

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "exec/kernels/simd/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/simd/masks.cpp"
#include <hwy/foreach_target.h>

#include "exec/kernels/simd/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {  // NOLINT(modernize-concat-nested-namespaces)
namespace {

constexpr bool kPermutesWords = HWY_TARGET <= HWY_AVX3 && HWY_ARCH_X86;
// A pair of vectors holds this many bits.
constexpr size_t kPairBits = 2 * kLanes * kWordBits;
constexpr size_t kMostPairs = 8;

// `test_vector` judges the `kRows` codes at a pointer. A word with `few` rows left is tested row by row.
template <size_t kRows, typename T, typename TestVector>
HWY_INLINE void KeepWords(const T* codes, const CodeTest test, uint64_t* mask, size_t begin, size_t end, int few,
                          const TestVector& test_vector) {
  for (size_t word = begin; word < end; ++word) {
    const T* first = codes + word * kWordBits;
    uint64_t passed = 0;
    // A last word may reach past the codes.
    if (std::popcount(mask[word]) <= few || (word + 1 == end && mask[word] >> (kWordBits - 1) == 0)) {
      for (uint64_t rest = mask[word]; rest != 0; rest &= rest - 1) {
        const int row = std::countr_zero(rest);
        const uint64_t offset = first[row] - test.low;
        uint64_t passes = offset <= test.high - test.low;
        if (test.flags != nullptr) {
          passes = test.flags[first[row]];
        } else if (test.bits != nullptr) {
          const uint64_t bit = passes != 0 ? offset + test.first_bit : 0;
          passes &= test.bits[bit / 32] >> (bit % 32);
        }
        passed |= passes << row;
      }
    } else {
      constexpr size_t kLineRows = kLineBytes / sizeof(T);
      HWY_UNROLL(8)
      for (size_t row = 0; row < kWordBits; row += kLineRows) PrefetchAhead(first + row);
      HWY_UNROLL(8)
      for (size_t row = 0; row < kWordBits; row += kRows) passed |= test_vector(first + row) << row;
    }
    mask[word] &= passed;
  }
}

template <typename T>
void KeepInRange(const T* codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  constexpr hn::ScalableTag<T> kTag;
  const auto low = hn::Set(kTag, static_cast<T>(test.low));
  const auto span = hn::Set(kTag, static_cast<T>(test.high - test.low));
  KeepWords<hn::MaxLanes(kTag)>(codes, test, mask, begin, end, 0, [&](const T* at) HWY_ATTR {
    return hn::BitsFromMask(kTag, hn::Le(hn::Sub(hn::LoadU(kTag, at), low), span));
  });
}

// Two plain loads a row beat the gather instructions.
template <typename T>
void KeepFlagged(const T* codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  constexpr size_t kRows = 8;
  const uint8_t* flags = test.flags;
  KeepWords<kRows>(codes, test, mask, begin, end, kWordBits / 4, [flags](const T* at) HWY_ATTR {
    uint64_t passed = 0;
    HWY_UNROLL(8)
    for (size_t row = kRows; row-- > 0;) passed = 2 * passed + flags[at[row]];
    return passed;
  });
}

void KeepBytesInBitmap(const uint8_t* codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  constexpr hn::ScalableTag<uint8_t> kTag;
  std::array<uint8_t, 32> table{};
  for (uint64_t code = test.low; code <= test.high; ++code) table[code / 8] |= test.Passes(code) ? 1 << code % 8 : 0;
  const auto lower = hn::LoadDup128(kTag, table.data());
  const auto upper = hn::LoadDup128(kTag, table.data() + 16);
  const auto bits = hn::BitCast(kTag, hn::Set(hn::ScalableTag<uint64_t>(), 0x8040201008040201));
  KeepWords<hn::MaxLanes(kTag)>(codes, test, mask, begin, end, 0, [&](const uint8_t* at) HWY_ATTR {
    const auto code = hn::LoadU(kTag, at);
    const auto place = hn::And(hn::ShiftRight<3>(code), hn::Set(kTag, 15));
    const auto byte = hn::IfThenElse(hn::TestBit(code, hn::Set(kTag, 128)), hn::TableLookupBytes(upper, place),
                                     hn::TableLookupBytes(lower, place));
    return hn::BitsFromMask(kTag, hn::TestBit(byte, hn::TableLookupBytes(bits, hn::And(code, hn::Set(kTag, 7)))));
  });
}

// For a bitmap that fits into `kPairs` pairs of vectors.
template <size_t kPairs>
void KeepInRegisters(const uint16_t* codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  constexpr hn::ScalableTag<uint16_t> kTag;
  constexpr size_t kWords = hn::MaxLanes(kTag);
  std::array<uint16_t, kPairs * 2 * kWords> table{};
  std::memcpy(table.data(), test.bits, (test.high - test.low + test.first_bit) / 8 + 1);
  const auto low = hn::Set(kTag, static_cast<uint16_t>(test.low));
  const auto span = hn::Set(kTag, static_cast<uint16_t>(test.high - test.low));
  const auto first_bit = hn::Set(kTag, static_cast<uint16_t>(test.first_bit));
  KeepWords<kWords>(codes, test, mask, begin, end, 0, [&](const uint16_t* at) HWY_ATTR {
    const auto offset = hn::Sub(hn::LoadU(kTag, at), low);
    const auto bit = hn::Add(offset, first_bit);
    const auto place = hn::IndicesFromVec(kTag, hn::And(hn::ShiftRight<4>(bit), hn::Set(kTag, 2 * kWords - 1)));
    const auto read = [&](size_t pair) HWY_ATTR {
      const uint16_t* from = &table[pair * 2 * kWords];
      return hn::TwoTablesLookupLanes(kTag, hn::LoadU(kTag, from), hn::LoadU(kTag, from + kWords), place);
    };
    auto word = read(0);
    HWY_UNROLL(8)
    for (size_t pair = 1; pair < kPairs; ++pair) {
      word = hn::IfThenElse(hn::Ge(bit, hn::Set(kTag, pair * kPairBits)), read(pair), word);
    }
    const auto is_set = hn::TestBit(hn::Shr(word, hn::And(bit, hn::Set(kTag, 15))), hn::Set(kTag, 1));
    return hn::BitsFromMask(kTag, hn::And(hn::Le(offset, span), is_set));
  });
}

size_t BitmapWords(const CodeTest& test) { return (test.high - test.low + test.first_bit) / 32 + 1; }
size_t BitmapPairs(const CodeTest& test) { return (test.high - test.low + test.first_bit) / kPairBits + 1; }

template <typename T>
void KeepInBitmap(const T* codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  constexpr hn::ScalableTag<uint32_t> kTag;
  const hn::RebindToSigned<decltype(kTag)> indexes;
  const auto low = hn::Set(kTag, static_cast<uint32_t>(test.low));
  const auto span = hn::Set(kTag, static_cast<uint32_t>(test.high - test.low));
  const auto first_bit = hn::Set(kTag, test.first_bit);
  const auto keep = [&](int few, const auto& read_words) HWY_ATTR {
    KeepWords<hn::MaxLanes(kTag)>(codes, test, mask, begin, end, few, [&](const T* at) HWY_ATTR {
      const auto offset = hn::Sub(LoadWidened(kTag, at), low);
      const auto bit = hn::Add(hn::Min(offset, span), first_bit);
      const auto shifted = hn::Shr(read_words(hn::ShiftRight<5>(bit)), hn::And(bit, hn::Set(kTag, 31)));
      return hn::BitsFromMask(kTag, hn::And(hn::Le(offset, span), hn::TestBit(shifted, hn::Set(kTag, 1))));
    });
  };
  if (BitmapWords(test) <= hn::Lanes(kTag)) {
    const auto table = hn::LoadN(kTag, test.bits, BitmapWords(test));
    keep(0, [&](auto word) HWY_ATTR { return hn::TableLookupLanes(table, hn::IndicesFromVec(kTag, word)); });
  } else {
    keep(kWordBits / 4,
         [&](auto word) HWY_ATTR { return hn::GatherIndex(kTag, test.bits, hn::BitCast(indexes, word)); });
  }
}

bool PrefersFlags(uint8_t width, const CodeTest& test) {
  if (width == 1 || BitmapWords(test) <= 2 * kLanes) return false;
  return !kPermutesWords || width != 2 || BitmapPairs(test) > kMostPairs;
}

void KeepPassing(Codes codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  WithCodes(codes, [&]<typename T>(const T* data) HWY_ATTR {
    if (test.is_range()) return KeepInRange(data, test, mask, begin, end);
    if constexpr (sizeof(T) == 1) {
      KeepBytesInBitmap(data, test, mask, begin, end);
    } else if (test.flags != nullptr) {
      KeepFlagged(data, test, mask, begin, end);
    } else if constexpr (sizeof(T) == sizeof(uint64_t)) {
      KeepWords<kWordBits>(data, test, mask, begin, end, kWordBits, [](const T*) { return uint64_t{0}; });
    } else {
      if constexpr (kPermutesWords && sizeof(T) == 2) {
        static constexpr std::array kByPairs = {KeepInRegisters<1>, KeepInRegisters<2>, KeepInRegisters<4>,
                                                KeepInRegisters<kMostPairs>};
        const size_t pairs = BitmapPairs(test);
        if (pairs <= kMostPairs) return kByPairs[std::bit_width(pairs - 1)](data, test, mask, begin, end);
      }
      KeepInBitmap(data, test, mask, begin, end);
    }
  });
}

template <typename T>
void KeepRealsOf(const T* reals, const RealRange& range, uint64_t* mask, size_t words) {
  const auto has_nan = hn::FirstN(kReals, range.has_nan ? kLanes : 0);
  for (size_t word = 0; word < words; ++word) {
    if (mask[word] == 0) continue;
    const T* first = reals + word * kWordBits;
    for (size_t row = 0; row < kWordBits; row += kLineBytes / sizeof(T)) PrefetchAhead(first + row);
    // A last word may reach past the values.
    const size_t rows = word + 1 < words ? kWordBits : std::bit_width(mask[word]);
    uint64_t passed = 0;
    for (size_t row = 0; row < rows; row += kLanes) {
      const auto x = LoadWidened(kReals, first + row);
      const auto inside = hn::And(hn::Ge(x, hn::Set(kReals, range.low)), hn::Le(x, hn::Set(kReals, range.high)));
      passed |= hn::BitsFromMask(kReals, hn::Or(inside, hn::And(has_nan, hn::IsNaN(x)))) << row;
    }
    mask[word] &= passed;
  }
}

void KeepReals(Codes reals, const RealRange& range, uint64_t* mask, size_t words) {
  if (reals.width == sizeof(float)) return KeepRealsOf(static_cast<const float*>(reals.data), range, mask, words);
  KeepRealsOf(static_cast<const double*>(reals.data), range, mask, words);
}

void SpreadBits(const uint64_t* bits, size_t words, uint8_t* flags) {
  constexpr hn::ScalableTag<uint8_t> kTag;
  for (size_t i = 0; i < words * kWordBits; i += hn::Lanes(kTag)) {
    const auto set = hn::LoadMaskBits(kTag, reinterpret_cast<const uint8_t*>(bits) + i / 8);
    hn::StoreU(hn::IfThenElseZero(set, hn::Set(kTag, 1)), kTag, flags + i);
  }
}

size_t CountBits(const uint64_t* mask, size_t words) {
  size_t count = 0;
  for (size_t word = 0; word < words; ++word) count += std::popcount(mask[word]);
  return count;
}

// Writing `kBlind` without looking spares a mispredicted branch for most words.
template <int kBlind>
HWY_INLINE void ListWord(uint64_t bits, int64_t first, int set, int64_t* to) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
  constexpr hn::ScalableTag<uint8_t> kBytes;
  alignas(64) std::array<uint8_t, kWordBits + kBlind> places;
  const auto chosen = hn::LoadMaskBits(kBytes, reinterpret_cast<const uint8_t*>(&bits));
  hn::Store(hn::Compress(hn::Iota(kBytes, 0), chosen), kBytes, places.data());
  int done = 0;
  do {
    HWY_UNROLL(4)
    for (int i = 0; i < kBlind; i += kLanes, done += kLanes) {
      hn::StoreU(hn::Add(LoadWidened(kWide, &places[done]), hn::Set(kWide, first)), kWide, to + done);
    }
  } while (done < set);
#else
  if (kLanes == 8 && set > 16) {
    for (size_t i = 0; i < kWordBits; i += kLanes, bits >>= kLanes) {
      const std::array<uint8_t, 8> byte = {static_cast<uint8_t>(bits)};
      to += hn::CompressBitsStore(hn::Iota(kWide, first + i), byte.data(), kWide, to);
    }
    return;
  }
  do {
    HWY_UNROLL(16)
    for (int i = 0; i < kBlind; ++i, bits &= bits - 1) *to++ = first + std::countr_zero(bits);
  } while (bits != 0);
#endif
}

template <int kBlind>
size_t ListWords(const uint64_t* mask, size_t& next_word, size_t words, int64_t* out, size_t capacity) {
  size_t count = 0;
  size_t word = next_word;
  for (; word < words && count + kWordBits <= capacity; ++word) {
    if (word % kLanes == 0 && word + kLanes <= words &&
        hn::AllTrue(kWide, hn::Eq(hn::LoadU(kWide, reinterpret_cast<const int64_t*>(mask) + word), hn::Zero(kWide)))) {
      word += kLanes - 1;
      continue;
    }
    const uint64_t bits = mask[word];
    const auto first = static_cast<int64_t>(word * kWordBits);
    const int set = std::popcount(bits);
    if (kBlind < int{kWordBits} && bits == ~uint64_t{0}) {
      HWY_UNROLL(8)
      for (size_t i = 0; i < kWordBits; i += kLanes) hn::StoreU(hn::Iota(kWide, first + i), kWide, out + count + i);
    } else {
      ListWord<kBlind>(bits, first, set, out + count);
    }
    count += set;
  }
  next_word = word;
  return count;
}

// For a mask most of whose words are 0.
size_t ListSparseWords(const uint64_t* mask, size_t& next_word, size_t words, int64_t* out, size_t capacity) {
  size_t count = 0;
  for (size_t block = next_word; block < words; block += kWordBits) {
    uint64_t used = 0;
    for (size_t at = 0; at < kWordBits && block + at < words; at += kLanes) {
      const auto some = hn::LoadN(kWide, reinterpret_cast<const int64_t*>(mask) + block + at, words - block - at);
      used |= hn::BitsFromMask(kWide, hn::Ne(some, hn::Zero(kWide))) << at;
    }
    for (; used != 0; used &= used - 1) {
      next_word = block + std::countr_zero(used);
      if (count + kWordBits > capacity) return count;
      uint64_t bits = mask[next_word];
      int64_t* to = out + count;
      count += std::popcount(bits);
      do {
        HWY_UNROLL(3)
        for (int i = 0; i < 3; ++i, bits &= bits - 1)
          *to++ = static_cast<int64_t>(next_word * kWordBits) + std::countr_zero(bits);
      } while (bits != 0);
    }
  }
  next_word = words;
  return count;
}

size_t ListBits(const uint64_t* mask, size_t& word, size_t words, int64_t* out, size_t capacity) {
  constexpr size_t kSampled = 16;
  const auto is_used = [](uint64_t bits) { return bits != 0; };
  word = std::find_if(mask + word, mask + words, is_used) - mask;
  const size_t per_word = CountBits(mask + word, std::min(kSampled, words - word)) / kSampled;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL
  // No predictor could tell which words are full.
  if (per_word > kWordBits / 2 && per_word < kWordBits) return ListWords<kWordBits>(mask, word, words, out, capacity);
#endif
  const auto list = per_word == 0  ? ListSparseWords
                    : per_word < 2 ? ListWords<4>
                    : per_word < 5 ? ListWords<8>
                                   : ListWords<16>;
  return list(mask, word, words, out, capacity);
}

size_t ListFlags(const int64_t* flags, int64_t wanted, size_t count, int64_t* out) {
  size_t listed = 0;
  for (size_t i = 0; i < count; i += kLanes) {
    const auto is_wanted = hn::Eq(hn::LoadU(kWide, flags + i), hn::Set(kWide, wanted));
    const auto chosen = hn::And(is_wanted, hn::FirstN(kWide, count - i));
    // CompressStore would be one instruction, but AMD's Zen 4 takes ten times as long for that.
    hn::StoreU(hn::Compress(hn::Iota(kWide, i), chosen), kWide, out + listed);
    listed += hn::CountTrue(kWide, chosen);
  }
  return listed;
}

size_t DropRepeats(const int64_t* groups, const int64_t* values, size_t count, int64_t* kept_groups,
                   int64_t* kept_values) {
  kept_groups[0] = groups[0];
  kept_values[0] = values[0];
  size_t kept = 1;
  for (size_t i = 1; i < count; i += kLanes) {
    const auto group = hn::LoadU(kWide, groups + i);
    const auto value = hn::LoadU(kWide, values + i);
    const auto differs =
        hn::Or(hn::Ne(group, hn::LoadU(kWide, groups + i - 1)), hn::Ne(value, hn::LoadU(kWide, values + i - 1)));
    const auto chosen = hn::And(differs, hn::FirstN(kWide, count - i));
    hn::StoreU(hn::Compress(group, chosen), kWide, kept_groups + kept);
    hn::StoreU(hn::Compress(value, chosen), kWide, kept_values + kept);
    kept += hn::CountTrue(kWide, chosen);
  }
  return kept;
}

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(KeepPassing);
HWY_EXPORT(KeepReals);
HWY_EXPORT(PrefersFlags);
HWY_EXPORT(SpreadBits);
HWY_EXPORT(CountBits);
HWY_EXPORT(ListBits);
HWY_EXPORT(ListFlags);
HWY_EXPORT(DropRepeats);

void KeepPassing(Codes codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  HWY_DYNAMIC_DISPATCH(KeepPassing)(codes, test, mask, begin, end);
}
void KeepReals(Codes reals, const RealRange& range, uint64_t* mask, size_t words) {
  HWY_DYNAMIC_DISPATCH(KeepReals)(reals, range, mask, words);
}
bool PrefersFlags(uint8_t width, const CodeTest& test) { return HWY_DYNAMIC_DISPATCH(PrefersFlags)(width, test); }
void SpreadBits(const uint64_t* bits, size_t words, uint8_t* flags) {
  HWY_DYNAMIC_DISPATCH(SpreadBits)(bits, words, flags);
}
size_t CountBits(const uint64_t* mask, size_t words) { return HWY_DYNAMIC_DISPATCH(CountBits)(mask, words); }
size_t ListBits(const uint64_t* mask, size_t& word, size_t words, int64_t* out, size_t capacity) {
  return HWY_DYNAMIC_DISPATCH(ListBits)(mask, word, words, out, capacity);
}
size_t ListFlags(const int64_t* flags, int64_t wanted, size_t count, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(ListFlags)(flags, wanted, count, out);
}
size_t DropRepeats(const int64_t* groups, const int64_t* values, size_t count, int64_t* kept_groups,
                   int64_t* kept_values) {
  return HWY_DYNAMIC_DISPATCH(DropRepeats)(groups, values, count, kept_groups, kept_values);
}

}  // namespace varve::exec::kernels::simd
#endif
