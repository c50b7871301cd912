#include "base/packed_bits.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace varve {
namespace {

TEST(PackedBits, GivesBackEveryWidthAndLength) {
  std::mt19937_64 random(1);
  for (int needed = 0; needed <= 64; ++needed) {
    const uint64_t greatest = needed == 0 ? 0 : UINT64_MAX >> (64 - needed);
    const int bits = BitsFor(greatest);
    for (const size_t count : {0, 1, 2, 7, 8, 9, 63, 200}) {
      std::vector<uint64_t> codes(count, greatest);
      for (size_t i = 1; i < count; i += 2) codes[i] &= random();
      std::vector<char> packed(PackedBytes(count, bits) + (IsWholeWord(bits) ? 0 : kPackingSlack));
      PackBits(count, bits, packed.data(), [&](size_t i) { return codes[i]; });
      // Exactly the codes, so that a sanitizer sees any read past them.
      const std::vector<char> exact(packed.data(), packed.data() + PackedBytes(count, bits));
      std::vector<uint64_t> back(count, 1);
      UnpackBits({exact.data(), exact.size()}, count, bits, [&](size_t i, uint64_t code) { back.at(i) = code; });
      EXPECT_EQ(back, codes) << needed << " bits";
    }
  }
}

}  // namespace
}  // namespace varve
