#include <gtest/gtest-spi.h>

#include "catalog/limits.h"
#include "catalog/state/state.h"
#include "catalog/tables/tags.h"
#include "past_rights.h"

// What a reader gets if time has gone on without her snapshot, or without the log.
namespace varve::catalog {
namespace {

Version Commit(LocalCatalog& db, std::initializer_list<pb::Operation> operations) {
  pb::Write write = WriteOf(operations);
  write.set_base_version(db.replica.version());
  write.set_rules(kRules);
  return db.Commit(write);
}

// Bug 7301.
TEST(LateReadsTest, ATimeAfterTheSnapshotIsReadWithTheGrantsOfThatTime) {
  LocalCatalog db;
  Commit(db, {CreateAnn(), Create("t"), GrantToAnn("t", 0)});
  const auto whole = db.Pin();
  const auto seen = SeenBy({"ann", whole->users()->Require("ann").id()}, whole);
  db.wall += 1s;
  const Version granted = Commit(db, {Append("t", 1, File(db.NewFileId()))});
  ASSERT_EQ(seen->VersionAt(db.wall), granted);
  EXPECT_TRUE(seen->FindTable({.name = "t"}, granted));

  db.wall += 1s;
  pb::Operation revoke = GrantToAnn("t", 1);
  revoke.mutable_change_grant()->set_revoke(true);
  Commit(db, {revoke});
  db.wall += 1s;
  const Version revoked = Commit(db, {Append("t", 1, File(db.NewFileId()))});
  ASSERT_EQ(seen->VersionAt(db.wall), revoked);
  EXPECT_THROW(seen->FindTable({.name = "t"}, revoked), Error);
}

// The tag `audit` keeps the first version of `t` for a minute, and nothing else does for over a second.
Version TagForAMinute(LocalCatalog& db) {
  pb::Command configure;
  *configure.mutable_configure() = db.replica.state().settings;
  configure.mutable_configure()->set_round_period_us(Duration(1s).count());
  db.Log(configure);
  const Version tagged = Commit(db, {Create("t")});
  pb::Operation create;
  pb::Tag& tag = *create.mutable_create_tag()->mutable_tag();
  tag.set_name("audit");
  tag.set_version(tagged);
  tag.set_retain_us(Duration(1min).count());
  Commit(db, {create, Truncate("t", 1)});
  return tagged;
}

// Bug 7125.
TEST(LateReadsTest, ATagEndsOnTimeWhileTheLogGetsNoRound) {
  LocalCatalog db{1s};
  const Version tagged = TagForAMinute(db);
  db.Age(10s);

  db.registry.NoteTimeSinceRound(db.replica.rounds(), 40s);
  EXPECT_EQ(db.Pin()->VersionOfTag("audit"), tagged);
  EXPECT_TRUE(db.Pin()->FindTable({.name = "t"}, tagged));
  db.registry.NoteTimeSinceRound(db.replica.rounds(), 60s);
  EXPECT_FALSE(db.Pin()->tags()->Find("audit"));
  EXPECT_THROW(db.Pin()->FindTable({.name = "t"}, tagged), Error);
}

// This is expected to fail, as bug 7302.
TEST(LateReadsTest, ATagThatWasMadeAfterTheLastRoundEndsOnTimeToo) {
  LocalCatalog db{1s};
  TagForAMinute(db);
  for (const Duration elapsed : {Duration(1s), Duration(10min)})
    db.registry.NoteTimeSinceRound(db.replica.rounds(), elapsed);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(db.Pin()->tags()->Find("audit")), "audit");
}

}  // namespace
}  // namespace varve::catalog
