// Reading columns and tables at given places.

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>
#include <utility>

#include "exec/kernels/simd/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/simd/gathers.cpp"
#include <hwy/foreach_target.h>

#include "exec/kernels/simd/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {  // NOLINT(modernize-concat-nested-namespaces)
namespace {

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

template <typename T>
HWY_INLINE int64_t Plus(int64_t base, T code) {
  return static_cast<int64_t>(static_cast<uint64_t>(base) + code);
}

// out = base + table[keys]. Scalar loads are as fast as the gather instructions.
template <typename T>
HWY_INLINE void GatherEach(const T* table, int64_t base, const int64_t* HWY_RESTRICT keys, size_t count,
                           int64_t* HWY_RESTRICT out) {
  HWY_UNROLL(8)
  for (size_t i = 0; i < count; ++i) out[i] = Plus(base, table[keys[i]]);
}

// Whether the keys at two places come in runs, or count up.
HWY_INLINE bool LieTogether(const int64_t* keys, size_t count) {
  const auto lie_together = [&](size_t i) HWY_ATTR {
    const auto distances = hn::Sub(hn::LoadU(kWide, keys + i), hn::Set(kWide, keys[i]));
    return hn::AllTrue(kWide, hn::Eq(distances, hn::Zero(kWide))) ||
           hn::AllTrue(kWide, hn::Eq(distances, hn::Iota(kWide, 0)));
  };
  return count >= 4 * kLanes && lie_together(count / 4) && lie_together(count / 2);
}

// The same, where neighbouring keys that are consecutive or equal take one load.
template <typename T>
HWY_INLINE void GatherFrom(const T* table, int64_t base, const int64_t* HWY_RESTRICT keys, size_t count,
                           int64_t* HWY_RESTRICT out) {
  size_t i = 0;
  for (const size_t end = LieTogether(keys, count) ? count : 0; i + kLanes <= end; i += kLanes) {
    const auto distances = hn::Sub(hn::LoadU(kWide, keys + i), hn::Set(kWide, keys[i]));
    if (hn::AllTrue(kWide, hn::Eq(distances, hn::Iota(kWide, 0)))) {
      hn::StoreU(hn::Add(LoadWidened(kWide, table + keys[i]), hn::Set(kWide, base)), kWide, out + i);
    } else if (hn::AllTrue(kWide, hn::Eq(distances, hn::Zero(kWide)))) {
      hn::StoreU(hn::Set(kWide, Plus(base, table[keys[i]])), kWide, out + i);
    } else {
      GatherEach(table, base, keys + i, kLanes, out + i);
    }
  }
  GatherEach(table, base, keys + i, count - i, out + i);
}

// The same for rows that are seldom in the cache. Asking early lets more misses overlap than the processor would.
template <typename T>
HWY_INLINE void GatherFar(const T* table, int64_t base, const int64_t* HWY_RESTRICT rows, size_t count,
                          int64_t* HWY_RESTRICT out) {
  constexpr size_t kAhead = 128;
  const size_t ahead = std::min(kAhead, count);
  for (size_t i = 0; i < ahead; ++i) __builtin_prefetch(table + rows[i], 0, 2);
  HWY_UNROLL(4)
  for (size_t i = 0; i + ahead < count; ++i) {
    __builtin_prefetch(table + rows[i + ahead], 0, 2);
    out[i] = Plus(base, table[rows[i]]);
  }
  GatherEach(table, base, rows + count - ahead, ahead, out + count - ahead);
}

// For ascending rows of which a vector's worth mostly lies within one vector of codes.
template <typename T>
HWY_INLINE void GatherClose(const T* codes, int64_t base, const int64_t* HWY_RESTRICT rows, size_t count,
                            int64_t* HWY_RESTRICT out) {
  constexpr hn::ScalableTag<T> kCodes;
  const auto lowest_code = hn::Set(kWide, static_cast<int64_t>(std::numeric_limits<T>::max()));
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes) {
    PrefetchAhead(codes + rows[i]);
    if (std::cmp_greater_equal(rows[i + kLanes - 1] - rows[i], hn::Lanes(kCodes))) {
      GatherEach(codes, base, rows + i, kLanes, out + i);
      continue;
    }
    const auto distances = hn::BitCast(kCodes, hn::Sub(hn::LoadU(kWide, rows + i), hn::Set(kWide, rows[i])));
    const auto found = hn::TableLookupLanes(hn::LoadU(kCodes, codes + rows[i]), hn::IndicesFromVec(kCodes, distances));
    hn::StoreU(hn::Add(hn::And(hn::BitCast(kWide, found), lowest_code), hn::Set(kWide, base)), kWide, out + i);
  }
  GatherEach(codes, base, rows + i, count - i, out + i);
}

template <typename T>
HWY_INLINE void GatherAscending(const T* codes, int64_t base, const int64_t* rows, size_t count, int64_t* out) {
  constexpr size_t kLineRows = kLineBytes / sizeof(T);
  const size_t span = rows[count - 1] - rows[0] + 1;
  const T* first = codes + rows[0];
  if (span == count) {
    size_t i = 0;
    for (; i + kLineRows <= count; i += kLineRows) {
      PrefetchAhead(first + i);
      HWY_UNROLL(8)
      for (size_t at = i; at < i + kLineRows; at += kLanes) {
        hn::StoreU(hn::Add(LoadWidened(kWide, first + at), hn::Set(kWide, base)), kWide, out + at);
      }
    }
    for (; i < count; ++i) out[i] = Plus(base, first[i]);
  } else if (kLanes == 8 && 3 * span * sizeof(T) < 2 * count * sizeof(int64_t)) {
    GatherClose(codes, base, rows, count, out);
  } else if (span < 4 * count) {
    for (size_t row = 0; row < span; row += kLineRows) PrefetchAhead(first + row);
    GatherFrom(codes, base, rows, count, out);
  } else if (LieTogether(rows, count)) {
    // The stretches of a sorted row group are too short for the processor to foresee.
    for (size_t i = 0; i < count; i += kLineRows / 2) __builtin_prefetch(codes + rows[i], 0, 2);
    GatherFrom(codes, base, rows, count, out);
  } else {
    GatherFar(codes, base, rows, count, out);
  }
}

void Gather(Codes codes, int64_t base, uint64_t step, const int64_t* rows, size_t count, int64_t* out) {
  WithCodes(codes, [&](const auto* data) HWY_ATTR { GatherAscending(data, step == 1 ? base : 0, rows, count, out); });
  if (step != 1) simd::Scale(out, static_cast<int64_t>(step), base, count, out);
}

void GatherAnywhere(Codes codes, size_t size, int64_t base, uint64_t step, const int64_t* rows, size_t count,
                    int64_t* out) {
  constexpr size_t kCachedBytes = 512 << 10;
  WithCodes(codes, [&](const auto* data) HWY_ATTR {
    if (size * codes.width > kCachedBytes) return GatherFar(data, step == 1 ? base : 0, rows, count, out);
    GatherFrom(data, step == 1 ? base : 0, rows, count, out);
  });
  if (step != 1) simd::Scale(out, static_cast<int64_t>(step), base, count, out);
}

void GatherRuns(Codes codes, const uint32_t* run_ends, size_t run, int64_t base, uint64_t step, const int64_t* rows,
                size_t count, int64_t* out) {
  constexpr hn::ScalableTag<uint32_t> kEnds;
  WithCodes(codes, [&](const auto* data) HWY_ATTR {
    const auto value_of = [&](size_t at) HWY_ATTR {
      return hn::Set(kWide, static_cast<int64_t>(static_cast<uint64_t>(base) + data[at] * step));
    };
    const auto seek = [&](int64_t row) HWY_ATTR {
      while (true) {
        const auto later = hn::Gt(hn::LoadU(kEnds, run_ends + run), hn::Set(kEnds, static_cast<uint32_t>(row)));
        if (!hn::AllFalse(kEnds, later)) return static_cast<void>(run += hn::FindKnownFirstTrue(kEnds, later));
        run += hn::Lanes(kEnds);
      }
    };
    if (std::cmp_equal(rows[count - 1] - rows[0] + 1, count)) {
      seek(rows[0]);
      // Each run may write past its end, since most take no more than that.
      constexpr size_t kBlindRows = 32;
      for (size_t i = 0; i < count; ++run) {
        const size_t end = std::min<size_t>(run_ends[run] - rows[0], count);
        const auto value = value_of(run);
        do {
          HWY_UNROLL(4)
          for (size_t row = 0; row < kBlindRows; row += kLanes) hn::StoreU(value, kWide, out + i + row);
        } while ((i += kBlindRows) < end);
        i = end;
      }
      return;
    }
    // With about a row a run, as where most values are NULL, each row looks through the next runs by itself.
    seek(rows[0]);
    const size_t sampled = std::min<size_t>(count - 1, 2 * kLanes);
    if (run_ends[run] <= rows[sampled / 4] && run_ends[run + 1] <= rows[sampled / 2] &&
        run_ends[run + 2] <= rows[sampled]) {
      for (size_t i = 0; i < count; run += hn::Lanes(kEnds)) {
        const auto ends = hn::LoadU(kEnds, run_ends + run);
        for (; i < count; ++i) {
          const auto later = hn::Gt(ends, hn::Set(kEnds, static_cast<uint32_t>(rows[i])));
          if (hn::AllFalse(kEnds, later)) break;
          out[i] = Plus(base, data[run + hn::FindKnownFirstTrue(kEnds, later)] * step);
        }
      }
      return;
    }
    for (size_t i = 0; i < count;) {
      seek(rows[i]);
      const auto value = value_of(run);
      const int64_t end = run_ends[run];
      for (; i + kLanes < count && rows[i + kLanes] < end; i += kLanes) hn::StoreU(value, kWide, out + i);
      hn::StoreU(value, kWide, out + i);
      const auto inside = hn::Lt(hn::LoadU(kWide, rows + i), hn::Set(kWide, end));
      i += hn::CountTrue(kWide, hn::And(inside, hn::FirstN(kWide, count - i)));
    }
  });
}

HWY_INLINE hn::Vec<Wide> BitsOfAny(const int64_t* values, size_t count) {
  auto bits = hn::Zero(kWide);
  size_t i = 0;
  for (; i + kLanes <= count; i += kLanes) bits = hn::Or(bits, hn::LoadU(kWide, values + i));
  return hn::Or(bits, hn::LoadN(kWide, values + i, count - i));
}

bool GatherClearBits(const uint64_t* bits, const int64_t* rows, size_t count, int64_t* out) {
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
  return !hn::AllTrue(kWide, hn::Eq(BitsOfAny(out, count), hn::Zero(kWide)));
}

bool SpreadClearBits(const uint64_t* bits, size_t first, size_t count, int64_t* out) {
  uint64_t any = 0;
  for (size_t i = 0; i < count; i += kWordBits) {
    const uint64_t* at = bits + (first + i) / kWordBits;
    uint64_t clear = ~(at[0] >> first % kWordBits | at[1] << 1 << (kWordBits - 1 - first % kWordBits));
    if (count - i < kWordBits) clear &= (uint64_t{1} << (count - i)) - 1;
    any |= clear;
    HWY_UNROLL(8)
    for (size_t row = 0; row < kWordBits; row += kLanes) {
      const std::array<uint8_t, 8> byte = {static_cast<uint8_t>(clear >> row)};
      hn::StoreU(hn::IfThenElseZero(hn::LoadMaskBits(kWide, byte.data()), hn::Set(kWide, 1)), kWide, out + i + row);
    }
  }
  return any != 0;
}

void Take(const int64_t* values, const int64_t* positions, size_t count, int64_t* out) {
  size_t i = 0;
  // Where most are taken, a vector's worth lies within two.
  for (const bool most = count != 0 && std::cmp_less(2 * positions[count - 1], 3 * count); most && i + kLanes <= count;
       i += kLanes) {
    const int64_t first = positions[i];
    if (std::cmp_less(positions[i + kLanes - 1] - first, 2 * kLanes)) {
      const auto at = hn::IndicesFromVec(kWide, hn::Sub(hn::LoadU(kWide, positions + i), hn::Set(kWide, first)));
      hn::StoreU(hn::TwoTablesLookupLanes(kWide, hn::LoadU(kWide, values + first),
                                          hn::LoadU(kWide, values + first + kLanes), at),
                 kWide, out + i);
    } else {
      for (size_t lane = i; lane < i + kLanes; ++lane) out[lane] = values[positions[lane]];
    }
  }
  HWY_UNROLL(8)
  for (; i < count; ++i) out[i] = values[positions[i]];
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
    constexpr size_t kCachedEntries = 1 << 19;
    const bool is_far = size > kCachedEntries && !LieTogether(keys, count);
    is_far ? GatherFar(std::bit_cast<const int32_t*>(origin), 0, keys, count, out)
           : GatherFrom(std::bit_cast<const int32_t*>(origin), 0, keys, count, out);
  }
  return !hn::AllFalse(kWide, hn::IsNegative(BitsOfAny(out, count)));
}

void LookUpWide(const int64_t* table, size_t size, const int64_t* keys, size_t count, int64_t* out) {
  if (size <= 2 * kLanes) return Permute(table, 0, keys, count, out);
  GatherFrom(table, 0, keys, count, out);
}

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(Widen);
HWY_EXPORT(Gather);
HWY_EXPORT(GatherAnywhere);
HWY_EXPORT(GatherRuns);
HWY_EXPORT(GatherClearBits);
HWY_EXPORT(SpreadClearBits);
HWY_EXPORT(Take);
HWY_EXPORT(LookUpNarrow);
HWY_EXPORT(LookUpWide);

void Widen(Codes codes, bool is_signed, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Widen)(codes, is_signed, count, out);
}
void Gather(Codes codes, int64_t base, uint64_t step, const int64_t* rows, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Gather)(codes, base, step, rows, count, out);
}
void GatherAnywhere(Codes codes, size_t size, int64_t base, uint64_t step, const int64_t* rows, size_t count,
                    int64_t* out) {
  HWY_DYNAMIC_DISPATCH(GatherAnywhere)(codes, size, base, step, rows, count, out);
}
void GatherRuns(Codes codes, const uint32_t* run_ends, size_t run, int64_t base, uint64_t step, const int64_t* rows,
                size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(GatherRuns)(codes, run_ends, run, base, step, rows, count, out);
}
bool GatherClearBits(const uint64_t* bits, const int64_t* rows, size_t count, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(GatherClearBits)(bits, rows, count, out);
}
bool SpreadClearBits(const uint64_t* bits, size_t first, size_t count, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(SpreadClearBits)(bits, first, count, out);
}
void Take(const int64_t* values, const int64_t* positions, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(Take)(values, positions, count, out);
}
bool LookUp(const int32_t* table, size_t size, int64_t first, const int64_t* keys, size_t count, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(LookUpNarrow)(table, size, first, keys, count, out);
}
void LookUp(const int64_t* table, size_t size, const int64_t* keys, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(LookUpWide)(table, size, keys, count, out);
}

}  // namespace varve::exec::kernels::simd
#endif
