#include "catalog/tables/lineage.h"

#include <ctime>

#include "catalog/limits.h"
#include "writes.h"

namespace varve::catalog {
namespace {

class LineageTest : public ::testing::Test {
 protected:
  Version Commit(std::initializer_list<pb::Operation> operations, uint32_t rules = kRules) {
    pb::Write write = WriteOf(operations);
    write.set_base_version(db.replica.version());
    write.set_rules(rules);
    return db.Commit(write);
  }

  void Replace(TableId id, uint32_t rules = kRules) {
    pb::Operation create = Create("t");
    create.set_keeps_grants(true);
    Commit({Drop("t", id), create}, rules);
  }

  Lineage LineageOf(TableId id) {
    const auto snapshot = db.Pin();
    return *Lineages(*snapshot, snapshot->version()).Of(id);
  }

  LocalCatalog db{1h};
};

TEST_F(LineageTest, TheLastHeirOutlivesCollectionAndCheckpoints) {
  Commit({Create("t"), SetRetention("t", 0, 24h)});
  Replace(1);
  Replace(2);
  Commit({Rename("t", 3, "last"), Drop("last", 3)});
  db.Age(2h);
  db.RestartFromCheckpoint();
  EXPECT_FALSE(db.Pin()->FateOf(2, db.replica.version()));
  EXPECT_EQ(LineageOf(1).holder.id, 3);
  EXPECT_EQ(LineageOf(1).holder.fate.name.name, "last");
  db.Age(48h);
  EXPECT_FALSE(db.Pin()->FateOf(3, db.replica.version()));
}

TEST_F(LineageTest, ADropKeepsItsOwnRowSecurityUnlessAnEarlierReleaseLoggedIt) {
  const auto protect_and_drop = [&](const std::string& name, TableId id, uint32_t rules) {
    Commit({Create(name), SetRetention(name, 0, 24h)});
    pb::Operation protect = Drop(name, id);
    protect.mutable_set_row_security()->set_is_enabled(true);
    Commit({protect, Drop(name, id)}, rules);
  };
  const auto is_protected = [&](TableId id) {
    return LineageOf(id).last.fate.remains->definition->options.row_security().is_enabled();
  };
  protect_and_drop("earlier", 1, 5);
  protect_and_drop("t", 2, kRules);
  EXPECT_FALSE(is_protected(1));
  EXPECT_TRUE(is_protected(2));
  db.RestartFromCheckpoint();
  EXPECT_FALSE(is_protected(1));
  EXPECT_TRUE(is_protected(2));
}

TEST_F(LineageTest, WhatAnEarlierReleaseReplacedHasOnlyAGuessedHeir) {
  Commit({Create("t")}, 0);
  Replace(1, 0);
  Replace(2);
  EXPECT_EQ(LineageOf(1).holder.id, 1);
  EXPECT_EQ(LineageOf(1).last.id, 3);
  EXPECT_EQ(LineageOf(2).holder.id, 3);
}

// CPU time, against that of making the users and tables, so that neither the machine nor its load matters.
TEST_F(LineageTest, ReplacingManyTablesGoesThroughTheUsersOnce) {
  pb::Write create;
  pb::Write replace;
  for (int i = 0; i < 20'000; ++i) {
    pb::UserChange& user = *create.add_operations()->mutable_change_user();
    user.set_verb(pb::UserChange::CREATE);
    user.set_name("user " + std::to_string(i));
  }
  for (TableId id = 1; id <= 2000; ++id) {
    const std::string name = "t" + std::to_string(id);
    *create.add_operations() = Create(name);
    *replace.add_operations() = Drop(name, id);
    *replace.add_operations() = Create(name);
    replace.mutable_operations()->rbegin()->set_keeps_grants(true);
  }
  create.set_rules(kRules);
  replace.set_rules(kRules);
  const std::clock_t began = std::clock();
  replace.set_base_version(db.Commit(create));
  const std::clock_t created = std::clock();
  db.Commit(replace);
  EXPECT_LT(std::clock() - created, 10 * (created - began));
}

// Upkeep and OPTIMIZE follow a table by its ID, and must not take its end for a version that has expired.
TEST_F(LineageTest, AnIdFindsNoTableOutsideItsLife) {
  const Version created = Commit({Create("t")});
  const Version dropped = Commit({Drop("t", 1)});
  const Version later = Commit({Create("t")});
  const auto snapshot = db.Pin();
  EXPECT_EQ(snapshot->FindTableById(2, created), nullptr);
  EXPECT_NE(snapshot->FindTableById(1, created), nullptr);
  EXPECT_EQ(snapshot->FindTableById(1, dropped), nullptr);
  EXPECT_EQ(snapshot->FindTableById(1, later), nullptr);
}

TEST_F(LineageTest, EpochsSurviveACheckpoint) {
  Commit({Create("t")});
  Replace(1);
  const Version restored = Commit({Restore("t", 2, 1, 1)});
  const Version undone = Commit({Restore("t", 2, 2, restored - 1)});
  db.RestartFromCheckpoint();
  EXPECT_EQ(db.Pin()->FindTableById(2, restored)->definition().epoch, restored);
  EXPECT_EQ(db.Pin()->FindTableById(2, undone)->definition().epoch, 0);
}

}  // namespace
}  // namespace varve::catalog
