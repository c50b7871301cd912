#include "exec/kernels/simd.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

// Only vectors of a fixed size, and only the x86 levels that differ for these loops.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL | HWY_AVX3_SPR | HWY_AVX10_2 | HWY_ALL_SVE | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/simd.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {  // NOLINT(modernize-concat-nested-namespaces)
namespace {

namespace hn = hwy::HWY_NAMESPACE;

using Wide = hn::ScalableTag<int64_t>;
constexpr Wide kWide;
constexpr hn::Rebind<double, Wide> kReals;
constexpr size_t kLanes = hn::MaxLanes(kWide);
constexpr size_t kWordBits = 64;
constexpr size_t kLineBytes = 64;

// The processor's own prefetching stops at the end of a page.
HWY_INLINE void PrefetchAhead(const void* address) {
  constexpr size_t kPageBytes = 4096;
  __builtin_prefetch(static_cast<const char*>(address) + kPageBytes, 0, 2);
}

template <typename Use>
HWY_INLINE void WithCodes(Codes codes, const Use& use) {
  if (codes.width == 1) return use(static_cast<const uint8_t*>(codes.data));
  if (codes.width == 2) return use(static_cast<const uint16_t*>(codes.data));
  if (codes.width == 4) return use(static_cast<const uint32_t*>(codes.data));
  use(static_cast<const uint64_t*>(codes.data));
}

template <typename Tag, typename T>
HWY_INLINE auto LoadWidened(Tag tag, const T* from) {
  if constexpr (sizeof(T) == sizeof(hn::TFromD<Tag>)) {
    return hn::BitCast(tag, hn::LoadU(hn::Rebind<T, Tag>(), from));
  } else {
    return hn::PromoteTo(tag, hn::LoadU(hn::Rebind<T, Tag>(), from));
  }
}

// `test_vector` judges the `lanes` codes at a pointer. A word with few rows left is tested row by row.
template <typename T, typename TestVector>
HWY_INLINE void KeepWords(const T* codes, const CodeTest test, uint64_t* mask, size_t begin, size_t end, size_t lanes,
                          int few, const TestVector& test_vector) {
  for (size_t word = begin; word < end; ++word) {
    const T* first = codes + word * kWordBits;
    uint64_t passed = 0;
    // A last word may reach past the readable codes.
    if (std::popcount(mask[word]) <= few || (sizeof(T) > 1 && word + 1 == end && mask[word] >> (kWordBits - 1) == 0)) {
      for (uint64_t rest = mask[word]; rest != 0; rest &= rest - 1) {
        const int row = std::countr_zero(rest);
        const uint64_t offset = first[row] - test.low;
        uint64_t passes = offset <= test.high - test.low;
        if (test.bits != nullptr) {
          const uint64_t bit = passes != 0 ? offset + test.first_bit : 0;
          passes &= test.bits[bit / 32] >> (bit % 32);
        }
        passed |= passes << row;
      }
    } else {
      constexpr size_t kLineRows = kLineBytes / sizeof(T);
      for (size_t row = 0; row < kWordBits; row += kLineRows) PrefetchAhead(first + row);
      HWY_UNROLL(4)
      for (size_t row = 0; row < kWordBits; row += lanes) passed |= test_vector(first + row) << row;
    }
    mask[word] &= passed;
  }
}

template <typename T>
void KeepInRange(const T* codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  const hn::ScalableTag<T> tag;
  const auto low = hn::Set(tag, static_cast<T>(test.low));
  const auto span = hn::Set(tag, static_cast<T>(test.high - test.low));
  KeepWords(codes, test, mask, begin, end, hn::Lanes(tag), 0,
            [&](const T* at) { return hn::BitsFromMask(tag, hn::Le(hn::Sub(hn::LoadU(tag, at), low), span)); });
}

template <typename T>
void KeepInBitmap(const T* codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  const hn::ScalableTag<uint32_t> tag;
  const hn::RebindToSigned<decltype(tag)> indexes;
  const auto low = hn::Set(tag, static_cast<uint32_t>(test.low));
  const auto span = hn::Set(tag, static_cast<uint32_t>(test.high - test.low));
  const auto first_bit = hn::Set(tag, test.first_bit);
  const auto keep = [&](int few, const auto& read_words) HWY_ATTR {
    KeepWords(codes, test, mask, begin, end, hn::Lanes(tag), few, [&](const T* at) HWY_ATTR {
      const auto offset = hn::Sub(LoadWidened(tag, at), low);
      const auto bit = hn::Add(hn::Min(offset, span), first_bit);
      const auto shifted = hn::Shr(read_words(hn::ShiftRight<5>(bit)), hn::And(bit, hn::Set(tag, 31)));
      return hn::BitsFromMask(tag, hn::And(hn::Le(offset, span), hn::TestBit(shifted, hn::Set(tag, 1))));
    });
  };
  const size_t words = (test.high - test.low + test.first_bit) / 32 + 1;
  if (words <= hn::Lanes(tag)) {
    const auto table = hn::LoadN(tag, test.bits, words);
    keep(0, [&](auto word) HWY_ATTR { return hn::TableLookupLanes(table, hn::IndicesFromVec(tag, word)); });
  } else {
    keep(kWordBits / 4,
         [&](auto word) HWY_ATTR { return hn::GatherIndex(tag, test.bits, hn::BitCast(indexes, word)); });
  }
}

void KeepPassing(Codes codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  WithCodes(codes, [&]<typename T>(const T* data) HWY_ATTR {
    if (test.bits == nullptr) {
      KeepInRange(data, test, mask, begin, end);
    } else if constexpr (sizeof(T) == sizeof(uint64_t)) {
      KeepWords(data, test, mask, begin, end, kWordBits, kWordBits, [](const T*) { return uint64_t{0}; });
    } else {
      KeepInBitmap(data, test, mask, begin, end);
    }
  });
}

size_t CountBits(const uint64_t* mask, size_t words) {
  size_t count = 0;
  for (size_t word = 0; word < words; ++word) count += std::popcount(mask[word]);
  return count;
}

size_t ListBits(const uint64_t* mask, size_t& next_word, size_t words, int64_t* out, size_t capacity) {
  // Writing this many without looking spares a mispredicted branch for most words of a sparse mask.
  constexpr int kBlind = 4;
  size_t count = 0;
  size_t word = next_word;
  for (; word < words && count + kWordBits <= capacity; ++word) {
    if (word % kLanes == 0 && word + kLanes <= words &&
        hn::AllTrue(kWide, hn::Eq(hn::LoadU(kWide, reinterpret_cast<const int64_t*>(mask) + word), hn::Zero(kWide)))) {
      word += kLanes - 1;
      continue;
    }
    uint64_t bits = mask[word];
    const auto first = static_cast<int64_t>(word * kWordBits);
    const int set = std::popcount(bits);
    int64_t* to = out + count;
    count += set;
    if (set <= 4 * kBlind) {
      do {
        HWY_UNROLL(4)
        for (int i = 0; i < kBlind; ++i, bits &= bits - 1) *to++ = first + std::countr_zero(bits);
      } while (bits != 0);
    } else if (bits == ~uint64_t{0}) {
      for (size_t i = 0; i < kWordBits; i += kLanes) hn::StoreU(hn::Iota(kWide, first + i), kWide, to + i);
    } else if constexpr (kLanes == 8) {
      for (size_t i = 0; i < kWordBits; i += kLanes, bits >>= kLanes) {
        const std::array<uint8_t, 8> byte = {static_cast<uint8_t>(bits)};
        to += hn::CompressBitsStore(hn::Iota(kWide, first + i), byte.data(), kWide, to);
      }
    } else {
      for (; bits != 0; bits &= bits - 1) *to++ = first + std::countr_zero(bits);
    }
  }
  next_word = word;
  return count;
}

size_t ListFlags(const int64_t* flags, int64_t wanted, size_t count, int64_t* out) {
  size_t listed = 0;
  for (size_t i = 0; i < count; i += kLanes) {
    const auto chosen = hn::Eq(hn::LoadU(kWide, flags + i), hn::Set(kWide, wanted));
    listed += hn::CompressStore(hn::Iota(kWide, i), hn::And(chosen, hn::FirstN(kWide, count - i)), kWide, out + listed);
  }
  return listed;
}

void Scale(const int64_t* values, int64_t factor, int64_t offset, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    const auto product = hn::Mul(hn::LoadU(kWide, values + i), hn::Set(kWide, factor));
    hn::StoreU(hn::Add(product, hn::Set(kWide, offset)), kWide, out + i);
  }
}

void Widen(Codes codes, bool is_signed, size_t count, int64_t* out) {
  const auto widen = [&](const auto* from) HWY_ATTR {
    size_t i = 0;
    for (; i + kLanes <= count; i += kLanes) hn::StoreU(LoadWidened(kWide, from + i), kWide, out + i);
    for (; i < count; ++i) out[i] = static_cast<int64_t>(from[i]);  // NOLINT(bugprone-signed-char-misuse): a number.
  };
  WithCodes(codes, [&]<typename T>(const T* data) HWY_ATTR {
    is_signed ? widen(reinterpret_cast<const std::make_signed_t<T>*>(data)) : widen(data);
  });
}

// out = base + table[keys]. Neighbouring keys are often consecutive or equal, and then take one load. Otherwise scalar
// loads are as fast as the gather instructions.
template <typename T>
HWY_INLINE void GatherFrom(const T* table, int64_t base, const int64_t* HWY_RESTRICT keys, size_t count,
                           int64_t* HWY_RESTRICT out) {
  const auto read = [&](size_t i) { return static_cast<int64_t>(static_cast<uint64_t>(base) + table[keys[i]]); };
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes) {
    const auto distances = hn::Sub(hn::LoadU(kWide, keys + i), hn::Set(kWide, keys[i]));
    if (hn::AllTrue(kWide, hn::Eq(distances, hn::Iota(kWide, 0)))) {
      hn::StoreU(hn::Add(LoadWidened(kWide, table + keys[i]), hn::Set(kWide, base)), kWide, out + i);
    } else if (hn::AllTrue(kWide, hn::Eq(distances, hn::Zero(kWide)))) {
      hn::StoreU(hn::Set(kWide, read(i)), kWide, out + i);
    } else {
      HWY_UNROLL(8)
      for (size_t lane = 0; lane < kLanes; ++lane) out[i + lane] = read(i + lane);
    }
  }
  for (; i < count; ++i) out[i] = read(i);
}

// Asking for scattered rows all at once lets their cache misses overlap.
template <typename T>
HWY_INLINE void PrefetchRows(const T* codes, const int64_t* rows, size_t count) {
  constexpr size_t kStride = 8;
  if (const int64_t span = rows[count - 1] - rows[0]; span < static_cast<int64_t>(4 * count)) {
    for (int64_t row = 0; row <= span; row += kLineBytes / sizeof(T)) PrefetchAhead(codes + rows[0] + row);
    return;
  }
  for (size_t i = 0; i + kStride <= count; i += kStride) {
    __builtin_prefetch(codes + rows[i], 0, 2);
    if (rows[i + kStride - 1] - rows[i] < static_cast<int64_t>(2 * kStride)) continue;
    HWY_UNROLL(8)
    for (size_t next = 1; next < kStride; ++next) __builtin_prefetch(codes + rows[i + next], 0, 2);
  }
}

void Gather(Codes codes, int64_t base, uint64_t step, const int64_t* rows, size_t count, int64_t* out) {
  WithCodes(codes, [&](const auto* data) HWY_ATTR {
    PrefetchRows(data, rows, count);
    GatherFrom(data, step == 1 ? base : 0, rows, count, out);
  });
  if (step != 1) Scale(out, static_cast<int64_t>(step), base, count, out);
}

void GatherRuns(Codes codes, const uint32_t* run_ends, size_t run, int64_t base, uint64_t step, const int64_t* rows,
                size_t count, int64_t* out) {
  WithCodes(codes, [&](const auto* data) HWY_ATTR {
    for (size_t i = 0; i < count;) {
      while (run_ends[run] <= rows[i]) ++run;
      const auto value = hn::Set(kWide, static_cast<int64_t>(static_cast<uint64_t>(base) + data[run] * step));
      const int64_t end = run_ends[run];
      for (; i + kLanes < count && rows[i + kLanes] < end; i += kLanes) hn::StoreU(value, kWide, out + i);
      hn::StoreU(value, kWide, out + i);
      const auto inside = hn::Lt(hn::LoadU(kWide, rows + i), hn::Set(kWide, end));
      i += hn::CountTrue(kWide, hn::And(inside, hn::FirstN(kWide, count - i)));
    }
  });
}

void GatherClearBits(const uint64_t* bits, const int64_t* rows, size_t count, int64_t* out) {
  const hn::RebindToUnsigned<Wide> naturals;
  const auto read = [&](uint64_t row) { return static_cast<int64_t>(~bits[row / kWordBits] >> (row % kWordBits) & 1); };
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes) {
    // Neighbouring rows often share the 64 bits from the first one's byte on.
    const uint64_t byte = static_cast<uint64_t>(rows[i]) / 8;
    const auto shifts = hn::Sub(hn::BitCast(naturals, hn::LoadU(kWide, rows + i)), hn::Set(naturals, byte * 8));
    if (hn::AllTrue(naturals, hn::Lt(shifts, hn::Set(naturals, kWordBits)))) {
      uint64_t word = 0;
      std::memcpy(&word, reinterpret_cast<const char*>(bits) + byte, sizeof(word));
      const auto flags = hn::AndNot(hn::Shr(hn::Set(naturals, word), shifts), hn::Set(naturals, 1));
      hn::StoreU(hn::BitCast(kWide, flags), kWide, out + i);
    } else {
      HWY_UNROLL(8)
      for (size_t lane = 0; lane < kLanes; ++lane) out[i + lane] = read(rows[i + lane]);
    }
  }
  for (; i < count; ++i) out[i] = read(rows[i]);
}

// For a table of up to two vectors.
template <typename T>
HWY_INLINE void Permute(const T* table, int64_t first, const int64_t* keys, size_t count, int64_t* out) {
  const auto low = LoadWidened(kWide, table);
  const auto high = LoadWidened(kWide, table + kLanes);
  for (size_t i = 0; i < count; i += kLanes) {
    const auto at = hn::And(hn::Sub(hn::LoadU(kWide, keys + i), hn::Set(kWide, first)), hn::Set(kWide, 2 * kLanes - 1));
    hn::StoreU(hn::TwoTablesLookupLanes(kWide, low, high, hn::IndicesFromVec(kWide, at)), kWide, out + i);
  }
}

bool LookUpNarrow(const int32_t* table, size_t size, int64_t first, const int64_t* keys, size_t count, int64_t* out) {
  if (size <= 2 * kLanes) {
    Permute(table, first, keys, count, out);
  } else {
    // Wraps around to where key 0 would be.
    const uintptr_t origin = std::bit_cast<uintptr_t>(table) - static_cast<uintptr_t>(first) * sizeof(int32_t);
    GatherFrom(std::bit_cast<const int32_t*>(origin), 0, keys, count, out);
  }
  auto signs = hn::Zero(kWide);
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes) signs = hn::Or(signs, hn::LoadU(kWide, out + i));
  signs = hn::Or(signs, hn::LoadN(kWide, out + i, count - i));
  return !hn::AllFalse(kWide, hn::IsNegative(signs));
}

void LookUpWide(const int64_t* table, size_t size, const int64_t* keys, size_t count, int64_t* out) {
  if (size <= 2 * kLanes) return Permute(table, 0, keys, count, out);
  GatherFrom(table, 0, keys, count, out);
}

void Apply(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  const auto loop = [&](const auto& combine) HWY_ATTR {
    for (size_t i = 0; i < count; i += kLanes) {
      hn::StoreU(combine(hn::LoadU(kWide, left + i), hn::LoadU(kWide, right + i)), kWide, out + i);
    }
  };
  const auto flag = [](auto mask) HWY_ATTR { return hn::IfThenElseZero(mask, hn::Set(kWide, 1)); };
  switch (operation) {
    case Operation::kAdd:
      return loop([](auto a, auto b) HWY_ATTR { return hn::Add(a, b); });
    case Operation::kSubtract:
      return loop([](auto a, auto b) HWY_ATTR { return hn::Sub(a, b); });
    case Operation::kMultiply:
      return loop([](auto a, auto b) HWY_ATTR { return hn::Mul(a, b); });
    case Operation::kDivide:
      std::unreachable();
    case Operation::kAnd:
      return loop([](auto a, auto b) HWY_ATTR { return hn::And(a, b); });
    case Operation::kOr:
      return loop([](auto a, auto b) HWY_ATTR { return hn::Or(a, b); });
    case Operation::kAndNot:
      return loop([](auto a, auto b) HWY_ATTR { return hn::And(a, hn::Sub(b, hn::Set(kWide, 1))); });
    case Operation::kEqual:
      return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Eq(a, b)); });
    case Operation::kUnequal:
      return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Ne(a, b)); });
    case Operation::kLess:
      return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Lt(a, b)); });
    case Operation::kAtMost:
      return loop([&](auto a, auto b) HWY_ATTR { return flag(hn::Le(a, b)); });
  }
}

// A quotient of two doubles is correctly rounded, so below 2^52 it never reaches the next integer.
void Divide(const int64_t* values, int64_t origin, int64_t divisor, int64_t first, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    const auto difference = hn::ConvertTo(kReals, hn::Sub(hn::LoadU(kWide, values + i), hn::Set(kWide, origin)));
    const auto quotient = hn::ConvertTo(kWide, hn::Div(difference, hn::Set(kReals, static_cast<double>(divisor))));
    hn::StoreU(hn::Add(quotient, hn::Set(kWide, first)), kWide, out + i);
  }
}

bool Offsets(const int64_t* values, int64_t first, uint64_t size, int64_t otherwise, size_t count, int64_t* out) {
  const hn::RebindToUnsigned<Wide> naturals;
  auto any_outside = hn::MaskFalse(kWide);
  for (size_t i = 0; i < count; i += kLanes) {
    const auto offset = hn::Sub(hn::LoadU(kWide, values + i), hn::Set(kWide, first));
    const auto outside = hn::RebindMask(kWide, hn::Ge(hn::BitCast(naturals, offset), hn::Set(naturals, size)));
    hn::StoreU(hn::IfThenElse(outside, hn::Set(kWide, otherwise), offset), kWide, out + i);
    any_outside = hn::Or(any_outside, hn::And(outside, hn::FirstN(kWide, count - i)));
  }
  return !hn::AllFalse(kWide, any_outside);
}

void Choose(const int64_t* flags, const int64_t* yes, const int64_t* no, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    const auto chosen = hn::Ne(hn::LoadU(kWide, flags + i), hn::Zero(kWide));
    hn::StoreU(hn::IfThenElse(chosen, hn::LoadU(kWide, yes + i), hn::LoadU(kWide, no + i)), kWide, out + i);
  }
}

Bounds FindBounds(const int64_t* values, size_t count) {
  const auto first = hn::Set(kWide, values[0]);
  auto min = first;
  auto max = first;
  for (size_t i = 0; i < count; i += kLanes) {
    const auto some = hn::IfThenElse(hn::FirstN(kWide, count - i), hn::LoadU(kWide, values + i), first);
    min = hn::Min(min, some);
    max = hn::Max(max, some);
  }
  return {hn::ReduceMin(kWide, min), hn::ReduceMax(kWide, max)};
}

void ApplyToReals(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  const auto loop = [&](const auto& combine) HWY_ATTR {
    for (size_t i = 0; i < count; i += kLanes) {
      const auto result =
          combine(hn::BitCast(kReals, hn::LoadU(kWide, left + i)), hn::BitCast(kReals, hn::LoadU(kWide, right + i)));
      hn::StoreU(hn::BitCast(kWide, result), kWide, out + i);
    }
  };
  if (operation == Operation::kAdd) return loop([](auto a, auto b) HWY_ATTR { return hn::Add(a, b); });
  if (operation == Operation::kSubtract) return loop([](auto a, auto b) HWY_ATTR { return hn::Sub(a, b); });
  if (operation == Operation::kMultiply) return loop([](auto a, auto b) HWY_ATTR { return hn::Mul(a, b); });
  loop([](auto a, auto b) HWY_ATTR { return hn::Div(a, b); });
}

void ToReals(const int64_t* values, double divisor, size_t count, int64_t* out) {
  for (size_t i = 0; i < count; i += kLanes) {
    const auto real = hn::ConvertTo(kReals, hn::LoadU(kWide, values + i));
    hn::StoreU(hn::BitCast(kWide, divisor == 1 ? real : hn::Div(real, hn::Set(kReals, divisor))), kWide, out + i);
  }
}

void OrderReals(const int64_t* values, bool joins_zeros, size_t count, int64_t* out) {
  const auto zero = hn::Set(kReals, joins_zeros ? 0.0 : -0.0);
  const auto nan = hn::Set(kWide, std::bit_cast<int64_t>(std::numeric_limits<double>::quiet_NaN()));
  for (size_t i = 0; i < count; i += kLanes) {
    const auto real = hn::Add(hn::BitCast(kReals, hn::LoadU(kWide, values + i)), zero);
    const auto bits = hn::BitCast(kWide, real);
    const auto order = hn::Xor(bits, hn::And(hn::BroadcastSignBit(bits), hn::Set(kWide, INT64_MAX)));
    hn::StoreU(hn::IfThenElse(hn::RebindMask(kWide, hn::IsNaN(real)), nan, order), kWide, out + i);
  }
}

// Searches all the strings' bytes as one text, for places where the needle's first and last bytes fit.
void FindInStrings(const char* bytes, const uint32_t* offsets, size_t count, std::string_view needle, int64_t* out) {
  const hn::ScalableTag<uint8_t> tag;
  const auto* text = reinterpret_cast<const uint8_t*>(bytes);
  const auto first = hn::Set(tag, static_cast<uint8_t>(needle.front()));
  const auto last = hn::Set(tag, static_cast<uint8_t>(needle.back()));
  std::fill_n(out, count, 0);
  size_t string = 0;
  for (size_t at = offsets[0]; at + needle.size() <= offsets[count]; at += hn::Lanes(tag)) {
    const auto fits =
        hn::And(hn::Eq(hn::LoadU(tag, text + at), first), hn::Eq(hn::LoadU(tag, text + at + needle.size() - 1), last));
    for (uint64_t places = hn::BitsFromMask(tag, fits); places != 0; places &= places - 1) {
      const size_t place = at + std::countr_zero(places);
      if (place + needle.size() > offsets[count]) return;
      if (std::string_view(bytes + place, needle.size()) != needle) continue;
      while (offsets[string + 1] <= place) ++string;
      if (place + needle.size() <= offsets[string + 1]) out[string] = 1;
    }
  }
}

struct IntegerSum {
  static constexpr int64_t kIdentity = 0;
  static HWY_INLINE auto Combine(auto a, auto b) { return hn::Add(a, b); }
  static HWY_INLINE int64_t Total(auto lanes) { return hn::ReduceSum(kWide, lanes); }
  static HWY_INLINE int64_t CombineOne(int64_t a, int64_t b) { return a + b; }
};

struct RealSum {
  static constexpr int64_t kIdentity = IdentityOf(Reduction::kRealSum);
  static HWY_INLINE auto Combine(auto a, auto b) {
    return hn::BitCast(kWide, hn::Add(hn::BitCast(kReals, a), hn::BitCast(kReals, b)));
  }
  static HWY_INLINE int64_t Total(auto lanes) {
    return std::bit_cast<int64_t>(hn::ReduceSum(kReals, hn::BitCast(kReals, lanes)));
  }
  static HWY_INLINE int64_t CombineOne(int64_t a, int64_t b) {
    return std::bit_cast<int64_t>(std::bit_cast<double>(a) + std::bit_cast<double>(b));
  }
};

struct Least {
  static constexpr int64_t kIdentity = IdentityOf(Reduction::kMin);
  static HWY_INLINE auto Combine(auto a, auto b) { return hn::Min(a, b); }
  static HWY_INLINE int64_t Total(auto lanes) { return hn::ReduceMin(kWide, lanes); }
  static HWY_INLINE int64_t CombineOne(int64_t a, int64_t b) { return a < b ? a : b; }
};

struct Greatest {
  static constexpr int64_t kIdentity = IdentityOf(Reduction::kMax);
  static HWY_INLINE auto Combine(auto a, auto b) { return hn::Max(a, b); }
  static HWY_INLINE int64_t Total(auto lanes) { return hn::ReduceMax(kWide, lanes); }
  static HWY_INLINE int64_t CombineOne(int64_t a, int64_t b) { return a < b ? b : a; }
};

// With so few groups, updating memory would wait for the last row's update. Each group gets a register instead.
template <typename How, size_t kGroups>
void ReduceInRegisters(const Groups& groups, const int64_t* column, size_t count, int64_t* cells, size_t stride) {
  const auto identity = hn::Set(kWide, How::kIdentity);
  const int64_t first = groups.bounds.min;
  const int64_t* ids = groups.ids;
  hn::Vec<Wide> results[kGroups];
  HWY_UNROLL(8)
  for (auto& result : results) result = identity;
  for (size_t i = 0; i < count; i += kLanes) {
    auto values = column != nullptr ? hn::LoadU(kWide, column + i) : hn::Set(kWide, 1);
    if (i + kLanes > count) values = hn::IfThenElse(hn::FirstN(kWide, count - i), values, identity);
    if constexpr (kGroups == 1) {
      results[0] = How::Combine(results[0], values);
    } else {
      const auto of = hn::Sub(hn::LoadU(kWide, ids + i), hn::Set(kWide, first));
      HWY_UNROLL(8)
      for (size_t group = 0; group < kGroups; ++group) {
        results[group] =
            hn::IfThenElse(hn::Eq(of, hn::Set(kWide, group)), How::Combine(results[group], values), results[group]);
      }
    }
  }
  HWY_UNROLL(8)
  for (size_t group = 0; group < kGroups; ++group) {
    const int64_t id = first + static_cast<int64_t>(group);
    if (id <= groups.bounds.max) cells[id * stride] = How::CombineOne(cells[id * stride], How::Total(results[group]));
  }
}

// Says whether the groups were few enough.
template <typename How>
bool ReduceFew(const Groups& groups, const int64_t* column, size_t count, int64_t* cells, size_t stride) {
  const size_t span = groups.bounds.max - groups.bounds.min + 1;
  if (span > kLanes) return false;
  const auto reduce = span == 1   ? ReduceInRegisters<How, 1>
                      : span <= 4 ? ReduceInRegisters<How, 4>
                                  : ReduceInRegisters<How, 8>;
  reduce(groups, column, count, cells, stride);
  return true;
}

template <typename How>
void Reduce(const Groups& groups, const int64_t* values, size_t count, int64_t* HWY_RESTRICT cells) {
  if (ReduceFew<How>(groups, values, count, cells, 1)) return;
  const int64_t* ids = groups.ids;
  for (size_t i = 0; i < count; ++i) cells[ids[i]] = How::CombineOne(cells[ids[i]], values[i]);
}

void ReduceToGroups(Reduction reduction, const Groups& groups, const int64_t* values, size_t count, int64_t* cells) {
  if (reduction == Reduction::kRealSum) return Reduce<RealSum>(groups, values, count, cells);
  (reduction == Reduction::kMin ? Reduce<Least> : Reduce<Greatest>)(groups, values, count, cells);
}

template <size_t kColumns, bool kFirstIsOnes>
void AddInMemory(const int64_t* groups, const int64_t* const* columns, size_t count, int64_t* HWY_RESTRICT cells,
                 size_t stride) {
  std::array<const int64_t*, kColumns> from;
  std::copy_n(columns, kColumns, from.begin());
  for (size_t i = 0; i < count; ++i) {
    int64_t* to = cells + groups[i] * stride;
    HWY_UNROLL(4)
    for (size_t column = 0; column < kColumns; ++column)
      to[column] += kFirstIsOnes && column == 0 ? 1 : from[column][i];
  }
}

void AddToGroups(const Groups& groups, const int64_t* const* columns, size_t column_count, size_t count, int64_t* cells,
                 size_t stride) {
  size_t done = 0;
  while (done < column_count && ReduceFew<IntegerSum>(groups, columns[done], count, cells + done, stride)) ++done;
  if (done != 0) return;
  static constexpr std::array kWithOnes = {AddInMemory<1, true>, AddInMemory<2, true>, AddInMemory<3, true>,
                                           AddInMemory<kMaxSummed, true>};
  static constexpr std::array kWithout = {AddInMemory<1, false>, AddInMemory<2, false>, AddInMemory<3, false>,
                                          AddInMemory<kMaxSummed, false>};
  (columns[0] == nullptr ? kWithOnes : kWithout)[column_count - 1](groups.ids, columns, count, cells, stride);
}

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(KeepPassing);
HWY_EXPORT(CountBits);
HWY_EXPORT(ListBits);
HWY_EXPORT(ListFlags);
HWY_EXPORT(Widen);
HWY_EXPORT(Gather);
HWY_EXPORT(GatherRuns);
HWY_EXPORT(GatherClearBits);
HWY_EXPORT(LookUpNarrow);
HWY_EXPORT(LookUpWide);
HWY_EXPORT(Apply);
HWY_EXPORT(Scale);
HWY_EXPORT(Divide);
HWY_EXPORT(Offsets);
HWY_EXPORT(Choose);
HWY_EXPORT(FindBounds);
HWY_EXPORT(ApplyToReals);
HWY_EXPORT(ToReals);
HWY_EXPORT(OrderReals);
HWY_EXPORT(FindInStrings);
HWY_EXPORT(AddToGroups);
HWY_EXPORT(ReduceToGroups);

void KeepPassing(Codes codes, const CodeTest& test, uint64_t* mask, size_t begin, size_t end) {
  HWY_DYNAMIC_DISPATCH(KeepPassing)(codes, test, mask, begin, end);
}
size_t CountBits(const uint64_t* mask, size_t words) { return HWY_DYNAMIC_DISPATCH(CountBits)(mask, words); }
size_t ListBits(const uint64_t* mask, size_t& word, size_t words, int64_t* out, size_t capacity) {
  return HWY_DYNAMIC_DISPATCH(ListBits)(mask, word, words, out, capacity);
}
size_t ListFlags(const int64_t* flags, int64_t wanted, size_t count, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(ListFlags)(flags, wanted, count, out);
}
void Widen(Codes codes, bool is_signed, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Widen)(codes, is_signed, count, out);
}
void Gather(Codes codes, int64_t base, uint64_t step, const int64_t* rows, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Gather)(codes, base, step, rows, count, out);
}
void GatherRuns(Codes codes, const uint32_t* run_ends, size_t run, int64_t base, uint64_t step, const int64_t* rows,
                size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(GatherRuns)(codes, run_ends, run, base, step, rows, count, out);
}
void GatherClearBits(const uint64_t* bits, const int64_t* rows, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(GatherClearBits)(bits, rows, count, out);
}
bool LookUp(const int32_t* table, size_t size, int64_t first, const int64_t* keys, size_t count, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(LookUpNarrow)(table, size, first, keys, count, out);
}
void LookUp(const int64_t* table, size_t size, const int64_t* keys, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(LookUpWide)(table, size, keys, count, out);
}
void Apply(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Apply)(operation, left, right, count, out);
}
void Scale(const int64_t* values, int64_t factor, int64_t offset, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Scale)(values, factor, offset, count, out);
}
void Divide(const int64_t* values, int64_t origin, int64_t divisor, int64_t first, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Divide)(values, origin, divisor, first, count, out);
}
bool Offsets(const int64_t* values, int64_t first, uint64_t size, int64_t otherwise, size_t count, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(Offsets)(values, first, size, otherwise, count, out);
}
void Choose(const int64_t* flags, const int64_t* yes, const int64_t* no, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Choose)(flags, yes, no, count, out);
}
Bounds FindBounds(const int64_t* values, size_t count) { return HWY_DYNAMIC_DISPATCH(FindBounds)(values, count); }
void ApplyToReals(Operation operation, const int64_t* left, const int64_t* right, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ApplyToReals)(operation, left, right, count, out);
}
void ToReals(const int64_t* values, double divisor, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(ToReals)(values, divisor, count, out);
}
void OrderReals(const int64_t* values, bool joins_zeros, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(OrderReals)(values, joins_zeros, count, out);
}
void FindInStrings(const char* bytes, const uint32_t* offsets, size_t count, std::string_view needle, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(FindInStrings)(bytes, offsets, count, needle, out);
}
void AddToGroups(const Groups& groups, const int64_t* const* columns, size_t column_count, size_t count, int64_t* cells,
                 size_t stride) {
  HWY_DYNAMIC_DISPATCH(AddToGroups)(groups, columns, column_count, count, cells, stride);
}
void ReduceToGroups(Reduction reduction, const Groups& groups, const int64_t* values, size_t count, int64_t* cells) {
  HWY_DYNAMIC_DISPATCH(ReduceToGroups)(reduction, groups, values, count, cells);
}

}  // namespace varve::exec::kernels::simd
#endif
