// Searching strings.

#include <absl/strings/ascii.h>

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
bool FindInStrings(const char* bytes, const uint32_t* offsets, size_t count, std::string_view needle,
                   bool ignores_ascii_case, int64_t* out) {
  const hn::ScalableTag<uint8_t> tag;
  const auto case_bit = hn::Set(tag, ignores_ascii_case ? 'a' - 'A' : 0);
  const auto load = [&](size_t at) HWY_ATTR {
    return hn::Or(hn::LoadU(tag, reinterpret_cast<const uint8_t*>(bytes) + at), case_bit);
  };
  const auto first = hn::Or(hn::Set(tag, static_cast<uint8_t>(needle.front())), case_bit);
  const auto last = hn::Or(hn::Set(tag, static_cast<uint8_t>(needle.back())), case_bit);
  const auto is_same = [&](char a, char b) {
    return a == b || (ignores_ascii_case && absl::ascii_tolower(a) == absl::ascii_tolower(b));
  };
  std::fill_n(out, count, 0);
  bool any = false;
  size_t string = 0;
  for (size_t at = offsets[0]; at + needle.size() <= offsets[count]; at += hn::Lanes(tag)) {
    PrefetchAhead(bytes + at);
    const auto fits = hn::And(hn::Eq(load(at), first), hn::Eq(load(at + needle.size() - 1), last));
    for (uint64_t places = hn::BitsFromMask(tag, fits); places != 0; places &= places - 1) {
      const size_t place = at + std::countr_zero(places);
      if (place + needle.size() > offsets[count]) return any;
      if (!std::equal(needle.begin(), needle.end(), bytes + place, is_same)) continue;
      while (offsets[string + 1] <= place) ++string;
      if (place + needle.size() > offsets[string + 1]) continue;
      out[string] = 1;
      any = true;
    }
  }
  return any;
}

void CountCharacters(const char* bytes, const uint32_t* offsets, const int64_t* strings, size_t count, int64_t* out) {
  const hn::ScalableTag<int8_t> tag;
  for (size_t i = 0; i < count; ++i) {
    const uint32_t end = offsets[strings[i] + 1];
    size_t characters = 0;
    for (size_t at = offsets[strings[i]]; at < end; at += hn::Lanes(tag)) {
      // The bytes that continue a character are the lowest ones, if taken as signed.
      const auto starts = hn::Ge(hn::LoadU(tag, reinterpret_cast<const int8_t*>(bytes) + at), hn::Set(tag, -64));
      characters += hn::CountTrue(tag, hn::And(starts, hn::FirstN(tag, std::min(end - at, hn::Lanes(tag)))));
    }
    out[i] = static_cast<int64_t>(characters);
  }
}

}  // namespace
}  // namespace varve::exec::kernels::simd::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace varve::exec::kernels::simd {

HWY_EXPORT(FindInStrings);
HWY_EXPORT(CountCharacters);

void CountCharacters(const char* bytes, const uint32_t* offsets, const int64_t* strings, size_t count, int64_t* out) {
  HWY_DYNAMIC_DISPATCH(CountCharacters)(bytes, offsets, strings, count, out);
}

bool FindInStrings(const char* bytes, const uint32_t* offsets, size_t count, std::string_view needle,
                   bool ignores_ascii_case, int64_t* out) {
  return HWY_DYNAMIC_DISPATCH(FindInStrings)(bytes, offsets, count, needle, ignores_ascii_case, out);
}

}  // namespace varve::exec::kernels::simd
#endif
