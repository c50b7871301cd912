#include <atomic>
#include <thread>

#include "catalog/files/index_node.h"
#include "catalog/limits.h"
#include "catalog/tables/view_ties.h"
#include "writes.h"

namespace varve::catalog {
namespace {

// Version 1 of table t has one file, and retention is an hour.
class RetentionTest : public ::testing::Test {
 protected:
  RetentionTest() { db.Commit(WriteOf({Create("t"), Append("t", 0, File(file))})); }

  Version Replace() { return db.Commit(WriteOf({Truncate("t", 1), Append("t", 1, File(db.NewFileId()))})); }
  std::string Read(Version at) {
    return ErrorOf([&] { FilesAt(*db.Pin(), "t", at); });
  }
  FileIds Condemned() const { return db.replica.Condemned(100); }

  LocalCatalog db{1h};
  const FileId file = db.NewFileId();
};

TEST_F(RetentionTest, AVersionAgesFromItsReplacement) {
  db.Age(24h);
  Replace();
  db.Age(1h - 1us);
  EXPECT_EQ(Read(1), "ok");
  EXPECT_EQ(Condemned(), FileIds{});
  db.Age(1us);
  EXPECT_EQ(Read(1), "72000 version 1 of table \"t\" has left retention; the oldest readable version is 2");
  EXPECT_EQ(Condemned(), FileIds{file});
  db.Age(1000h);
  EXPECT_EQ(Read(2), "ok");
  EXPECT_TRUE(Read(3).starts_with("22023"));
}

// A round that looked at each pair of them would take minutes and gigabytes.
TEST_F(RetentionTest, AViewStaysTiedAfterARestart) {
  pb::Operation view = Create("v");
  view.mutable_create_table()->set_kind(pb::VIEW);
  view.mutable_create_table()->set_view_query(std::string(kTiedMark) + "FROM t");
  *view.mutable_create_table()->mutable_options()->add_sources() = ViewTies::Live({.name = "t"});
  pb::Write write = WriteOf({view});
  write.set_base_version(db.Pin()->version());
  db.Commit(write);
  db.Age(2h);
  db.RestartFromCheckpoint();
  pb::Operation rename = On("t", 1, "RENAME");
  rename.mutable_rename()->set_name("u");
  const Version renamed = db.Commit(WriteOf({rename}));
  EXPECT_EQ(db.Pin()->FindTable({.name = "v"}, renamed)->definition().options.sources(0).name(), "u");
}

TEST_F(RetentionTest, ManyViewsKeepTheirPastWithAViewThatIsOftenReplaced) {
  constexpr int kMany = 30'000;
  const auto view = [](const std::string& name, const std::string& source) {
    pb::Operation operation = Create(name);
    pb::Operation::CreateTable& create = *operation.mutable_create_table();
    create.set_kind(pb::VIEW);
    create.set_view_query("FROM " + source);
    *create.mutable_options()->add_sources() = On(source, 0, "").table();
    return operation;
  };
  const auto id_of = [&](const std::string& name) {
    const auto snapshot = db.Pin();
    return snapshot->FindTable({kDefaultSchema, name}, snapshot->version())->definition().id;
  };
  pb::Write readers = WriteOf({view("today", "none")});
  for (int i = 0; i < kMany; ++i) *readers.add_operations() = view(fmt::format("v{}", i), "today");
  const Version made = db.Commit(readers);
  db.Commit(WriteOf({Drop("v0", id_of("v0")), SetRetention("t", 1, 10h)}));
  for (int i = 0; i < kMany; ++i)
    db.Commit(WriteOf({Drop("today", id_of("today")), view("today", i == kMany / 3 ? "t" : "none")}));
  db.Commit(WriteOf({Drop("v1", id_of("v1"))}));
  db.Age(2h);
  const auto read = [&](const std::string& name) {
    return CodeOf([&] { db.Pin()->FindTable({kDefaultSchema, name}, made); });
  };
  EXPECT_EQ(read("v0"), "72000");
  EXPECT_EQ(read("v1"), "ok");
}

TEST_F(RetentionTest, ADroppedTableHasTheRetentionThatItsLastTransactionSet) {
  db.Commit(WriteOf({SetRetention("t", 1, 10h), Drop("t", 1)}));
  db.RestartFromCheckpoint();
  db.Age(9h);
  EXPECT_EQ(Read(1), "ok");
  db.Age(1h);
  EXPECT_EQ(Condemned(), FileIds{file});
}

TEST_F(RetentionTest, ARunningQueryKeepsItsFilesWhileNewOnesAreRefused) {
  Replace();
  const FileId second = FilesAt(*db.Pin(), "t", 2).front();
  Replace();
  auto running = db.Pin();
  const auto table = running->FindTable({.name = "t"}, 1);
  db.Age(100h);

  EXPECT_TRUE(Read(1).starts_with("72000"));
  EXPECT_EQ(IdsOf(table->Prune({})), FileIds{file});
  EXPECT_EQ(FilesAt(*running, "t", 1), FileIds{file});
  EXPECT_EQ(Condemned(), FileIds{second}) << "a pin keeps one version, not all since";
  ASSERT_EQ(db.registry.Pins().size(), 1);
  EXPECT_EQ(db.registry.Pins().front().version, 1);
  running.reset();
  db.Age(0s);
  EXPECT_EQ(Condemned(), (FileIds{file, second}));
}

TEST_F(RetentionTest, CondemnsNothingThatALeaseHasNotSeenExpire) {
  Replace();
  db.Round(0s);
  db.Hold();
  const auto unreported = db.Pin();
  unreported->FindTable({.name = "t"}, 1);
  db.Round(2h);
  db.Round(2h);
  EXPECT_TRUE(Read(1).starts_with("72000"));
  EXPECT_EQ(Condemned(), FileIds{});
}

TEST_F(RetentionTest, AStatementFindsItsTablesUnderNoRetentionAtAll) {
  db.Commit(WriteOf({SetRetention("t", 1, 0s)}));
  const auto statement = db.Pin();
  const auto dawdler = db.Pin();
  const auto transaction = db.Pin(PinScope::kAllTables);
  db.Commit(WriteOf({Drop("t", 1)}));
  db.Round(10h);  // The first after an outage.
  db.Age(kLookupGrace);
  EXPECT_EQ(FilesAt(*statement, "t", 2), FileIds{file});
  db.Age(100h);
  EXPECT_EQ(CodeOf([&] { FilesAt(*dawdler, "t", 2); }), "72000");
  EXPECT_EQ(FilesAt(*transaction, "t", 2), FileIds{file});
  EXPECT_EQ(transaction->ListTables(2).size(), 1);
}

TEST_F(RetentionTest, PinsTheLastSlotWhateverWasConfirmedBefore) {
  const Slot slot = db.registry.slot();
  Replace();
  const auto pin = [&] { return db.registry.Pin(slot, "test", PinScope::kTablesRead, nullptr); };
  EXPECT_EQ(pin()->version(), 2);
  db.Hold();
  EXPECT_EQ(pin()->version(), 2);
  db.RestartFromCheckpoint();
  EXPECT_EQ(pin()->version(), 2);
}

TEST_F(RetentionTest, IgnoresAHoldThatArrivesLate) {
  Replace();
  pb::Command late;
  late.set_lease(db.lease);
  *late.mutable_hold() = db.registry.MakeHold(db.registry.slot());
  const auto running = db.Pin();
  running->FindTable({.name = "t"}, 1);
  db.Age(2h);
  EXPECT_TRUE(db.Log(late).ignored());
  db.Round(1s);
  EXPECT_EQ(Condemned(), FileIds{});
}

TEST_F(RetentionTest, ASilentLeaseLosesItsPinsButGivesNoWrongAnswer) {
  const auto paused = db.Pin(PinScope::kAllTables);
  Replace();
  db.Hold();
  for (uint32_t round = 0; round < LocalCatalog::kSilentRounds; ++round) db.Round(100h);
  EXPECT_TRUE(db.replica.IsOpen(db.lease));
  EXPECT_EQ(Condemned(), FileIds{});
  db.Round(0s);
  EXPECT_FALSE(db.replica.IsOpen(db.lease));
  EXPECT_EQ(Condemned(), FileIds{file});
  db.OpenLease();
  EXPECT_EQ(CodeOf([&] { FilesAt(*paused, "t", 1); }), "72000");
}

TEST_F(RetentionTest, TwoReplicasCannotCountTheSameTime) {
  Replace();
  db.Round(0s);
  pb::Command round;
  round.mutable_round()->set_previous(db.replica.rounds());
  round.mutable_round()->set_elapsed_us(Duration(40min).count());
  EXPECT_FALSE(db.Log(round).ignored());
  EXPECT_TRUE(db.Log(round).ignored());
  db.wall += 1000h;
  db.Age(0s);
  EXPECT_EQ(Read(1), "ok");
}

TEST_F(RetentionTest, ADroppedTableKeepsItsRetentionAndIsThenRefused) {
  db.Commit(WriteOf({SetRetention("t", 1, 10h)}));
  db.Commit(WriteOf({Drop("t", 1)}));
  db.Commit(WriteOf({Create("t")}));
  db.Age(9h);
  EXPECT_EQ(FilesAt(*db.Pin(), "t", 1), FileIds{file});
  db.Age(1h);
  db.RestartFromCheckpoint();
  EXPECT_EQ(Condemned(), FileIds{file});
  EXPECT_TRUE(Read(2).ends_with("the oldest readable version is 3, which has no such table")) << Read(2);
  EXPECT_EQ(CodeOf([&] { db.Pin()->ListTables(2); }), "72000");
  EXPECT_TRUE(Read(3).starts_with("42P01"));
  EXPECT_EQ(Read(4), "ok");
}

TEST_F(RetentionTest, RefusesThePastOnceEvenItsNamesAreForgotten) {
  db.Commit(WriteOf({Create("kept")}));
  db.Commit(WriteOf({Drop("t", 1)}));
  pb::Write create;
  pb::Write drop;
  for (size_t i = 0; i < kMaxForgottenNames; ++i) {
    *create.add_operations() = Create(std::to_string(i));
    *drop.add_operations() = Drop(std::to_string(i), 3 + i);
  }
  db.Commit(create);
  db.Commit(drop);
  db.Age(1h);
  EXPECT_TRUE(Read(2).starts_with("72000"));
  EXPECT_TRUE(Read(3).starts_with("42P01"));
  EXPECT_EQ(FilesAt(*db.Pin(), "kept", 2), FileIds{});
}

TEST_F(RetentionTest, CollectsAHugeTableOverSeveralRounds) {
  pb::Operation append = Append("t", 1, File(db.NewFileId()));
  for (size_t i = 0; i < kMaxCondemnedPerStep; ++i) *append.mutable_append()->add_files() = File(db.NewFileId());
  db.Commit(WriteOf({append}));
  db.Commit(WriteOf({Drop("t", 1)}));
  db.Age(1h);
  EXPECT_EQ(db.replica.Condemned(SIZE_MAX).size(), kMaxCondemnedPerStep);
  EXPECT_TRUE(Read(2).starts_with("72000"));
  db.RestartFromCheckpoint();
  db.Round(0s);
  EXPECT_EQ(db.replica.Condemned(SIZE_MAX).size(), kMaxCondemnedPerStep + 2);
}

TEST_F(RetentionTest, CollectsScatteredFilesInStepsBetweenRounds) {
  constexpr size_t kSegments = 2 * kMaxRepacksPerStep + 1;
  db.Age(1h);
  const size_t before = db.replica.Condemned(SIZE_MAX).size();
  pb::Operation append = Append("t", 1, File(db.NewFileId()));
  pb::Operation remove = append;
  for (size_t i = 0; i < kSegments * kSegmentFiles; ++i) {
    const FileId file = db.NewFileId();
    *append.mutable_append()->add_files() = File(file);
    if (i % kSegmentFiles == 0) remove.mutable_rewrite()->add_removed()->set_id(file);
  }
  db.Commit(WriteOf({append}));
  db.Commit(WriteOf({remove}));
  db.Age(1h);
  pb::Batch collect;
  collect.add_commands()->mutable_collect();
  for (const size_t steps : {1, 2}) {
    EXPECT_EQ(db.replica.Condemned(SIZE_MAX).size(), before + steps * kMaxRepacksPerStep);
    db.replica = Catalog::Load(db.replica.Save());
    EXPECT_TRUE(db.replica.has_more_garbage());
    db.replica.Apply(db.replica.slot() + 1, collect);
  }
  EXPECT_EQ(db.replica.Condemned(SIZE_MAX).size(), before + kSegments);
  EXPECT_FALSE(db.replica.has_more_garbage());
}

TEST_F(RetentionTest, TimestampsRiseAndAnAnsweredTimeGetsNoOtherAnswer) {
  const Timestamp start = db.wall;
  db.wall += 10s;
  const auto early = db.Pin();
  Replace();
  db.wall += 10s;
  EXPECT_EQ(early->VersionAt(start + 20s), 2);
  EXPECT_EQ(FilesAt(*early, "t", 2).size(), 1);
  EXPECT_EQ(early->VersionAt(start - 1s), 0);
  EXPECT_EQ(early->VersionAt(start + 10s - 1us), 1);
  db.wall -= 1h;
  Replace();
  Replace();

  const auto snapshot = db.Pin();
  EXPECT_EQ(snapshot->VersionAt(start - 1h), 0);
  for (const Duration since : {-1s, 9s, 20s}) EXPECT_EQ(CodeOf([&] { snapshot->VersionAt(start + since); }), "22023");
  for (const HistoryEntry& entry : snapshot->History())
    EXPECT_EQ(snapshot->VersionAt(entry.committed_at), entry.version);
  EXPECT_EQ(CodeOf([&] { snapshot->VersionAt(start + 1h); }), "22023");
}

TEST_F(RetentionTest, RefusesTheTimesInWhichACommitMayNotHaveBeenShown) {
  const Timestamp start = db.wall;
  const auto log_that_it_was_shown_by = [&](Duration since) {
    pb::Batch batch;
    batch.set_timestamp_us((db.wall = start + since).time_since_epoch().count());
    batch.set_previous_shown_by_us(batch.timestamp_us());
    db.registry.Apply(db.replica.slot() + 1, batch);
    db.replica.Apply(db.replica.slot() + 1, batch);
  };
  db.wall = start + 10s;
  Replace();
  db.RestartFromCheckpoint();
  log_that_it_was_shown_by(20s);
  log_that_it_was_shown_by(30s);  // The slot before this one has no commit.
  db.RestartFromCheckpoint();
  const auto snapshot = db.Pin();
  EXPECT_EQ(snapshot->VersionAt(start + 10s - 1us), 1);
  for (const Duration since : {10s, 20s, 25s}) EXPECT_EQ(snapshot->VersionAt(start + since), 2);
  for (const Duration since : {10s + 1us, 20s - 1us})
    EXPECT_EQ(CodeOf([&] { snapshot->VersionAt(start + since); }), "22023");
}

TEST_F(RetentionTest, RefusesTheTimesThatAClockWhichWasAheadHasMadeAmbiguous) {
  const Timestamp start = db.wall;
  const auto at = [&](Duration since) { return CodeOf([&] { db.Pin()->VersionAt(start + since); }); };
  db.wall = start + 24h;
  db.Age(1s);
  db.wall = start + 24h + 5min;
  db.Age(1s);
  db.RestartFromCheckpoint();
  db.wall = start + 1min;
  db.Age(1s);
  EXPECT_EQ(db.Pin()->VersionAt(start + 30s), 1);
  db.RestartFromCheckpoint();
  Replace();
  db.wall = start + 10min;
  Replace();
  EXPECT_EQ(at(5min), "22023");

  db.wall = start + 25h;
  Replace();
  db.RestartFromCheckpoint();
  EXPECT_EQ(at(5min), "22023");
  const auto snapshot = db.Pin();
  EXPECT_EQ(snapshot->VersionAt(start + 1us), 1);
  EXPECT_EQ(snapshot->VersionAt(start + 24h + 30min), 3);
  for (const HistoryEntry& entry : snapshot->History())
    EXPECT_EQ(snapshot->VersionAt(entry.committed_at), entry.version);
}

TEST_F(RetentionTest, AStepBackMakesNoEarlierTimeAmbiguous) {
  const Timestamp start = db.wall;
  for (const Duration since : {10min, 12min, 14min, 16min, 13min}) {
    db.wall = start + since;
    Replace();
  }
  EXPECT_EQ(db.Pin()->VersionAt(start + 11min), 2);
}

TEST_F(RetentionTest, RefusesTheTimesThatComeAgainAfterAClockWasAheadForLong) {
  const Timestamp start = db.wall;
  for (const Duration since : {5min, 7min, 9min, 11min, 13min, 8min}) {
    db.wall = start + since;
    db.Age(1s);
  }
  Replace();
  EXPECT_EQ(CodeOf([&] { db.Pin()->VersionAt(start + 9min); }), "22023");
  EXPECT_EQ(db.Pin()->VersionAt(start + 6min), 1);
  db.wall = start + 15min;
  db.Age(1s);
  EXPECT_EQ(db.Pin()->VersionAt(start + 14min), 2);
}

TEST_F(RetentionTest, RefusesThemAlsoIfTheClockComesBackInTwoSteps) {
  const Timestamp start = db.wall;
  for (const Duration since : {6min, 8min, 10min, 7min, 4min}) {
    db.wall = start + since;
    db.Age(1s);
  }
  Replace();
  EXPECT_EQ(CodeOf([&] { db.Pin()->VersionAt(start + 5min); }), "22023");
}

TEST_F(RetentionTest, HistoryAndCommitTimesAreBounded) {
  for (uint64_t i = 0; i < kMinHistoryVersions + 500; ++i) db.Commit(WriteOf({Truncate("t", 1)}));
  db.Age(59min);
  EXPECT_EQ(db.Pin()->History().front().version, 1);
  db.Age(1min);
  const HistoryEntry oldest = db.Pin()->History().front();
  EXPECT_EQ(oldest.version, 501);
  EXPECT_EQ(db.Pin()->VersionAt(oldest.committed_at), 501);
  EXPECT_EQ(CodeOf([&] { db.Pin()->VersionAt(oldest.committed_at - 1us); }), "72000");
}

TEST_F(RetentionTest, QueriesReadWhileTheLogAdvances) {
  std::atomic<int> reads = 0;
  std::vector<std::jthread> readers;
  readers.reserve(3);
  for (int i = 0; i < 3; ++i) {
    readers.emplace_back([&](const std::stop_token& stop) {
      for (; !stop.stop_requested(); ++reads) {
        const auto snapshot = db.Pin(PinScope::kAllTables);
        if (!snapshot) continue;
        EXPECT_EQ(FilesAt(*snapshot, "t", snapshot->version()).size(), 1 + (snapshot->version() - 1) % 200);
      }
    });
  }
  for (Version version = 2; version < 1000 || reads < 1000; ++version) {
    version % 200 == 1 ? Replace() : db.Commit(WriteOf({Append("t", 1, File(db.NewFileId()))}));
    if (version % 50 == 0) db.Age(1h);
  }
}

}  // namespace
}  // namespace varve::catalog
