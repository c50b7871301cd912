#pragma once

#include <algorithm>
#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string_view>

// Unsigned codes of equally many bits, with no gaps between them, little-endian.
namespace varve {

// PackBits may write this much past the packed bytes, unless a code is a whole word of 1, 2, 4 or 8 bytes.
inline constexpr size_t kPackingSlack = sizeof(uint64_t);

// A code is moved with one access of 8 bytes, which may start at any bit of a byte.
constexpr int PackableBits(int bits) { return bits <= 56 ? bits : 64; }
constexpr int BitsFor(uint64_t max_code) { return PackableBits(std::bit_width(max_code)); }
// 0, 1, 2, 4 or 8.
constexpr uint8_t WordBytesFor(uint64_t max_code) {
  return max_code == 0 ? 0 : std::bit_ceil(static_cast<unsigned>(std::bit_width(max_code) + 7) / 8);
}
constexpr size_t PackedBytes(size_t count, int bits) { return (count * bits + 7) / 8; }

// Calls `visit` with a zero of the unsigned type of 1, 2, 4 or 8 bytes.
template <typename Visitor>
[[gnu::always_inline]] inline auto WithUnsigned(size_t bytes, Visitor visit) {
  if (bytes == 1) return visit(uint8_t{});
  if (bytes == 2) return visit(uint16_t{});
  if (bytes == 4) return visit(uint32_t{});
  return visit(uint64_t{});
}

constexpr bool IsWholeWord(int bits) { return bits >= 8 && std::has_single_bit(static_cast<unsigned>(bits)); }

// These two are always inlined, so that a caller's choice of instructions holds for them and for what they call.
[[gnu::always_inline]] inline void PackBits(size_t count, int bits, char* out, std::invocable<size_t> auto code_at) {
  if (IsWholeWord(bits)) {
    return WithUnsigned(bits / 8, [&]<typename Word>(Word) __attribute__((always_inline)) {
      for (size_t i = 0; i < count; ++i) {
        const auto word = static_cast<Word>(code_at(i));
        std::memcpy(out + i * sizeof word, &word, sizeof word);
      }
    });
  }
  uint64_t pending = 0;
  for (size_t i = 0, used = 0; i < count && bits != 0; ++i) {
    pending |= static_cast<uint64_t>(code_at(i)) << used;
    std::memcpy(out, &pending, sizeof pending);
    used += bits;
    out += used / 8;
    pending >>= used / 8 * 8;
    used %= 8;
  }
}

// `packed` has at least the codes, and nothing past it is read.
[[gnu::always_inline]] inline void UnpackBits(std::string_view packed, size_t count, int bits,
                                              std::invocable<size_t, uint64_t> auto put) {
  const char* in = packed.data();
  if (bits == 0) {
    for (size_t i = 0; i < count; ++i) put(i, 0);
    return;
  }
  if (IsWholeWord(bits)) {
    return WithUnsigned(bits / 8, [&]<typename Word>(Word word) __attribute__((always_inline)) {
      for (size_t i = 0; i < count; ++i) {
        std::memcpy(&word, in + i * sizeof word, sizeof word);
        put(i, word);
      }
    });
  }
  const uint64_t mask = (uint64_t{1} << bits) - 1;
  uint64_t word = 0;
  const size_t with_room = std::min(count, (std::max(packed.size(), sizeof word) - sizeof word) * 8 / bits);
  size_t i = 0;
  for (size_t bit = 0; i < with_room; ++i, bit += bits) {
    std::memcpy(&word, in + bit / 8, sizeof word);
    put(i, word >> bit % 8 & mask);
  }
  for (size_t bit = i * bits; i < count; ++i, bit += bits) {
    uint64_t last = 0;
    std::memcpy(&last, in + bit / 8, std::min(sizeof last, packed.size() - bit / 8));
    put(i, last >> bit % 8 & mask);
  }
}

}  // namespace varve
