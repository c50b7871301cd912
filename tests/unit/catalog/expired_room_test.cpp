// The limits on tables and on loaded objects must not rest on which expired tables the catalog still knows.
#include "catalog/limits.h"
#include "catalog/state/state.h"
#include "writes.h"

namespace varve::catalog {
namespace {

constexpr uint32_t kRulesOfRelease04 = 6;

class ExpiredRoomTest : public ::testing::Test {
 protected:
  Version Commit(pb::Write write) {
    write.set_rules(rules_);
    write.set_base_version(db_.replica.version());
    return db_.Commit(write);
  }

  std::string Try(std::initializer_list<pb::Operation> operations) {
    return ErrorOf([&] { Commit(WriteOf(operations)); });
  }

  void Upgrade() {
    pb::Command upgrade;
    upgrade.mutable_open_lease()->set_token(1000);
    upgrade.mutable_open_lease()->set_rules(rules_ = kRules);
    db_.Log(upgrade);
  }

  void FillWithTables(size_t total) {
    pb::Write write;
    for (size_t i = known(); i < total; ++i) *write.add_operations() = Create(fmt::format("filler{}", i));
    Commit(write);
  }

  static pb::Operation Load(const std::string& table, TableId id, uint64_t count) {
    pb::Operation operation = On(table, id, "LOAD");
    pb::ObjectChange& change = *operation.mutable_append()->mutable_objects();
    change.set_must_be_new(true);
    for (uint64_t name = 1; name <= count; ++name) {
      for (const uint64_t word : {name, id, uint64_t{7}}) change.add_taken(word);
    }
    return operation;
  }

  // Table 2 loads one object and expires. It stays known if it has had the name of table 1, in whose past it has a say.
  void ExpireTable(bool stays_known) {
    const std::string name = stays_known ? "sales" : "unrelated";
    Commit(WriteOf({Create("sales"), SetRetention("sales", 0, 1000h), Create("other")}));
    Commit(WriteOf({Rename("sales", 1, "old"), Rename("other", 2, name), Load(name, 2, 1)}));
    Commit(WriteOf({Drop(name, 2)}));
    db_.Age(2h);
  }

  size_t known() const { return db_.replica.state().tables.size(); }

  LocalCatalog db_{1h};
  uint32_t rules_ = kRulesOfRelease04;
};

using ::testing::AssertionResult;

AssertionResult StopsTheReplay(const std::string& error) {
  return AssertionResult(error.starts_with("55000") && error.contains("Start the earlier release again")) << error;
}

TEST_F(ExpiredRoomTest, AnOldWriteIsReplayedAtTheLimitIfNoTableHasExpired) {
  FillWithTables(kMaxTables - 1);
  EXPECT_EQ(Try({Create("last")}), "ok");
  EXPECT_EQ(Try({Create("more")}).substr(0, 5), "54000");
}

TEST_F(ExpiredRoomTest, TheReplayStopsIfTheEarlierReleaseMayHaveKeptATable) {
  ExpireTable(/*stays_known=*/false);
  ASSERT_EQ(known(), 1);
  FillWithTables(kMaxTables - 1);
  EXPECT_EQ(Try({SetRetention("old", 1, 999h)}), "ok");
  const Blobs checkpoint = db_.replica.Save();
  EXPECT_TRUE(StopsTheReplay(Try({Create("last")})));

  // A checkpoint tells which tables were known.
  db_.replica = Catalog::Load(checkpoint);
  pb::Write write = WriteOf({Create("last")});
  write.set_rules(rules_);
  pb::Batch batch;
  *batch.add_commands() = db_.CommitCommand(write);
  EXPECT_EQ(db_.replica.Apply(db_.replica.slot() + 1, batch).front().error_code(), "");
}

TEST_F(ExpiredRoomTest, TheReplayStopsIfTheEarlierReleaseMayHaveForgottenATable) {
  ExpireTable(/*stays_known=*/true);
  ASSERT_EQ(known(), 2);
  FillWithTables(kMaxTables);
  EXPECT_TRUE(StopsTheReplay(Try({Create("more")})));
}

TEST_F(ExpiredRoomTest, TheReplayStopsIfAnExpiredTablesObjectsMayHaveDecidedALoad) {
  ExpireTable(/*stays_known=*/false);
  EXPECT_EQ(Try({Load("old", 1, 10)}), "ok");
  EXPECT_TRUE(StopsTheReplay(Try({Create("big"), Load("big", 0, ObjectRecords::kMostEntries - 10)})));
}

TEST_F(ExpiredRoomTest, AnExpiredTableTakesNoRoomAfterTheUpgrade) {
  ExpireTable(/*stays_known=*/true);
  Upgrade();
  ASSERT_EQ(known(), 2);
  EXPECT_EQ(db_.replica.state().object_records.Counted().present(), 0);
  FillWithTables(kMaxTables);
  EXPECT_EQ(Try({Create("last")}), "ok");
  EXPECT_EQ(Try({Create("more")}).substr(0, 5), "54000");
}

}  // namespace
}  // namespace varve::catalog
