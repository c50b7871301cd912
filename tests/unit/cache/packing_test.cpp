#include "cache/packing.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

namespace varve::cache {
namespace {

// The second block has every bit in use.
std::string Codes(size_t bytes, uint64_t mask) {
  std::mt19937_64 random(bytes);
  std::vector<uint64_t> words(bytes / 8 + 1);
  for (size_t i = 0; i < words.size(); ++i) words[i] = random() & (i / 512 == 1 ? ~uint64_t{0} : mask);
  return {reinterpret_cast<const char*>(words.data()), bytes};
}

TEST(Packing, GivesBackEveryWidthAndLength) {
  if (!Pack(Codes(1000, 0))) GTEST_SKIP() << "this CPU does not pack";
  for (const uint64_t mask : {0x0UL, 0x1UL, 0x0303030303030303UL, 0x0001FFFF0001FFFFUL, 0x0000000F0007FFFFUL,
                              0x00000FFFFFFFFFFFUL, 0x03FF03FF03FF03FFUL, 0x800000FFFFFFFFF1UL}) {
    for (const size_t bytes : {1000, 4096, 4099, 40000, 40967}) {
      const std::string content = Codes(bytes, mask);
      const std::optional<std::string> packed = Pack(content);
      ASSERT_TRUE(packed) << mask << " " << bytes;
      std::string unpacked(bytes, 'x');
      EXPECT_TRUE(Unpack(*packed, unpacked));
      EXPECT_TRUE(unpacked == content) << mask << " " << bytes;
      EXPECT_FALSE(Unpack(packed->substr(0, packed->size() - 1), unpacked));
    }
  }
}

TEST(Packing, LeavesAloneWhatWouldHardlyShrink) {
  for (const size_t bytes : {0, 7, 40000}) EXPECT_FALSE(Pack(Codes(bytes, 0x7F7F7F7F7F7F7F7F)));
}

}  // namespace
}  // namespace varve::cache
