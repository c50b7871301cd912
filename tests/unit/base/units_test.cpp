#include "base/units.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace varve {
namespace {

TEST(Units, DurationsRoundTrip) {
  for (const Duration duration : {Duration(0), Duration(7), Duration(1500ms), Duration(10min), Duration(168h)}) {
    EXPECT_EQ(ParseDuration(FormatDuration(duration)), duration);
  }
  EXPECT_EQ(ParseDuration("1.5 Hours"), 90min);
  EXPECT_EQ(ParseDuration("250", 1ms), 250ms);
}

TEST(Units, SizesUsePowersOf1024) {
  EXPECT_EQ(ParseBytes("10GB"), uint64_t{10} << 30);
  EXPECT_EQ(ParseBytes("512"), 512U);
}

TEST(Units, NonsenseIsRefused) {
  for (const char* text : {"", "-1", "s", "5 fortnights", "nan", "inf", "99999999999999999999999"}) {
    EXPECT_THROW(ParseDuration(text), Error) << text;
    EXPECT_THROW(ParseBytes(text), Error) << text;
  }
}

}  // namespace
}  // namespace varve
