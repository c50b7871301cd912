#include "placement/cut_off.h"

#include <gtest/gtest.h>

namespace varve::placement {
namespace {

pb::Member Named(const std::string& name, pb::Member::Role role) {
  pb::Member member;
  member.set_name(name);
  member.set_role(role);
  return member;
}

TEST(CutOffTest, ACoordinatorGivesWayOnlyToOneThatIsBetterOff) {
  Roster roster{
      {Named("a", pb::Member::COORDINATOR), Named("b", pb::Member::COORDINATOR), Named("w", pb::Member::WORKER)}};
  pb::Member& a = roster.members[0];
  pb::Member& b = roster.members[1];
  EXPECT_FALSE(IsCoordinatorCutOff(a, roster));
  a.add_unusable_workers("w");
  EXPECT_TRUE(IsCoordinatorCutOff(a, roster));
  EXPECT_FALSE(IsCoordinatorCutOff(b, roster));
  EXPECT_FALSE(IsUnusable("w", roster));
  b.set_misses_store(true);
  EXPECT_FALSE(IsCoordinatorCutOff(a, roster));
  EXPECT_FALSE(IsCoordinatorCutOff(b, roster));
  b.set_misses_store(false);
  b.add_unusable_workers("w");
  EXPECT_FALSE(IsCoordinatorCutOff(a, roster));
  EXPECT_TRUE(IsUnusable("w", roster));
}

}  // namespace
}  // namespace varve::placement
