#include "cluster/resize_pace.h"

#include <gtest/gtest.h>

namespace varve::cluster {
namespace {

TEST(ResizePaceTest, WorkersThatAddCapacityOrDisturbNobodyDoNotWait) {
  EXPECT_EQ((ResizePace{.from = 2, .to = 12, .cpus = 12}.Delay(9)), 0s);
  EXPECT_EQ((ResizePace{.from = 0, .to = 64, .cpus = 12}.Delay(63)), 0s);
  EXPECT_EQ((ResizePace{.from = 64, .to = 0, .cpus = 12}.Delay(63)), 0s);
}

TEST(ResizePaceTest, WorkersBeyondTheCoresGoOneByOne) {
  for (const ResizePace pace : {ResizePace{8, 16, 12}, ResizePace{16, 8, 12}}) {
    EXPECT_EQ(pace.Delay(4), 0s);
    EXPECT_EQ(pace.Delay(5), ResizePace::kSpacing);
    EXPECT_EQ(pace.Delay(7), 3 * ResizePace::kSpacing);
  }
}

TEST(ResizePaceTest, AnyResizeEndsInTime) {
  const ResizePace pace{.from = 8, .to = 512, .cpus = 12};
  EXPECT_GT(pace.Delay(503), ResizePace::kLongest / 2);
  // One warehouse may shrink while another grows.
  EXPECT_LE(pace.Delay(1000), ResizePace::kLongest);
}

}  // namespace
}  // namespace varve::cluster
