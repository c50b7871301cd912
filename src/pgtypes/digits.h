#pragma once

#include <bit>
#include <cstdint>
#include <cstring>

// Decimal digits, eight at a time and without a branch on their number. Each function gives the end of what it means
// to write, and may overwrite the 8 bytes after that.
namespace varve::pgtypes {

// For any one number of 64 bits, with a sign, a point and those bytes.
inline constexpr size_t kRoomForNumber = 32;

namespace digits {

inline constexpr uint64_t kBlock = 100'000'000;
inline constexpr uint64_t kZeros = 0x3030'3030'3030'3030;

// A byte for each digit, the first in the lowest. It divides all halves, and then all quarters, by one multiplication.
inline uint64_t OfBlock(uint64_t number) {
  static_assert(std::endian::native == std::endian::little);
  const uint64_t fours = number / 10'000 | number % 10'000 << 32;
  const uint64_t hundreds = fours * 10'486 >> 20 & 0x7f'0000'007f;
  const uint64_t twos = hundreds | (fours - 100 * hundreds) << 16;
  const uint64_t tens = twos * 103 >> 10 & 0x000f'000f'000f'000f;
  return tens | (twos - 10 * tens) << 8;
}

inline char* WriteLast(char* to, uint64_t block, int count) {
  const uint64_t text = (block | kZeros) >> 8 * (8 - count);
  std::memcpy(to, &text, sizeof text);
  return to + count;
}

}  // namespace digits

// `number` is below 10^width, and `width` is not 0.
inline char* WritePadded(char* to, uint64_t number, int width) {
  if (width <= 8) return digits::WriteLast(to, digits::OfBlock(number), width);
  return digits::WriteLast(WritePadded(to, number / digits::kBlock, width - 8),
                           digits::OfBlock(number % digits::kBlock), 8);
}

inline char* WriteUnsigned(char* to, uint64_t number) {
  if (number >= digits::kBlock)
    return WritePadded(WriteUnsigned(to, number / digits::kBlock), number % digits::kBlock, 8);
  const uint64_t block = digits::OfBlock(number);
  return digits::WriteLast(to, block, 8 - std::countr_zero(block | uint64_t{1} << 56) / 8);
}

// `unscaled` divided by `unit`, which is 10^scale.
inline char* WriteDecimal(char* to, int64_t unscaled, int scale = 0, uint64_t unit = 1) {
  const auto size = unscaled < 0 ? 0 - static_cast<uint64_t>(unscaled) : static_cast<uint64_t>(unscaled);
  *to = '-';
  to += unscaled < 0 ? 1 : 0;
  if (scale == 0) return WriteUnsigned(to, size);
  to = WriteUnsigned(to, size / unit);
  *to = '.';
  return WritePadded(to + 1, size % unit, scale);
}

}  // namespace varve::pgtypes
