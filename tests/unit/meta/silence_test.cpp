#include "meta/silence.h"

#include <gtest/gtest.h>

namespace varve::meta {
namespace {

class SilenceTest : public testing::Test {
 protected:
  SilenceTest() {
    for (size_t replica = 0; replica < 3; ++replica) silence_.Heard(replica);
  }

  // Only replica 0 answers.
  void AskFor(Duration duration) {
    for (Duration passed{}; passed < duration; passed += kFollowerTick) {
      silence_.Asked();
      silence_.Heard(0);
      silence_.Tick();
    }
  }

  Silence silence_{3};
};

TEST_F(SilenceTest, LastsThroughClosedLinksUntilAMajorityIsBack) {
  AskFor(kCutOffAfter - kFollowerTick);
  EXPECT_FALSE(silence_.IsCutOff());
  AskFor(kFollowerTick);
  silence_.Disconnected(1);
  silence_.Disconnected(2);
  EXPECT_TRUE(silence_.IsCutOff());
  silence_.Heard(2);
  EXPECT_FALSE(silence_.IsCutOff());
}

TEST_F(SilenceTest, ReplicasThatEndOrAreStartingAreWaitedFor) {
  silence_.Disconnected(1);
  silence_.Disconnected(2);
  AskFor(kRequestTimeout);
  EXPECT_FALSE(silence_.IsCutOff());
  silence_.Connected(1);
  silence_.Connected(2);
  AskFor(kRequestTimeout);
  EXPECT_FALSE(silence_.IsCutOff());
}

}  // namespace
}  // namespace varve::meta
