#include "catalog/access/users.h"
#include "writes.h"

namespace varve::catalog {
namespace {

// Version 1 of table t has a file whose greatest value is "z", and version 2 has one with "m" in its place.
class ExpiryTest : public ::testing::Test {
 protected:
  ExpiryTest() {
    db.Commit(WriteOf({Create("t"), Append("t", 0, File(erased))}));
    pb::Operation rewrite = Rewrite(*Now(), {erased}, {});
    *rewrite.mutable_rewrite()->add_files() = File(db.NewFileId(), "a", "m");
    db.Commit(WriteOf({rewrite}));
  }

  static pb::Write Expiry(Version through) {
    pb::Write write;
    write.mutable_expiry()->add_table_ids(1);
    write.mutable_expiry()->set_through(through);
    return write;
  }
  std::shared_ptr<const Table> Now() {
    const auto snapshot = db.Pin();
    return snapshot->FindTable({.name = "t"}, snapshot->version());
  }
  std::string Read(Version at) {
    return ErrorOf([&] { FilesAt(*db.Pin(), "t", at); });
  }

  LocalCatalog db{1000h};
  const FileId erased = db.NewFileId();
};

TEST_F(ExpiryTest, TakesOnlyWhatWasReplacedByItsVersion) {
  db.Commit(Expiry(1));
  EXPECT_EQ(Read(1), "ok");
  db.Commit(Expiry(2));
  db.RestartFromCheckpoint();
  EXPECT_TRUE(Read(1).starts_with("72000"));
  EXPECT_EQ(Read(2), "ok");
}

TEST_F(ExpiryTest, TheTablesBoundsForgetACollectedFile) {
  db.Commit(Expiry(2));
  EXPECT_EQ(Now()->Summarize(1).max(), "z");
  db.Age(1s);
  EXPECT_EQ(db.replica.Condemned(100), FileIds{erased});
  EXPECT_EQ(Now()->Summarize(1).max(), "m");
}

TEST_F(ExpiryTest, TheCommitChecksTheWritersRights) {
  pb::Operation create;
  create.mutable_change_user()->set_name("ada");
  db.Commit(WriteOf({create}));
  pb::Write write = Expiry(2);
  write.set_user_name("ada");
  write.set_user_id(db.Pin()->users()->Require("ada").id());
  EXPECT_TRUE(ErrorOf([&] { db.Commit(write); }).starts_with("42501"));
  EXPECT_EQ(Read(1), "ok");
}

}  // namespace
}  // namespace varve::catalog
