#pragma once

#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace varve {

// Both are stable across hosts and releases: placement and stored formats depend on them.

inline uint64_t HashBytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

// The SplitMix64 finaliser: a bijection whose output bits all depend on every input bit.
constexpr uint64_t MixBits(uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

}  // namespace varve
