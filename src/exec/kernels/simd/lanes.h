// What the loops share. It is included once for each instruction set, and so has Highway's kind of guard.
#if defined(VARVE_SIMD_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef VARVE_SIMD_LANES
#undef VARVE_SIMD_LANES
#else
#define VARVE_SIMD_LANES
#endif

#include <hwy/highway.h>

#include "exec/kernels/simd/simd.h"

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using Wide = hn::ScalableTag<int64_t>;
inline constexpr Wide kWide;
inline constexpr hn::Rebind<double, Wide> kReals;
inline constexpr size_t kLanes = hn::MaxLanes(kWide);
inline constexpr size_t kWordBits = 64;
inline constexpr size_t kLineBytes = 64;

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

}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
