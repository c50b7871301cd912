// Searching strings.

#include <algorithm>
#include <bit>

#include "exec/kernels/simd/targets.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "exec/kernels/simd/texts.cpp"
#include <hwy/foreach_target.h>

#include "exec/kernels/simd/lanes.h"

HWY_BEFORE_NAMESPACE();
namespace varve::exec::kernels::simd::HWY_NAMESPACE {  // NOLINT(modernize-concat-nested-namespaces)
namespace {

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

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(FindInStrings);

void FindInStrings(const char* bytes, const uint32_t* offsets, size_t count, std::string_view needle, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(FindInStrings)(bytes, offsets, count, needle, out);
}

}  // namespace varve::exec::kernels::simd
#endif
