#include "catalog/files/bounds.h"
#include "sales_fixture.h"

namespace varve::catalog {
namespace {

class RewriteTest : public SalesTest {
 protected:
  FileId CompactAll() {
    const FileId merged = db.NewFileId();
    Commit({Compact(*Now(), Files(), {merged})});
    return merged;
  }

  std::string CommitHavingRead(Version base, const Predicate& rows) {
    pb::Write write = WriteOf({SetRetention("sales", 1, 1h)});
    write.set_base_version(base);
    write.add_reads()->set_table_id(1);
    *write.mutable_reads(0)->mutable_rows() = ToCondition(rows);
    return CodeOf([&] { db.Commit(write); });
  }
};

Predicate LoadedIn(Version version) {
  return Equals(kLoadedVersionColumn, std::string(Bounds::OfNumber(version).min.view()));
}

TEST_F(RewriteTest, ReplacesFilesAndCountsOnlyTheRowsThatChanged) {
  const FileId first = Load();
  const FileId second = Load();
  const FileId rewritten = db.NewFileId();
  pb::Operation update = Rewrite(*Now(), {first}, {rewritten});
  update.mutable_rewrite()->set_rows_carried(7);
  Commit({update});
  EXPECT_EQ(Files(), (FileIds{second, rewritten}));
  EXPECT_EQ(FilesAt(*db.Pin(), "sales", 3), (FileIds{first, second}));
  EXPECT_EQ(db.Pin()->History().back().rows_added, 3);
  EXPECT_EQ(db.Pin()->History().back().rows_removed, 3);
  CompactAll();
  EXPECT_EQ(db.Pin()->History().back().rows_removed, 0);
  EXPECT_EQ(Now()->row_count(), 20);
}

TEST_F(RewriteTest, RefusesACompactionThatLosesRows) {
  const FileId file = Load();
  pb::Operation lossy = Rewrite(*Now(), {file}, {});
  lossy.mutable_rewrite()->set_same_rows(true);
  EXPECT_EQ(CodeOf([&] { Commit({lossy}); }), "XX000");
}

TEST_F(RewriteTest, ConflictsOverAFileThatIsNoLongerLiveAlsoOnceThatHistoryExpired) {
  const FileId file = Load();
  const auto seen = Now();
  const FileId merged = CompactAll();
  EXPECT_EQ(CodeOf([&] { Commit({Compact(*seen, {file}, {db.NewFileId()})}, 2); }), "40001");
  db.Age(2h);
  EXPECT_EQ(Condemned(), FileIds{file});
  EXPECT_EQ(CodeOf([&] { Commit({Rewrite(*seen, {file}, {})}, 2); }), "40001");
  EXPECT_EQ(Files(), FileIds{merged});
}

TEST_F(RewriteTest, UndoesTheCompactionsInAUsersWayEvenPastRetention) {
  const FileId doomed = Load();
  const FileId other = Load();
  auto transaction = db.Pin(PinScope::kAllTables);
  transaction->ExpectRewrites();
  const auto seen = Now();
  const FileId later = Load();
  const FileId merged = CompactAll();
  const FileId last = Load();
  const FileId merged_again = CompactAll();
  db.Age(2h);
  db.RestartFromCheckpoint();
  EXPECT_EQ(Condemned(), FileIds{});

  Commit({Rewrite(*seen, {doomed}, {})}, 3);
  EXPECT_EQ(Files(), (FileIds{other, later, last}));
  EXPECT_EQ(Now()->row_count(), 30);
  EXPECT_EQ(db.Pin()->History().back().rows_removed, 10);
  EXPECT_EQ(CodeOf([&] { Commit({Rewrite(*seen, {doomed}, {})}, 3); }), "40001");
  Commit({Rewrite(*seen, {other}, {})}, 3);
  transaction.reset();
  db.Age(2h);
  EXPECT_EQ(Condemned(), (FileIds{doomed, other, merged, merged_again}));
}

TEST_F(RewriteTest, ACloneIsRewrittenPastTwoCompactionsExceptUnderTheRulesThatRefusedIt) {
  const FileId doomed = Load();
  const FileId other = Load();
  const Version base = db.replica.version();
  const FileId own = db.NewFileId();
  pb::Operation clone = On("copy", 0, "CLONE");
  *clone.mutable_clone()->mutable_source() = On("sales", 1, "").table();
  pb::Operation rewrite = Rewrite(*Now(), {doomed}, {});
  *rewrite.mutable_table() = clone.table();
  *rewrite.mutable_rewrite()->mutable_removed_added_versions() = {};
  CompactAll();
  CompactAll();

  pb::Write write = WriteOf({Append("sales", 1, File(own)), clone, rewrite});
  write.set_base_version(base);
  write.set_rules(2);
  EXPECT_EQ(CodeOf([&] { db.Commit(write); }), "40001");
  write.set_rules(3);
  db.Commit(write);
  EXPECT_EQ(Files("copy"), (FileIds{other, own}));
}

TEST_F(RewriteTest, ATransactionThatOnlyReadsKeepsNoLaterCompactionsInput) {
  const FileId pinned = Load();
  const auto transaction = db.Pin(PinScope::kAllTables);
  const auto seen = Now();
  const FileId later = Load();
  const FileId merged = CompactAll();
  const FileId last = Load();
  CompactAll();
  db.Age(2h);
  EXPECT_EQ(Condemned(), (FileIds{later, merged, last}));
  EXPECT_EQ(CodeOf([&] { Commit({Rewrite(*seen, {pinned}, {})}, 2); }), "40001");
}

TEST_F(RewriteTest, DoesNotUndoACompactionWhoseOutputAUserHasChanged) {
  const FileId file = Load();
  const auto seen = Now();
  const FileId merged = CompactAll();
  Commit({Rewrite(*Now(), {merged}, {db.NewFileId()})});
  EXPECT_EQ(CodeOf([&] { Commit({Rewrite(*seen, {file}, {})}, 2); }), "40001");
}

TEST_F(RewriteTest, AReadConflictsOnlyWithRealChangesThatMayMatch) {
  const FileId early = Load("a", "c");
  CompactAll();
  EXPECT_EQ(CommitHavingRead(2, {}), "ok");
  const FileId late = Load("x", "z");
  EXPECT_EQ(CommitHavingRead(2, {}), "40001");
  EXPECT_EQ(CommitHavingRead(2, Equals(1, "b")), "ok");
  EXPECT_EQ(CommitHavingRead(2, LoadedIn(2)), "ok");
  const Version before_delete = db.replica.version();
  Commit({Rewrite(*Now(), {late}, {})});
  EXPECT_EQ(CommitHavingRead(before_delete, Equals(1, "y")), "40001");
  EXPECT_EQ(CommitHavingRead(before_delete, Equals(1, "b")), "ok");
  db.Age(2h);
  EXPECT_EQ(Condemned(), (FileIds{early, late}));
  EXPECT_EQ(CommitHavingRead(before_delete, Equals(1, "y")), "40001");
}

TEST_F(RewriteTest, LogsAVeryDeepPredicateAsOneThatMayMatch) {
  Load("a", "c");
  Predicate deep = Equals(1, "y");
  for (int i = 0; i < 200; ++i) deep = {.kind = Predicate::Kind::kAnd, .children = {deep}};
  EXPECT_TRUE(pb::Condition().ParseFromString(ToCondition(deep).SerializeAsString()));
  EXPECT_EQ(CommitHavingRead(1, deep), "40001");
}

TEST_F(RewriteTest, PrunesByTheVersionThatLoadedARow) {
  const FileId first = Load();
  const FileId second = Load();
  ASSERT_EQ(IdsOf(Now()->Prune(LoadedIn(3))), FileIds{second});
  EXPECT_EQ(Now()->Prune(LoadedIn(3)).front().match, Match::kAll);
  EXPECT_EQ(Now()->Prune(LoadedIn(3)).front().file.birth_version(), 3);

  // Some rows of version 2, and some new ones.
  const FileId mixed = db.NewFileId();
  pb::Operation merge = Rewrite(*Now(), {first}, {mixed});
  pb::ColumnStats& stored = *merge.mutable_rewrite()->mutable_files(0)->add_stats();
  stored = Bounds::OfNumber(2).ToStats(kLoadedVersionColumn);
  stored.set_null_count(4);
  Commit({merge});
  const FileId last = Load();
  EXPECT_EQ(IdsOf(Now()->Prune(LoadedIn(2))), FileIds{mixed});
  EXPECT_EQ(IdsOf(Now()->Prune(LoadedIn(4))), FileIds{mixed});
  EXPECT_EQ(Now()->Prune(LoadedIn(4)).front().match, Match::kSome);
  EXPECT_EQ(IdsOf(Now()->Prune(LoadedIn(5))), FileIds{last});
}

TEST_F(RewriteTest, ATransactionRewritesItsOwnFilesAndIgnoresLaterCommits) {
  const FileId old_file = Load();
  const auto base = db.Pin(PinScope::kAllTables);
  const FileId later = Load();
  const FileId staged = db.NewFileId();
  const FileId rewritten = db.NewFileId();
  pb::Write write = WriteOf({Append("sales", 1, File(staged))});
  write.set_base_version(2);
  *write.add_operations() =
      Rewrite(*WithUncommitted(base, write)->FindTable({.name = "sales"}, kStaged), {staged}, {rewritten});
  const auto own = WithUncommitted(base, write)->FindTable({.name = "sales"}, kStaged);
  EXPECT_EQ(IdsOf(own->Prune({})), (FileIds{old_file, rewritten}));
  EXPECT_EQ(own->Prune({}).back().file.birth_version(), 0);
  db.Commit(write);
  EXPECT_EQ(Files(), (FileIds{old_file, later, rewritten}));
}

TEST_F(RewriteTest, ListsAndPinsTheFilesThatEachVersionChanged) {
  const FileId first = Load();
  const FileId second = Load();
  const FileId merged = CompactAll();
  Commit({SetRetention("sales", 1, 1h)});
  Commit({Drop("sales", 1), Create("sales")});
  const FileId fresh = Load();

  auto snapshot = db.Pin();
  const auto changes = snapshot->Changes({.name = "sales"}, 2, 7);
  ASSERT_EQ(changes.size(), 4);
  EXPECT_EQ(IdsOf(changes[0].files.added), FileIds{second});
  EXPECT_TRUE(changes[1].same_rows);
  EXPECT_EQ(IdsOf(changes[1].files.removed), (FileIds{first, second}));
  EXPECT_EQ(changes[2].version, 6);
  EXPECT_FALSE(changes[2].same_rows);
  EXPECT_EQ(IdsOf(changes[2].files.removed), FileIds{merged});
  EXPECT_EQ(IdsOf(changes[3].files.added), FileIds{fresh});
  EXPECT_EQ(CodeOf([&] { snapshot->Changes({.name = "sales"}, 2, 8); }), "22023");
  db.Age(2h);
  EXPECT_EQ(Condemned(), FileIds{});
  EXPECT_EQ(CodeOf([&] { db.Pin()->Changes({.name = "sales"}, 2, 7); }), "72000");
  snapshot.reset();
  db.Age(0s);
  EXPECT_EQ(Condemned(), (FileIds{first, second, merged}));
}

}  // namespace
}  // namespace varve::catalog
