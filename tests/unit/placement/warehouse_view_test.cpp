#include "placement/warehouse_view.h"

#include <gtest/gtest.h>

namespace varve::placement {
namespace {

// One worker for each letter: ready, warming or draining. Names and addresses are their positions.
WarehouseView ViewOf(std::string_view states) {
  Roster roster;
  for (const char state : states) {
    pb::Member member;
    member.set_name(std::to_string(roster.members.size()));
    member.set_address(member.name());
    member.set_warehouse("main");
    member.set_state(static_cast<pb::Member::State>(std::string_view("rwd").find(state)));
    roster.members.push_back(member);
  }
  roster.members.emplace_back().set_warehouse("other");
  return WarehouseView::Of(roster, "main");
}

using Addresses = std::vector<std::string>;

TEST(OtherHolders, AreNoneForAnOwnerInASteadyWarehouse) {
  const WarehouseView view = ViewOf("rrrr");
  for (catalog::FileId file = 0; file < 100; ++file) {
    EXPECT_EQ(OtherHolders(file, view.serving.OwnerOf(file)->name(), view, {}), Addresses());
  }
}

TEST(OtherHolders, NameTheOldOwnerEvenIfOtherNewcomersRankHigher) {
  const WorkerSet before = ViewOf("rrwwwwww").serving;
  const WarehouseView after = ViewOf("rrrrrrrr");
  for (catalog::FileId file = 0; file < 100; ++file) {
    const std::string& owner = after.serving.OwnerOf(file)->name();
    const std::string& old_owner = before.OwnerOf(file)->name();
    EXPECT_EQ(OtherHolders(file, owner, after, before), owner == old_owner ? Addresses() : Addresses{old_owner});
  }
}

TEST(OtherHolders, ReachTheOldOwnerPastNewcomersThatCameFirst) {
  const WarehouseView view = ViewOf("rrrrr");
  WorkerSet old, before;
  for (pb::Member member : view.serving.members().first(4)) {
    member.set_incarnation(before.members().size());
    if (before.members().size() < 2) old.Add(member);
    before.Add(member);
  }
  for (catalog::FileId file = 0; file < 100; ++file) {
    const Addresses holders = OtherHolders(file, "4", view, before);
    EXPECT_EQ(holders.front(), before.OwnerOf(file)->address());
    EXPECT_TRUE(std::ranges::contains(holders, old.OwnerOf(file)->address()));
  }
}

TEST(OtherHolders, LinkALeaverAndItsHeirBothWays) {
  const WarehouseView view = ViewOf("rddd");
  for (catalog::FileId file = 0; file < 100; ++file) {
    const std::string& leaver = view.serving.OwnerOf(file)->name();
    if (leaver == "0") continue;
    EXPECT_EQ(OtherHolders(file, "0", view, {}), Addresses{leaver});
    EXPECT_EQ(OtherHolders(file, leaver, view, {}), Addresses{"0"});
  }
}

TEST(OtherHolders, LeaveOutAPredecessorThatHasGone) {
  for (catalog::FileId file = 0; file < 100; ++file) {
    EXPECT_EQ(OtherHolders(file, "0", ViewOf("r"), ViewOf("wrrr").serving), Addresses());
  }
}

}  // namespace
}  // namespace varve::placement
