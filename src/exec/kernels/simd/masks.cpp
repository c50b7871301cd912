// Choosing rows by their codes, and listing them.

#include <array>
#include <bit>

#include "exec/kernels/simd/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/simd/masks.cpp"
#include <hwy/foreach_target.h>

#include "exec/kernels/simd/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {  // NOLINT(modernize-concat-nested-namespaces)
namespace {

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

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(KeepPassing);
HWY_EXPORT(CountBits);
HWY_EXPORT(ListBits);
HWY_EXPORT(ListFlags);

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

}  // namespace varve::exec::kernels::simd
#endif
