#pragma once

#include <cstdint>
#include <cstring>
#include <span>
#include <string>

// Flags are bytes that are 0 or 1. These turn eight of them at a time into the bits of a byte, lowest first, and back.
namespace varve::load {

inline void AppendFlags(std::span<const uint8_t> flags, std::string& out) {
  // The product has the lowest bits of a word's eight bytes side by side in its highest byte.
  const auto gathered = [](uint64_t word) { return static_cast<char>((word * 0x0102040810204080) >> 56); };
  const size_t start = out.size();
  out.resize(start + ((flags.size() + 7) / 8));
  char* bits = out.data() + start;
  uint64_t word = 0;
  for (; flags.size() >= sizeof word; flags = flags.subspan(sizeof word)) {
    std::memcpy(&word, flags.data(), sizeof word);
    *bits++ = gathered(word);
  }
  if (flags.empty()) return;
  word = 0;
  std::memcpy(&word, flags.data(), flags.size());
  *bits = gathered(word);
}

// `flags` has room for a multiple of eight.
inline void TakeFlags(const char*& in, size_t count, uint8_t* flags) {
  constexpr uint64_t kOnes = 0x0101010101010101;
  for (size_t first = 0; first < count; first += 8) {
    const uint64_t one_bit_in_each_byte = (static_cast<uint8_t>(*in++) * kOnes) & 0x8040201008040201;
    const uint64_t word = ((one_bit_in_each_byte + (0x7f * kOnes)) >> 7) & kOnes;
    std::memcpy(flags + first, &word, sizeof word);
  }
}

}  // namespace varve::load
