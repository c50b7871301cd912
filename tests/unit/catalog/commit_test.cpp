#include "catalog/limits.h"
#include "writes.h"

namespace varve::catalog {
namespace {

pb::Operation OnWarehouse(pb::Warehouse* (pb::Operation::*kind)(), const std::string& name, uint32_t size = 1) {
  pb::Operation operation;
  (operation.*kind)()->set_name(name);
  (operation.*kind)()->set_size(size);
  return operation;
}

constexpr auto kCreate = &pb::Operation::mutable_create_warehouse;
constexpr auto kAlter = &pb::Operation::mutable_alter_warehouse;
constexpr auto kDrop = &pb::Operation::mutable_drop_warehouse;

class CommitTest : public ::testing::Test {
 protected:
  CommitTest() { db.Commit(WriteOf({Create("Sales")})); }

  std::string Try(std::initializer_list<pb::Operation> operations) {
    return CodeOf([&] { db.Commit(WriteOf(operations)); });
  }
  pb::Write Load(FileId file) { return WriteOf({Append("sales", 1, File(file))}); }
  FileIds Current(const std::string& table) { return FilesAt(*db.Pin(), table, db.replica.version()); }

  void CloseLease() {
    pb::Command command;
    command.set_lease(db.lease);
    command.mutable_close_lease();
    db.Log(command);
  }

  LocalCatalog db{1h};
};

TEST_F(CommitTest, RefusesBadOperationsWithTheirSqlstate) {
  pb::Operation other_schema = Create("t");
  other_schema.mutable_table()->set_schema("other");
  pb::Operation twin_columns = Create("t");
  *twin_columns.mutable_create_table()->add_columns() = twin_columns.create_table().columns(0);
  pb::Operation bad_cluster = Create("t");
  bad_cluster.mutable_create_table()->mutable_options()->add_cluster_by(2);

  EXPECT_EQ(Try({Create("SALES")}), "42P07");
  EXPECT_EQ(Try({Drop("missing", 7)}), "42P01");
  EXPECT_EQ(Try({other_schema}), "3F000");
  EXPECT_EQ(Try({twin_columns}), "42701");
  EXPECT_EQ(Try({bad_cluster}), "42703");
  EXPECT_EQ(Try({Create(std::string(kMaxNameBytes + 1, 'n'))}), "54000");
  EXPECT_EQ(Try({SetRetention("sales", 1, -1s)}), "22023");
  EXPECT_EQ(Try({On("sales", 1, "?")}), "0A000");
  EXPECT_EQ(db.replica.version(), 1);
}

TEST_F(CommitTest, IsAllOrNothing) {
  const FileId file = db.NewFileId();
  EXPECT_EQ(Try({Create("new"), Append("sales", 1, File(file)), Drop("missing", 7)}), "42P01");
  EXPECT_EQ(db.Pin()->ListTables(1).size(), 1);
  EXPECT_EQ(db.Commit(Load(file)), 2);
}

TEST_F(CommitTest, NeverWritesToAnotherTableOfTheSameName) {
  db.Commit(WriteOf({Drop("sales", 1), Create("sales")}));
  EXPECT_EQ(CodeOf([&] { db.Commit(Load(db.NewFileId())); }), "40001");
}

TEST_F(CommitTest, ConflictsOnlyIfItReadWhatChangedEvenAfterThatHistoryExpired) {
  pb::Write reading = Load(db.NewFileId());
  reading.set_base_version(1);
  reading.add_reads()->set_table_id(1);
  pb::Write blind = Load(db.NewFileId());
  blind.set_base_version(1);
  db.Commit(WriteOf({Truncate("sales", 1)}));
  db.Age(2h);
  EXPECT_EQ(CodeOf([&] { db.Commit(reading); }), "40001");
  EXPECT_EQ(db.Commit(blind), 3);
}

TEST_F(CommitTest, ChangesOnlyTheNamedOptions) {
  pb::Operation file_rows = On("sales", 1, "ALTER TABLE");
  file_rows.mutable_set_options()->set_file_rows(true);
  file_rows.mutable_set_options()->mutable_options()->set_file_rows(5);
  db.Commit(WriteOf({SetRetention("sales", 1, 3s)}));
  db.Commit(WriteOf({file_rows}));
  const TableDefinition table = db.Pin()->ListTables(3).front();
  EXPECT_EQ(table.name.name, "Sales");
  EXPECT_EQ(table.options.retention_us(), 3'000'000);
  EXPECT_EQ(table.options.file_rows(), 5);
  EXPECT_EQ(db.Pin()->ListTables(2).front().options.file_rows(), 0);
}

TEST_F(CommitTest, ARepeatedCommandGetsItsFirstOutcome) {
  pb::Command refused = db.CommitCommand(WriteOf({Create("sales")}));
  pb::Command drop = db.CommitCommand(WriteOf({Drop("sales", 1)}));
  drop.mutable_commit()->set_oldest_awaited(refused.commit().sequence());
  EXPECT_EQ(db.Log(refused).error_code(), "42P07");
  EXPECT_EQ(db.Log(drop).version(), 2);
  db.RestartFromCheckpoint();
  EXPECT_EQ(db.Log(drop).version(), 2);
  EXPECT_EQ(db.Log(refused).error_code(), "42P07");

  db.Commit(WriteOf({Create("other")}));
  EXPECT_EQ(db.Log(refused).error_code(), "40003");
  EXPECT_EQ(db.replica.version(), 3);
}

TEST_F(CommitTest, AClosedLeaseCommitsNothing) {
  const pb::Command late = db.CommitCommand(WriteOf({Create("late")}));
  CloseLease();
  const pb::Outcome outcome = db.Log(late);
  EXPECT_TRUE(outcome.lease_closed());
  EXPECT_EQ(outcome.error_code(), "40003");
  EXPECT_EQ(db.replica.version(), 1);
}

TEST_F(CommitTest, ARequestIdOutlivesLeaseTableAndRetentionForAWeek) {
  pb::Write write = Load(db.NewFileId());
  write.set_request_id("load-1");
  write.set_request_digest("digest");
  const auto before = db.Pin();
  db.Commit(write);
  EXPECT_FALSE(before->FindRequest("load-1"));
  db.Commit(WriteOf({Drop("sales", 1)}));
  CloseLease();
  db.OpenLease();
  db.Age(kRequestIdLifetime - 1s);
  db.RestartFromCheckpoint();

  const pb::Outcome repeat = db.Log(db.CommitCommand(write));
  EXPECT_TRUE(repeat.repeated());
  EXPECT_EQ(repeat.version(), 2);
  EXPECT_EQ(db.Pin()->FindRequest("load-1")->digest, "digest");
  pb::Write other = WriteOf({Create("other")});
  other.set_request_id("load-1");
  EXPECT_EQ(CodeOf([&] { db.Commit(other); }), "22023");
  db.Age(1s);
  EXPECT_EQ(db.Commit(other), 4);
}

TEST_F(CommitTest, OnlyOneTryGoesOnWithABatchForAWeek) {
  const auto go_on = [&](uint64_t try_id) {
    pb::Write write = Load(db.NewFileId());
    write.mutable_batch()->set_request_version(1);
    write.mutable_batch()->set_try_id(try_id);
    for (const uint64_t next : {try_id, uint64_t{1}}) write.mutable_batch()->add_next_writes(next);
    return db.Commit(write);
  };
  EXPECT_EQ(go_on(7), 2);
  db.Age(kRequestIdLifetime - 1s);
  db.RestartFromCheckpoint();
  EXPECT_EQ(CodeOf([&] { go_on(8); }), "25P01");
  EXPECT_EQ(go_on(7), 3);
  db.Age(1s);
  EXPECT_EQ(go_on(8), 4);
}

TEST_F(CommitTest, TheOldestLaterMilestonesMakeRoomForNewOnes) {
  for (const std::string id : {"a", "b", "c"}) {
    pb::Write write = Load(db.NewFileId());
    write.set_request_id(id);
    write.set_later_milestones(std::string(kMaxLaterMilestoneBytes / 2, id[0]));
    db.Commit(write);
  }
  db.RestartFromCheckpoint();
  EXPECT_FALSE(db.Pin()->FindRequest("a")->later_milestones);
  EXPECT_EQ(db.Pin()->FindRequest("b")->later_milestones->back(), 'b');
  EXPECT_EQ(db.Pin()->FindRequest("c")->later_milestones->back(), 'c');
}

TEST_F(CommitTest, AFileIsCommittedOrGivenUpButNeverBoth) {
  const FileId committed = db.NewFileId();
  const FileId abandoned = db.NewFileId();
  db.Commit(Load(committed));
  pb::Command give_up;
  give_up.mutable_give_up()->add_ids(committed);
  give_up.mutable_give_up()->add_ids(abandoned);
  db.Log(give_up);
  EXPECT_EQ(db.replica.Condemned(9), FileIds{abandoned});

  pb::Command forget;
  forget.mutable_forget()->add_ids(abandoned);
  db.Log(forget);
  EXPECT_EQ(db.replica.Condemned(9), FileIds{});
  EXPECT_TRUE(db.replica.MaySweep(abandoned)) << "a late PUT may still land";
  EXPECT_EQ(CodeOf([&] { db.Commit(Load(abandoned)); }), "40001");
  EXPECT_EQ(CodeOf([&] { db.Commit(Load(committed)); }), "40001");
  EXPECT_EQ(Current("sales"), FileIds{committed});
}

TEST_F(CommitTest, SweepsAnUploadOnlyOnceNoCommitCanNameIt) {
  const Catalog lagging = db.replica;
  const FileId committed = db.NewFileId();
  const FileId slow = db.NewFileId();
  db.Age(1000h);
  EXPECT_FALSE(db.replica.MaySweep(committed));
  db.Commit(Load(committed));
  CloseLease();
  db.OpenLease();

  EXPECT_TRUE(db.replica.MaySweep(slow));
  EXPECT_EQ(CodeOf([&] { db.Commit(Load(slow)); }), "40001");
  EXPECT_FALSE(db.replica.MaySweep(committed));
  EXPECT_FALSE(lagging.MaySweep(committed));
  EXPECT_FALSE(lagging.MaySweep(db.NewFileId())) << "its lease is news to this copy";
}

TEST_F(CommitTest, AStepOfTheAutoscalerCountsOnlyOnTheWarehouseThatItSaw) {
  const auto step = [](uint64_t revision, uint32_t size) {
    pb::Operation operation = OnWarehouse(kAlter, "main", size);
    operation.mutable_alter_warehouse()->set_revision(revision);
    return operation;
  };
  EXPECT_EQ(Try({step(0, 8)}), "40001");
  pb::Operation range = OnWarehouse(kAlter, "main", 4);
  range.mutable_alter_warehouse()->set_max_size(6);
  EXPECT_EQ(Try({range}), "ok");
  EXPECT_EQ(Try({step(1, 8)}), "ok");
  EXPECT_EQ(Try({step(1, 5)}), "40001");
  EXPECT_EQ(db.Pin()->Warehouses().at(0).size(), 6);
  EXPECT_EQ(Try({OnWarehouse(kAlter, "main", 5)}), "ok");
  EXPECT_EQ(Try({step(3, 6)}), "40001");
}

TEST_F(CommitTest, KeepsWarehousesWithinTheirLimits) {
  EXPECT_EQ(Try({OnWarehouse(kCreate, "../x")}), "42602");
  EXPECT_EQ(Try({OnWarehouse(kCreate, "")}), "42602");
  EXPECT_EQ(Try({OnWarehouse(kCreate, "MAIN")}), "42710");
  EXPECT_EQ(Try({OnWarehouse(kAlter, "main", 0)}), "22023");
  EXPECT_EQ(Try({OnWarehouse(kAlter, "main", kMaxWarehouseSize + 1)}), "54000");
  EXPECT_EQ(Try({OnWarehouse(kAlter, "etl")}), "42704");
  EXPECT_EQ(Try({OnWarehouse(kDrop, "Main")}), "42501");

  const auto before = db.Pin();
  const uint64_t revision = db.replica.warehouse_revision();
  EXPECT_EQ(Try({OnWarehouse(kCreate, "ETL", 8), OnWarehouse(kAlter, "main", kMaxWarehouseSize)}), "ok");
  db.RestartFromCheckpoint();
  EXPECT_GT(db.replica.warehouse_revision(), revision);
  EXPECT_EQ(db.Pin()->Warehouses().at(0).name(), "etl");
  EXPECT_EQ(db.Pin()->Warehouses().at(1).size(), kMaxWarehouseSize);
  EXPECT_EQ(before->Warehouses().at(0).size(), 4);
  EXPECT_EQ(Try({OnWarehouse(kDrop, "etl")}), "ok");
  EXPECT_EQ(db.replica.warehouses().size(), 1);
}

TEST_F(CommitTest, HistoryHasOneRowForEachTableOfAVersion) {
  db.Commit(Load(db.NewFileId()));
  pb::Write write = WriteOf({Truncate("sales", 1), Create("t"), Append("t", 0, File(db.NewFileId()))});
  write.set_user_name("etl");
  db.Commit(write);
  db.Age(1h);

  const std::vector<HistoryEntry> history = db.Pin()->History();
  ASSERT_EQ(history.size(), 4);
  EXPECT_FALSE(history[1].readable);
  EXPECT_TRUE(history[2].readable);
  EXPECT_EQ(history[2].rows_removed, 10);
  EXPECT_EQ(history[3].version, 3);
  EXPECT_EQ(history[3].operation, "CREATE TABLE, LOAD");
  EXPECT_EQ(history[3].user_name, "etl");
  EXPECT_EQ(history[3].rows_added, 10);
}

TEST_F(CommitTest, ATransactionSeesItsOwnWritesAndNobodyElseDoes) {
  const FileId old_file = db.NewFileId();
  const FileId new_file = db.NewFileId();
  db.Commit(WriteOf({Append("sales", 1, File(old_file, "c", "d"))}));
  const auto base = db.Pin(PinScope::kAllTables);
  db.Commit(Load(db.NewFileId()));

  const auto own = WithUncommitted(base, WriteOf({Append("sales", 1, File(new_file, "0", "1")), Create("a")}));
  const auto sales = own->FindTable({.name = "sales"}, own->now());
  EXPECT_EQ(IdsOf(sales->Prune({})), (FileIds{old_file, new_file}));
  EXPECT_EQ(sales->row_count(), 20);
  EXPECT_EQ(sales->Summarize(1).min(), "0");
  EXPECT_GE(sales->Summarize(1).max(), "d");
  EXPECT_FALSE(sales->last_change());
  EXPECT_EQ(own->ListTables(own->now()).front().name.name, "a");
  EXPECT_EQ(FilesAt(*own, "sales", 1), FileIds{});
  EXPECT_EQ(FilesAt(*own, "sales", 2), FileIds{old_file});
  EXPECT_EQ(own->ListTables(2).size(), 1);
  EXPECT_EQ(FilesAt(*base, "sales", 2), FileIds{old_file});
  EXPECT_EQ(FilesAt(*WithUncommitted(base, WriteOf({Truncate("sales", 1)})), "sales", kStaged), FileIds{});
  EXPECT_FALSE(WithUncommitted(base, WriteOf({Drop("sales", 1)}))->FindTable({.name = "sales"}, kStaged));
  EXPECT_EQ(CodeOf([&] { WithUncommitted(base, WriteOf({Create("sales")})); }), "42P07");
}

TEST_F(CommitTest, RefusesDamagedAndNewerFormats) {
  EXPECT_EQ(CodeOf([&] { Catalog::Load({}); }), "XX001");
  EXPECT_EQ(CodeOf([&] { Catalog::Load({MakeBlob("\xff")}); }), "XX001");

  pb::Batch batch;
  batch.add_commands()->mutable_unknown_fields()->AddVarint(99, 1);
  const Slot slot = db.replica.slot();
  EXPECT_EQ(CodeOf([&] { db.replica.Apply(slot + 1, batch); }), "0A000");
  EXPECT_EQ(db.replica.slot(), slot);
}

TEST(DataKeyTest, ParsesOnlyItsOwnSpelling) {
  const FileId file = MakeFileId(kMaxLease, 12);
  const std::string key = DataKey(file);
  EXPECT_EQ(ParseDataKey(key), file);
  EXPECT_TRUE(key.starts_with(kDataPrefix));
  for (const std::string& other : {"/" + key, key + ".tmp", key.substr(1), std::string("log/12"), std::string()}) {
    EXPECT_FALSE(ParseDataKey(other)) << other;
  }
}

}  // namespace
}  // namespace varve::catalog
