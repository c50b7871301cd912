// The top bits of a value's hash choose one bit of a byte, and its four bytes together choose a byte in each table.

#include "exec/kernels/simd/screen.h"

#include "exec/kernels/simd/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/simd/screen.cpp"
#include <hwy/foreach_target.h>

#include "exec/kernels/simd/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {  // NOLINT(modernize-concat-nested-namespaces)
namespace {

constexpr uint32_t kMultiplier = 0x9e3779b1;
constexpr int kShiftToBit = 5;

void AddToScreen(Screen::Tables& tables, int64_t value) {
  const uint32_t hash = static_cast<uint32_t>(value) * kMultiplier;
  const uint32_t top = hash >> 24;
  uint32_t place = hash >> 16;
  uint32_t step = hash >> 8;
  for (auto& table : tables) {
    table[place % Screen::kTableBytes] |= 1 << (top >> kShiftToBit);
    place += step;
    step += hash + top;
  }
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3_DL

constexpr hn::ScalableTag<uint8_t> kBytes;
constexpr hn::ScalableTag<uint16_t> kHalves;
constexpr hn::ScalableTag<uint32_t> kHashes;
static_assert(hn::MaxLanes(kBytes) == kWordBits && Screen::kTableBytes == 2 * kWordBits);

bool HasScreens() { return true; }

// Gives a bit for each of a word's rows.
template <typename T>
HWY_INLINE uint64_t Passing(const Screen::Tables& tables, const T* codes, uint32_t base) {
  const auto hashes = [&](size_t quarter) HWY_ATTR {
    const auto values = hn::Add(LoadWidened(kHashes, codes + quarter * hn::Lanes(kHashes)), hn::Set(kHashes, base));
    return hn::BitCast(kHalves, hn::Mul(values, hn::Set(kHashes, kMultiplier)));
  };
  const auto lower = [&](size_t half) HWY_ATTR {
    return hn::BitCast(kBytes, hn::ConcatEven(kHalves, hashes(2 * half + 1), hashes(2 * half)));
  };
  const auto upper = [&](size_t half) HWY_ATTR {
    return hn::BitCast(kBytes, hn::ConcatOdd(kHalves, hashes(2 * half + 1), hashes(2 * half)));
  };
  const auto top = hn::ConcatOdd(kBytes, upper(1), upper(0));
  const auto growth = hn::Add(hn::ConcatEven(kBytes, lower(1), lower(0)), top);
  auto place = hn::ConcatEven(kBytes, upper(1), upper(0));
  auto step = hn::ConcatOdd(kBytes, lower(1), lower(0));
  const auto bits = hn::BitCast(kBytes, hn::Set(kWide, static_cast<int64_t>(0x8040201008040201)));
  auto found = hn::TableLookupBytes(bits, hn::ShiftRight<kShiftToBit>(top));
  HWY_UNROLL(8)
  for (const auto& table : tables) {
    const auto at = hn::IndicesFromVec(kBytes, hn::And(place, hn::Set(kBytes, Screen::kTableBytes - 1)));
    found = hn::And(found, hn::TwoTablesLookupLanes(kBytes, hn::Load(kBytes, table.data()),
                                                    hn::Load(kBytes, &table[kWordBits]), at));
    place = hn::Add(place, step);
    step = hn::Add(step, growth);
  }
  return hn::BitsFromMask(kBytes, hn::Ne(found, hn::Zero(kBytes)));
}

// A last word that is not full is left as it is, since it may reach past the codes.
template <typename T>
void KeepWords(const Screen::Tables& tables, const T* codes, uint32_t base, uint64_t* mask, size_t rows) {
  for (size_t word = 0; word < rows / kWordBits; ++word) {
    if (mask[word] == 0) continue;
    const T* first = codes + word * kWordBits;
    HWY_UNROLL(4)
    for (size_t row = 0; row < kWordBits; row += kLineBytes / sizeof(T)) PrefetchAhead(first + row);
    mask[word] &= Passing(tables, first, base);
  }
}

void KeepScreened(const Screen::Tables& tables, Codes codes, uint32_t base, uint64_t* mask, size_t rows) {
  if (codes.width == 2) KeepWords(tables, static_cast<const uint16_t*>(codes.data), base, mask, rows);
  if (codes.width == 4) KeepWords(tables, static_cast<const uint32_t*>(codes.data), base, mask, rows);
}

#else

bool HasScreens() { return false; }
void KeepScreened(const Screen::Tables&, Codes, uint32_t, uint64_t*, size_t) {}

#endif

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(AddToScreen);
HWY_EXPORT(HasScreens);
HWY_EXPORT(KeepScreened);

bool Screen::IsUseful() { return HWY_DYNAMIC_DISPATCH(HasScreens)(); }

void Screen::Add(int64_t value) { HWY_DYNAMIC_DISPATCH(AddToScreen)(tables_, value); }

void Screen::Keep(Codes codes, int64_t base, uint64_t* mask, size_t rows) const {
  HWY_DYNAMIC_DISPATCH(KeepScreened)(tables_, codes, static_cast<uint32_t>(base), mask, rows);
}

}  // namespace varve::exec::kernels::simd
#endif
