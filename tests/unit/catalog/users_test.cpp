#include "catalog/access/users.h"

#include <gtest/gtest.h>

#include <ctime>

#include "catalog/limits.h"

namespace varve::catalog {
namespace {

pb::SavedUsers Numbered(size_t count) {
  pb::SavedUsers saved;
  for (size_t i = 0; i < count; ++i) saved.add_users()->set_name("user " + std::to_string(i));
  return saved;
}

TEST(Users, ACopyAndItsSourceChangeApart) {
  Users source(Numbered(3));
  Users copy = source;
  source.SetLevel("user 1", OnTable(1), pb::READ);
  copy.SetLevel("user 2", OnTable(1), pb::READ);
  EXPECT_EQ(LevelOf(copy.Require("user 1"), OnTable(1)), pb::NONE);
  EXPECT_EQ(LevelOf(source.Require("user 2"), OnTable(1)), pb::NONE);
}

// CPU time, and against a pass of like cost, so that neither the machine nor its load matters.
TEST(Users, AChangeToEveryUserTakesOnePass) {
  Users users(Numbered(kMaxUsers));
  const std::clock_t began = std::clock();
  pb::SavedUsers saved;
  users.Save(saved);
  const std::clock_t passed = std::clock();
  for (const pb::User& user : saved.users()) users.SetLevel(user.name(), OnTable(1), pb::READ);
  EXPECT_LT(std::clock() - passed, 30 * (passed - began));
}

TEST(Users, ManyGrantsToOneUserTakeOnePass) {
  constexpr size_t kGrants = 20'000;
  Users users(Numbered(kGrants));
  const std::clock_t began = std::clock();
  for (size_t i = 0; i < kGrants; ++i) users.SetLevel("user " + std::to_string(i), OnTable(1), pb::READ);
  const std::clock_t passed = std::clock();
  for (size_t i = 0; i < kGrants; ++i) users.SetLevel("user 0", OnTable(i + 1), pb::READ);
  EXPECT_LT(std::clock() - passed, 30 * (passed - began));
}

TEST(Users, ARecordThatHasBeenChangedIsNotChangedUnderACopy) {
  Users source(Numbered(1000));
  source.SetLevel("user 1", OnTable(1), pb::READ);
  const Users first = source;
  source.SetLevel("user 1", OnTable(2), pb::READ);
  const Users second = source;
  // Now the source has maps of its own, with a record that is still shared.
  for (int i = 2; i < 1000; ++i) source.SetLevel("user " + std::to_string(i), OnTable(1), pb::READ);
  source.SetLevel("user 1", OnTable(3), pb::READ);
  EXPECT_EQ(first.Require("user 1").grants_size(), 1);
  EXPECT_EQ(second.Require("user 1").grants_size(), 2);
  EXPECT_EQ(source.Require("user 1").grants_size(), 3);
}

void Change(Users& users, pb::UserChange::Verb verb, const std::string& name) {
  pb::UserChange change;
  change.set_verb(verb);
  change.set_name(name);
  users.Apply(change);
}

void GiveRole(Users& users, const std::string& role, const std::string& user) {
  pb::RoleChange change;
  change.set_role(role);
  change.set_user(user);
  users.Apply(change, 1);
}

TEST(Users, DroppingManyTakesFewPasses) {
  Users users(Numbered(kMaxUsers));
  const std::clock_t began = std::clock();
  pb::SavedUsers saved;
  users.Save(saved);
  const std::clock_t passed = std::clock();
  for (int i = 0; i < 2000; ++i) Change(users, pb::UserChange::DROP, saved.users(i + 1).name());
  EXPECT_LT(std::clock() - passed, 30 * (passed - began));
}

TEST(Users, ADroppedRoleLeavesThoseWhoGotItBeforeAndAfterAnotherDrop) {
  Users users;
  for (const char* name : {"role", "early", "gone", "late"}) Change(users, pb::UserChange::CREATE, name);
  GiveRole(users, "role", "early");
  GiveRole(users, "role", "gone");
  Change(users, pb::UserChange::DROP, "gone");
  GiveRole(users, "role", "late");
  Change(users, pb::UserChange::DROP, "role");
  EXPECT_TRUE(users.Require("early").roles().empty());
  EXPECT_TRUE(users.Require("late").roles().empty());
}

}  // namespace
}  // namespace varve::catalog
