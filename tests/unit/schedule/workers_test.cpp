#include "schedule/workers.h"

#include <gtest/gtest.h>

namespace varve::schedule {
namespace {

TEST(Health, AWorkerThatKeepsFailingIsTriedEverMoreRarely) {
  Health health;
  Instant now(1h);
  health.NoteFailure(now);
  EXPECT_FALSE(health.set_aside());
  for (const Duration aside : {1s, 2s, 4s, 8s, 16s, 32s, 64s, 64s}) {
    health.NoteFailure(now);
    health.NoteFailure(now);
    health.Review(now + aside - 1ms);
    EXPECT_TRUE(health.set_aside());
    health.Review(now += aside);
    EXPECT_FALSE(health.set_aside());
  }
  health.NoteSuccess();
  health.NoteFailure(now);
  EXPECT_FALSE(health.set_aside());
}

TEST(Owners, AWorkerThatIsSetAsideIsUsedOnlyWhenNoOtherIsLeft) {
  Workers workers = {{1, {.name = "sick"}}, {2, {.name = "well"}}};
  for (int i = 0; i < 2; ++i) workers.at(1).health.NoteFailure({});
  EXPECT_EQ(Owners(workers, "").size(), 1);
  EXPECT_EQ(Owners(workers, "").Of(7), 2);
  EXPECT_EQ(Owners(workers, "", kNobody, {2}).Of(7), 1);
  EXPECT_FALSE(Owners(workers, "", kNobody, {2}).exhausted());
  EXPECT_TRUE(Owners(workers, "", kNobody, {1, 2}).exhausted());
}

}  // namespace
}  // namespace varve::schedule
