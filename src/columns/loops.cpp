#include "columns/loops.h"

#include <algorithm>

#include "base/packed_bits.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "columns/loops.cpp"
#include <hwy/foreach_target.h>
// After foreach_target.h, which includes this file once for each kind of CPU.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace varve::columns::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

template <typename T>
using Tag = hn::CappedTag<T, 64 / sizeof(T)>;

template <typename Code>
void MarkBetweenOf(const void* data, uint32_t count, uint64_t low, uint64_t high, uint64_t* bits) {
  const Tag<Code> tag;
  const auto* codes = static_cast<const Code*>(data);
  const auto lows = hn::Set(tag, static_cast<Code>(low));
  const auto ranges = hn::Set(tag, static_cast<Code>(high - low));
  for (uint32_t first = 0; first < count; first += 64) {
    uint64_t word = 0;
    for (uint32_t i = 0; i < std::min(64U, count - first); i += hn::Lanes(tag)) {
      word |= hn::BitsFromMask(tag, hn::Le(hn::Sub(hn::LoadU(tag, codes + first + i), lows), ranges)) << i;
    }
    bits[first / 64] = word;
  }
}

void MarkBetweenHere(const void* codes, size_t width, uint32_t count, uint64_t low, uint64_t high, uint64_t* bits) {
  if (width == 1) return MarkBetweenOf<uint8_t>(codes, count, low, high, bits);
  if (width == 2) return MarkBetweenOf<uint16_t>(codes, count, low, high, bits);
  if (width == 4) return MarkBetweenOf<uint32_t>(codes, count, low, high, bits);
  MarkBetweenOf<uint64_t>(codes, count, low, high, bits);
}

uint32_t CountSetBitsHere(const uint64_t* bits, size_t words) {
  uint32_t count = 0;
  for (size_t word = 0; word < words; ++word) count += __builtin_popcountll(bits[word]);
  return count;
}

uint32_t ListSetBitsHere(const uint64_t* bits, size_t words, uint32_t* positions) {
  const Tag<uint32_t> tag;
  uint32_t count = 0;
  for (uint32_t word = 0; word < words; ++word) {
    if (bits[word] == 0) continue;
    for (uint32_t i = 0; i < 64; i += hn::Lanes(tag)) {
      const uint64_t rest = bits[word] >> i;
      const auto mask = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&rest));
      hn::StoreU(hn::Compress(hn::Iota(tag, word * 64 + i), mask), tag, positions + count);
      count += hn::CountTrue(tag, mask);
    }
  }
  return count;
}

template <typename Code, typename Out>
void ExpandOf(const void* data, uint32_t count, uint64_t base, uint64_t step, Out* out) {
  if constexpr (sizeof(Code) <= sizeof(Out)) {
    const Tag<Out> tag;
    const auto* codes = static_cast<const Code*>(data);
    const auto bases = hn::Set(tag, static_cast<Out>(base));
    const auto steps = hn::Set(tag, static_cast<Out>(step));
    uint32_t i = 0;
    for (; i + hn::Lanes(tag) <= count; i += hn::Lanes(tag)) {
      hn::Vec<Tag<Out>> wide;
      if constexpr (sizeof(Code) == sizeof(Out)) {
        wide = hn::LoadU(tag, codes + i);
      } else {
        wide = hn::PromoteTo(tag, hn::LoadU(hn::Rebind<Code, Tag<Out>>(), codes + i));
      }
      hn::StoreU(hn::Add(step == 1 ? wide : hn::Mul(wide, steps), bases), tag, out + i);
    }
    for (; i < count; ++i) out[i] = base + codes[i] * step;
  }
}

template <typename Out>
void ExpandTo(const void* codes, size_t width, uint32_t count, uint64_t base, uint64_t step, void* out) {
  if (width == 1) return ExpandOf<uint8_t>(codes, count, base, step, static_cast<Out*>(out));
  if (width == 2) return ExpandOf<uint16_t>(codes, count, base, step, static_cast<Out*>(out));
  if (width == 4) return ExpandOf<uint32_t>(codes, count, base, step, static_cast<Out*>(out));
  ExpandOf<uint64_t>(codes, count, base, step, static_cast<Out*>(out));
}

void ExpandHere(const void* codes, size_t width, uint32_t count, uint64_t base, uint64_t step, void* out,
                size_t out_width) {
  if (out_width == 1) return ExpandTo<uint8_t>(codes, width, count, base, step, out);
  if (out_width == 2) return ExpandTo<uint16_t>(codes, width, count, base, step, out);
  if (out_width == 4) return ExpandTo<uint32_t>(codes, width, count, base, step, out);
  ExpandTo<uint64_t>(codes, width, count, base, step, out);
}

template <typename Value, typename Code>
void NarrowOf(const Value* values, uint32_t count, uint64_t base, Code* out) {
  if constexpr (sizeof(Code) <= sizeof(Value)) {
    const Tag<Value> tag;
    const hn::Rebind<Code, Tag<Value>> narrow;
    uint32_t i = 0;
    for (; i + hn::Lanes(tag) <= count; i += hn::Lanes(tag)) {
      const auto codes = hn::Sub(hn::LoadU(tag, values + i), hn::Set(tag, static_cast<Value>(base)));
      if constexpr (sizeof(Code) == sizeof(Value)) {
        hn::StoreU(codes, narrow, out + i);
      } else {
        hn::StoreU(hn::TruncateTo(narrow, codes), narrow, out + i);
      }
    }
    for (; i < count; ++i) out[i] = values[i] - base;
  }
}

void NarrowHere(const void* values, size_t width, uint32_t count, uint64_t base, void* out, size_t out_width) {
  WithUnsigned(width, [&]<typename Value>(Value) {
    WithUnsigned(out_width, [&]<typename Code>(Code) {
      NarrowOf(static_cast<const Value*>(values), count, base, static_cast<Code*>(out));
    });
  });
}

template <typename T>
void MarkRunEndsOf(const T* values, uint32_t count, uint64_t* bits) {
  const Tag<T> tag;
  uint32_t first = 0;
  for (; first + 64 < count; first += 64) {
    uint64_t word = 0;
    for (uint32_t i = 0; i < 64; i += hn::Lanes(tag)) {
      const T* at = values + first + i;
      word |= hn::BitsFromMask(tag, hn::Ne(hn::LoadU(tag, at), hn::LoadU(tag, at + 1))) << i;
    }
    bits[first / 64] = word;
  }
  for (uint32_t i = first; i < count; ++i)
    bits[i / 64] |= uint64_t{i + 1 == count || values[i] != values[i + 1]} << i % 64;
}

void MarkRunEndsHere(const void* values, size_t width, uint32_t count, uint64_t* bits) {
  WithUnsigned(width, [&]<typename T>(T) { MarkRunEndsOf(static_cast<const T*>(values), count, bits); });
}

template <typename T>
std::pair<uint64_t, uint64_t> ExtremesOf(const void* data, size_t count) {
  const Tag<T> tag;
  const auto* values = static_cast<const T*>(data);
  const auto first = hn::Set(tag, values[0]);
  auto min = first;
  auto max = first;
  for (size_t i = 0; i < count; i += hn::Lanes(tag)) {
    const auto some =
        i + hn::Lanes(tag) <= count ? hn::LoadU(tag, values + i) : hn::LoadNOr(first, tag, values + i, count - i);
    min = hn::Min(min, some);
    max = hn::Max(max, some);
  }
  return {hn::ReduceMin(tag, min), hn::ReduceMax(tag, max)};
}

std::pair<uint64_t, uint64_t> FindExtremesHere(const void* values, size_t width, bool is_signed, size_t count) {
  return WithUnsigned(width, [&]<typename T>(T) {
    return is_signed ? ExtremesOf<std::make_signed_t<T>>(values, count) : ExtremesOf<T>(values, count);
  });
}

}  // namespace
}  // namespace varve::columns::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::columns {

HWY_EXPORT(MarkBetweenHere);
HWY_EXPORT(CountSetBitsHere);
HWY_EXPORT(ListSetBitsHere);
HWY_EXPORT(ExpandHere);
HWY_EXPORT(NarrowHere);
HWY_EXPORT(MarkRunEndsHere);
HWY_EXPORT(FindExtremesHere);

void MarkRunEnds(const void* values, size_t width, uint32_t count, uint64_t* bits) {
  HWY_DYNAMIC_DISPATCH(MarkRunEndsHere)(values, width, count, bits);
}

void Narrow(const void* values, size_t width, uint32_t count, uint64_t base, void* out, size_t out_width) {
  HWY_DYNAMIC_DISPATCH(NarrowHere)(values, width, count, base, out, out_width);
}

std::pair<uint64_t, uint64_t> FindExtremes(const void* values, size_t width, bool is_signed, size_t count) {
  return HWY_DYNAMIC_DISPATCH(FindExtremesHere)(values, width, is_signed, count);
}

void MarkBetween(const void* codes, size_t width, uint32_t count, uint64_t low, uint64_t high, uint64_t* bits) {
  HWY_DYNAMIC_DISPATCH(MarkBetweenHere)(codes, width, count, low, high, bits);
}

uint32_t CountSetBits(const uint64_t* bits, size_t words) {
  return HWY_DYNAMIC_DISPATCH(CountSetBitsHere)(bits, words);
}

uint32_t ListSetBits(const uint64_t* bits, size_t words, uint32_t* positions) {
  return HWY_DYNAMIC_DISPATCH(ListSetBitsHere)(bits, words, positions);
}

void Expand(const void* codes, size_t width, uint32_t count, uint64_t base, uint64_t step, void* out,
            size_t out_width) {
  HWY_DYNAMIC_DISPATCH(ExpandHere)(codes, width, count, base, step, out, out_width);
}

}  // namespace varve::columns
#endif
