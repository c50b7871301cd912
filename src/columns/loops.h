#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

// The vector loops over codes, for the CPU that runs them. They may read kSlackBytes past their input.
namespace varve::columns {

// Items that ListSetBits may write past those that it lists.
inline constexpr size_t kListSlack = 16;

// Sets a bit for each code from `low` to `high`, and clears the others. Those past `count` in the last word are
// unspecified.
void MarkBetween(const void* codes, size_t width, uint32_t count, uint64_t low, uint64_t high, uint64_t* bits);

uint32_t CountSetBits(const uint64_t* bits, size_t words);
uint32_t ListSetBits(const uint64_t* bits, size_t words, uint32_t* positions);

// out[i] = base + codes[i] * step, in `out_width` bytes, which is no less than `width`.
void Expand(const void* codes, size_t width, uint32_t count, uint64_t base, uint64_t step, void* out, size_t out_width);

// These three read no further than `count`.
// out[i] = values[i] - base, in `out_width` bytes, which is no more than `width`.
void Narrow(const void* values, size_t width, uint32_t count, uint64_t base, void* out, size_t out_width);
// Sets a bit for each value that differs from the next one, and for the last. `bits` are clear before.
void MarkRunEnds(const void* values, size_t width, uint32_t count, uint64_t* bits);
// The least and the greatest, converted to uint64_t. `count` is not 0.
std::pair<uint64_t, uint64_t> FindExtremes(const void* values, size_t width, bool is_signed, size_t count);

}  // namespace varve::columns
