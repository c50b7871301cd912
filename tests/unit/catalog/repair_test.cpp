#include "catalog/files/index_node.h"
#include "sales_fixture.h"

namespace varve::catalog {
namespace {

class RepairTest : public SalesTest {
 protected:
  pb::Operation AddColumn(ColumnId id, bool not_null = false) {
    pb::Operation operation = On("sales", 1, "ALTER TABLE");
    auto& columns = *operation.mutable_set_columns()->mutable_columns();
    for (const pb::Column& column : Now()->definition().columns) *columns.Add() = column;
    pb::Column& added = *columns.Add();
    added.set_id(id);
    added.set_name(fmt::format("c{}", id));
    added.set_not_null(not_null);
    return operation;
  }
};

TEST_F(RepairTest, ACloneKeepsItsFilesThroughRenamesAndTheEndOfItsSource) {
  const FileId shared = Load();
  Commit({Clone("copy", 1, 2)});
  const FileId own = Load();
  Commit({Rename("sales", 1, "renamed")});
  db.Age(2h);
  EXPECT_EQ(Files("renamed"), (FileIds{shared, own}));
  EXPECT_EQ(Now("copy")->Prune({}).front().file.birth_version(), 2);
  Commit({Drop("renamed", 1)});
  db.RestartFromCheckpoint();
  db.Age(2h);
  EXPECT_EQ(Condemned(), FileIds{own});
  Commit({Drop("copy", 2)});
  db.Age(2h);
  EXPECT_EQ(Condemned(), (FileIds{shared, own}));
}

TEST_F(RepairTest, ARestoredFileOutlivesTheVersionThatRemovedIt) {
  const FileId file = Load();
  Commit({Rewrite(*Now(), {file}, {})});
  const FileId bad = Load();
  Commit({Restore("sales", 1, 1, 2)});
  db.Age(2h);
  EXPECT_EQ(Files(), FileIds{file});
  EXPECT_EQ(Condemned(), FileIds{bad});
}

TEST_F(RepairTest, RefusesToBringBackACondemnedFile) {
  const FileId file = Load();
  Commit({Truncate("sales", 1)});
  db.Age(2h);
  ASSERT_EQ(Condemned(), FileIds{file});
  EXPECT_EQ(CodeOf([&] { Commit({Restore("sales", 1, 1, 2)}); }), "72000");
  EXPECT_EQ(CodeOf([&] { Commit({Clone("copy", 1, 2)}); }), "72000");
}

TEST_F(RepairTest, StatisticsFollowTheFilesOfALargeTable) {
  constexpr size_t kFiles = 2 * kSegmentFiles * kSummaryFanout;
  FileIds files;
  for (size_t part = 0; part < 4; ++part) {
    pb::Operation load = On("sales", 1, "LOAD");
    for (size_t i = 0; i < kFiles / 4 + 7; ++i) {
      const std::string key = fmt::format("{:05}", files.size());
      *load.mutable_append()->add_files() = File(files.emplace_back(db.NewFileId()), key, key);
    }
    Commit({load});
  }
  Commit({Restore("sales", 1, 1, 2)});
  Commit({Clone("copy", 1, 4)});
  Commit({Restore("sales", 1, 1, 5)});
  const FileId last = Load("x", "x");
  db.Age(2h);
  for (size_t i = 0; i < files.size(); i += 61) {
    const Predicate key = Equals(1, fmt::format("{:05}", i));
    ASSERT_EQ(IdsOf(Now()->Prune(key)), FileIds{files[i]});
    ASSERT_EQ(Now("copy")->Prune(key).size(), i < files.size() / 4 * 3 ? 1 : 0);
  }
  EXPECT_EQ(IdsOf(Now()->Prune(Equals(1, "x"))), FileIds{last});
  EXPECT_EQ(Now("copy")->Summarize(1).min(), "00000");
  EXPECT_EQ(Condemned(), FileIds{});
}

TEST_F(RepairTest, FindsTheLastTableDroppedAndNotYetBroughtBack) {
  Commit({Drop("sales", 1), Create("sales")});
  Commit({Drop("sales", 2)});
  EXPECT_EQ(db.Pin()->FindDropped({.name = "sales"}, db.Pin()->version(), {})->definition().id, 2);
  pb::Operation undrop = Clone("sales", 2, 2);
  undrop.mutable_clone()->set_undrop(true);
  Commit({undrop});
  Commit({Rename("sales", 3, "other")});
  db.RestartFromCheckpoint();
  EXPECT_EQ(CodeOf([&] { Commit({undrop}); }), "40001");
  EXPECT_EQ(db.Pin()->FindDropped({.name = "sales"}, db.Pin()->version(), {})->definition().id, 1);
  EXPECT_FALSE(db.Pin()->FindDropped({.name = "other"}, db.Pin()->version(), {}));
  db.Age(2h);
  EXPECT_EQ(CodeOf([&] { db.Pin()->FindDropped({.name = "sales"}, db.Pin()->version(), {}); }), "72000");
}

TEST_F(RepairTest, ALoadCannotCommitFilesForColumnsThatHaveChanged) {
  Commit({AddColumn(2, true)});
  EXPECT_EQ(CodeOf([&] { Commit({Append("sales", 1, File(db.NewFileId()))}, 1); }), "40001");
  EXPECT_EQ(CodeOf([&] { Commit({AddColumn(3)}, 1); }), "40001");
  Commit({Restore("sales", 1, 1, 1)});
  EXPECT_EQ(CodeOf([&] { Commit({Append("sales", 1, File(db.NewFileId()))}, 2); }), "40001");
  EXPECT_EQ(Now()->definition().columns.size(), 1);
  EXPECT_EQ(Now()->definition().last_column_id, 2);
}

TEST_F(RepairTest, FilesFromBeforeAColumnWasAddedArePrunedAsAllNull) {
  const FileId old_file = Load();
  Commit({AddColumn(2)});
  const FileId without_statistics = Load();
  EXPECT_EQ(IdsOf(Now()->Prune(Equals(2, "x"))), FileIds{without_statistics});
  const auto nulls = Now()->Prune({.kind = Predicate::Kind::kIsNull, .column = 2});
  ASSERT_EQ(IdsOf(nulls), (FileIds{old_file, without_statistics}));
  EXPECT_EQ(nulls[0].match, Match::kAll);
  EXPECT_EQ(nulls[1].match, Match::kSome);
}

TEST_F(RepairTest, NotNullIsCheckedAgainstTheFilesThatAreLiveAtTheCommit) {
  const pb::Operation strict = AddColumn(2, true);
  Load();
  EXPECT_EQ(CodeOf([&] { Commit({strict}, 1); }), "23502");
}

}  // namespace
}  // namespace varve::catalog
