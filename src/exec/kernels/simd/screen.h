#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "exec/kernels/simd/simd.h"

namespace varve::exec::kernels::simd {

// A Bloom filter of integers that fits in the vector registers. It turns rows away as fast as their codes come from
// memory, where a look-up in a large bitmap takes four times as long.
class Screen {
 public:
  // With more, it lets over a third of all other values pass.
  static constexpr size_t kMostValues = 2048;
  static constexpr size_t kTables = 8;
  static constexpr size_t kTableBytes = 128;
  using Tables = std::array<std::array<uint8_t, kTableBytes>, kTables>;

  // Whether this processor can look bytes up in such tables. Otherwise Keep clears nothing.
  static bool IsUseful();

  void Add(int64_t value);
  // Clears the bits of most of the rows whose `base + code` was not added. The codes have 2 or 4 bytes.
  void Keep(Codes codes, int64_t base, uint64_t* mask, size_t rows) const;

 private:
  alignas(64) Tables tables_{};
};

}  // namespace varve::exec::kernels::simd
