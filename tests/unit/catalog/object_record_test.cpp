#include "catalog/files/object_record.h"

#include <random>
#include <set>

#include "catalog/files/lapsed_objects.h"
#include "catalog/limits.h"
#include "catalog/state/state.h"
#include "sales_fixture.h"
#include "support/error_code.h"

namespace varve::catalog {
namespace {

using Names = std::set<uint64_t>;

class ObjectRecordTest : public SalesTest {
 protected:
  ObjectRecordTest() { rules = kRules; }

  pb::Operation Take(const Names& names, bool must_be_new = true, const std::string& table = "sales") {
    pb::Operation operation = On(table, Now(table)->definition().id, "LOAD");
    pb::ObjectChange& change = *operation.mutable_append()->mutable_objects();
    change.set_must_be_new(must_be_new);
    for (const uint64_t name : names) Add(operation, name);
    return operation;
  }

  static void Add(pb::Operation& operation, uint64_t name, uint64_t tag = 7) {
    for (const uint64_t word : {name, name, tag}) operation.mutable_append()->mutable_objects()->add_taken(word);
    operation.mutable_append()->mutable_objects()->add_digests(1);
  }

  pb::Operation Reload(const Names& names, const std::string& table = "sales") {
    pb::Operation operation = Take(names, true, table);
    operation.mutable_append()->mutable_objects()->set_reloads(true);
    return operation;
  }

  bool IsRefused(uint64_t name, const std::string& table = "sales") {
    return db.Pin()->LoadsOfFamily({.name = table}, Now(table)->definition().id)->Bars(*Record(table), {name, name});
  }

  void Upgrade(uint32_t to_rules = kRules) {
    pb::Command upgrade;
    upgrade.mutable_open_lease()->set_token(1000 + to_rules);
    upgrade.mutable_open_lease()->set_rules(rules = to_rules);
    db.Log(upgrade);
  }

  pb::Operation Forget(uint64_t name, const std::string& table = "sales") {
    pb::Operation operation = Take({}, true, table);
    for (const uint64_t half : {name, name}) operation.mutable_append()->mutable_objects()->add_forgotten(half);
    return operation;
  }

  std::shared_ptr<const ObjectRecord> Record(const std::string& table = "sales") {
    const auto record = db.Pin()->ObjectsOf(Now(table)->definition());
    return record ? record : std::make_shared<ObjectRecord>();
  }
};

TEST_F(ObjectRecordTest, AgreesWithASetForEachVersion) {
  std::mt19937 random(1);
  std::vector<std::string> tables = {"sales"};
  std::map<std::string, std::map<Version, Names>> model{{"sales", {{1, {}}}}};
  std::map<std::string, int> done;
  for (int step = 0; step < 1500; ++step) {
    const std::string table = tables[random() % tables.size()];
    const TableId id = Now(table)->definition().id;
    auto& versions = model[table];
    Names had = versions.rbegin()->second;
    const auto [past, had_then] = *std::next(versions.begin(), static_cast<int>(random() % versions.size()));
    const Names names = {1 + random() % 200, 1 + random() % 200};
    const auto is_had = [&](uint64_t name) { return had.contains(name); };
    if (const auto choice = random() % 20; choice == 0) {
      versions[Commit({Restore(table, id, id, past)})] = had_then;
      ++done["restore"];
    } else if (choice == 1 && tables.size() < 8) {
      tables.push_back(fmt::format("clone{}", step));
      model[tables.back()][Commit({Clone(tables.back(), id, past)})] = had_then;
      ++done["clone"];
    } else if (choice == 2) {
      had.erase(*names.begin());
      versions[Commit({Forget(*names.begin(), table)})] = had;
      ++done["forget"];
    } else if (choice == 3) {
      versions[Commit({Truncate(table, id)})] = had;
      db.RestartFromCheckpoint();
      ++done["restart"];
    } else if (std::ranges::any_of(names, is_had)) {
      EXPECT_EQ(varve::testing::CodeOf([&] { Commit({Take(names, true, table)}); }), "40001");
      ++done["conflict"];
    } else {
      had.insert(names.begin(), names.end());
      versions[Commit({Reload(names, table)})] = had;
      ++done["load"];
    }
    for (const std::string& checked : tables) {
      const auto record = Record(checked);
      Names found;
      for (uint64_t name = 0; name <= 200; ++name) {
        if (record->Find({name, name})) found.insert(name);
      }
      ASSERT_EQ(found, model[checked].rbegin()->second) << step;
      ASSERT_EQ(record->Entries().size(), found.size());
    }
  }
  EXPECT_EQ(done.size(), 6);
}

TEST_F(ObjectRecordTest, ASlowLoadCannotTakeWhatWasLoadedAndForgottenMeanwhile) {
  const Version seen = db.replica.version();
  Commit({Take({1})});
  Commit({Forget(1)});
  EXPECT_EQ(varve::testing::CodeOf([&] { Commit({Take({1})}, seen); }), "40001");
}

TEST_F(ObjectRecordTest, ACheckpointKeepsWhatARestoreUndidAndWhetherTheTableWasWrittenSince) {
  const Version first = Commit({Take({1})});
  Commit({Take({2, 3})});
  Commit({Restore("sales", 1, 1, first)});
  db.RestartFromCheckpoint();
  EXPECT_FALSE(IsRefused(2));
  const Version seen = db.replica.version();
  Load();
  db.RestartFromCheckpoint();
  EXPECT_EQ(varve::testing::CodeOf([&] { Commit({Take({2})}, seen); }), "55000");
  Commit({Take({4}), Reload({2})});
  EXPECT_TRUE(IsRefused(3));
  Commit({Forget(3)});
  EXPECT_FALSE(IsRefused(3));
}

TEST_F(ObjectRecordTest, TheUpgradeCarriesOverWhatTheLastReleaseRecorded) {
  Upgrade(6);
  Commit({Take({1})});
  Commit({Take({2})});
  Commit({Restore("sales", 1, 1, db.replica.version() - 1)});
  Commit({Rename("sales", 1, "aside"), Create("sales")});
  Commit({Take({3}, true, "aside")});
  Commit({Drop("aside", 1), Create("aside")});
  Load();
  db.Age(2h);
  db.RestartFromCheckpoint();
  Upgrade();
  db.RestartFromCheckpoint();
  for (const uint64_t name : {1, 2, 3}) {
    EXPECT_TRUE(IsRefused(name));
    EXPECT_FALSE(IsRefused(name, "aside")) << "It was never written.";
  }
  EXPECT_FALSE(IsRefused(4));
}

TEST_F(ObjectRecordTest, ALoadAfterARestoreReplaysAsRules6JudgedIt) {
  rules = 6;
  Commit({Take({1, 2})});
  Commit({Restore("sales", 1, 1, 1)});
  Commit({Take({3})});
  db.RestartFromCheckpoint();
  Commit({Take({1})});
  pb::Operation exported = Take({4}, /*must_be_new=*/false);
  exported.set_may_copy_rows(true);
  Commit({exported});
  EXPECT_EQ(varve::testing::CodeOf([&] { Commit({Take({2})}); }), "55000");
}

TEST_F(ObjectRecordTest, WhatIsForgottenGoesOnceNoKeptVersionHasIt) {
  const Version loaded = Commit({Take({1, 2, 3})});
  Commit({Forget(1), Forget(2), Take({2}, /*must_be_new=*/false)});
  EXPECT_EQ(Record()->At(loaded).Entries().size(), 3);
  db.Age(2h);
  EXPECT_EQ(Record()->At(loaded).Entries().size(), 1);
  EXPECT_EQ(Record()->Entries().size(), 2);
}

TEST_F(ObjectRecordTest, ACheckpointKeepsWhereAChangedCloneCameFrom) {
  Commit({Clone("trial", 1, db.replica.version())});
  Commit({Truncate("trial", 2)});
  Load();
  db.RestartFromCheckpoint();
  const auto publish = [&] { Commit({Drop("sales", 1), Rename("trial", 2, "sales")}); };
  EXPECT_EQ(varve::testing::CodeOf(publish), "55000");
  rules = 6;
  EXPECT_NO_THROW(publish());
}

TEST_F(ObjectRecordTest, AChangedCloneMayTakeItsSourcesNameOnceThatHasLeftRetention) {
  Commit({Clone("trial", 1, db.replica.version())});
  Commit({Truncate("trial", 2)});
  Load();
  const auto publish = [&] { Commit({Rename("trial", 2, "sales")}); };
  db.Age(2h);
  Commit({Drop("sales", 1)});
  db.Age(1s);
  EXPECT_EQ(varve::testing::CodeOf(publish), "55000");
  db.Age(2h);
  EXPECT_NO_THROW(publish());
}

TEST_F(ObjectRecordTest, WritesOfAnEarlierReleaseReplayAsTheyDid) {
  rules = 3;
  const Version loaded = Commit({Take({1, 2})});
  const Version forgot = Commit({Forget(1)});
  EXPECT_FALSE(Record()->At(loaded).Find({1, 1}));
  Commit({Restore("sales", 1, 1, 1)});
  Commit({Take({3})}, forgot);
  Commit({Drop("sales", 1), Create("sales")});
  EXPECT_TRUE(Record()->Entries().empty());
}

TEST_F(ObjectRecordTest, ALoadAfterARestoreReplaysAsRules4JudgedIt) {
  rules = 4;
  Load();
  const Version before = db.replica.version();
  pb::Operation copy = Append("sales", 1, File(db.NewFileId()));
  copy.set_may_copy_rows(true);
  for (const pb::Operation& operation : {Take({1}), Restore("sales", 1, 1, before), copy}) Commit({operation});
  rules = 6;
  EXPECT_EQ(varve::testing::CodeOf([&] { Commit({Take({1})}); }), "55000");
  rules = 4;
  EXPECT_EQ(Commit({Take({1})}), before + 4);
}

TEST_F(ObjectRecordTest, AnUpgradeByRules4LeavesTheDoubtsThatItDid) {
  rules = 3;
  Commit({Rename("sales", 1, "old")});
  Commit({Drop("old", 1), Create("old")});
  Commit({Take({1}, true, "old")});
  Upgrade(4);
  Commit({Create("sales")});
  Load();
  EXPECT_NO_THROW(Commit({Take({1})}));
}

TEST_F(ObjectRecordTest, WithoutRoomNewObjectsAreRefusedAndOthersLeaveAGap) {
  pb::Operation all = Take({});
  for (uint64_t name = 1; name <= ObjectRecords::kMostEntries; ++name) Add(all, name);
  Commit({Clone("trial", 1, Commit({all}))});
  constexpr uint64_t kNew = ObjectRecords::kMostEntries + 1;
  EXPECT_EQ(varve::testing::CodeOf([&] { Commit({Take({kNew})}); }), "54000");
  EXPECT_FALSE(Record()->Find(ObjectRecord::kGap));
  Commit({Take({kNew}, /*must_be_new=*/false)});
  EXPECT_TRUE(Record()->Find(ObjectRecord::kGap));
  EXPECT_TRUE(Record("trial")->Find({1, 1}));

  Commit({Drop("sales", 1), Drop("trial", 2), Create("fresh")});
  db.Age(2h);
  Commit({Take({kNew}, true, "fresh")});
}

TEST_F(ObjectRecordTest, LapsedObjectsThatMakeRoomLeaveAGapUntilAMark) {
  Commit({Take({1})});
  Commit({Drop("sales", 1), Create("sales")});
  Load();
  constexpr uint64_t kMany = LapsedObjects::kMostEntries * 2 / 3;
  for (const std::string table : {"first", "second"}) {
    Commit({Create(table)});
    pb::Operation many = Take({}, true, table);
    for (uint64_t name = 1; name <= kMany; ++name) Add(many, name);
    Commit({many, Drop(table, Now(table)->definition().id)});
  }
  db.RestartFromCheckpoint();
  for (const std::string table : {"first", "second"}) {
    Commit({Create(table)});
    EXPECT_FALSE(IsRefused(1, table));
    Commit({Truncate(table, Now(table)->definition().id)});
  }
  for (const std::string table : {"sales", "first", "second"}) {
    EXPECT_TRUE(IsRefused(1, table));
    EXPECT_EQ(IsRefused(kMany + 1, table), table == "first");
  }
  pb::Operation mark = Take({1}, /*must_be_new=*/false, "first");
  Add(mark, 0, /*tag=*/0);
  Commit({mark});
  EXPECT_FALSE(IsRefused(kMany + 1, "first"));
}

TEST_F(ObjectRecordTest, ANameKeepsWhatItsRenamedTableLoadedAfterTheFamilyHasForgottenIt) {
  Upgrade();
  Commit({Take({1})});
  Commit({Rename("sales", 1, "aside")});
  pb::Operation replacement = Create("aside");
  replacement.set_keeps_grants(true);
  pb::Operation rows_of_query = On("aside", 0, "CREATE TABLE AS");
  rows_of_query.mutable_append()->mutable_objects();
  Commit({Drop("aside", 1), replacement, rows_of_query});
  db.Age(2h);
  pb::Write create;
  pb::Write drop;
  for (size_t i = 0; i <= kMaxForgottenNames; ++i) {
    *create.add_operations() = Create(std::to_string(i));
    if (i > 0) *drop.add_operations() = Drop(std::to_string(i), 3 + i);
  }
  db.Commit(create);
  db.Commit(drop);
  db.Age(2h);
  db.RestartFromCheckpoint();
  ASSERT_EQ(db.replica.state().tables.families().Of(KeyOf({.name = "sales"})), 0);

  Commit({Create("sales")});
  Commit({Truncate("sales", Now("sales")->definition().id)});
  EXPECT_TRUE(IsRefused(1));
  EXPECT_FALSE(IsRefused(2));
  Commit({Drop("aside", 2)});
  EXPECT_TRUE(IsRefused(1));
}

TEST_F(ObjectRecordTest, ByRules6ANameInUseKeepsItsLastRecordWhileThoseOfOthersMakeRoom) {
  rules = 6;
  Commit({Take({1})});
  Commit({Drop("sales", 1), Create("sales")});
  for (const std::string table : {"first", "second"}) {
    Commit({Create(table)});
    pb::Operation many = Take({}, true, table);
    for (uint64_t name = 1; name <= EarlierTables::kMostSpareEntries; ++name) Add(many, name);
    Commit({many, Drop(table, Now(table)->definition().id)});
  }
  const auto records_of = [&](const std::string& table) {
    return db.replica.state().earlier_tables->Of({"", table}).size();
  };
  db.Age(1s);
  EXPECT_EQ(records_of("first"), 1);
  db.Age(2h);
  db.RestartFromCheckpoint();
  EXPECT_EQ(records_of("sales"), 1);
  EXPECT_EQ(records_of("first"), 0);
  EXPECT_EQ(records_of("second"), 1);
}

TEST_F(ObjectRecordTest, ByRules6AReplacementTakesTheSameRecordsBackAfterACheckpoint) {
  rules = 6;
  const auto earlier_after_replacement = [&](const std::string& table, bool restarts) {
    Commit({Create(table)});
    const Version loaded = Commit({Take({1}, true, table)});
    const TableId dropped = Now(table)->definition().id;
    Commit({Drop(table, dropped)});
    pb::Operation undrop = Clone(table, dropped, loaded);
    undrop.mutable_clone()->set_undrop(true);
    Commit({undrop});
    const TableId id = Now(table)->definition().id;
    if (restarts) db.RestartFromCheckpoint();
    pb::Operation replacement = Create(table);
    replacement.set_keeps_grants(true);
    pb::Operation rows_of_query = On(table, 0, "CREATE TABLE AS");
    rows_of_query.mutable_append()->mutable_objects();
    Commit({Drop(table, id), replacement, rows_of_query});
    EXPECT_TRUE(Record(table)->Find({1, 1}));
    return db.replica.state().earlier_tables->Of({"", table}).size();
  };
  EXPECT_EQ(earlier_after_replacement("running", false), 1);
  EXPECT_EQ(earlier_after_replacement("restarted", true), 1);
}

}  // namespace
}  // namespace varve::catalog
