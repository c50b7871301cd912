#include "catalog/derived/state_name.h"
#include "catalog/files/table_files.h"
#include "catalog/limits.h"
#include "sales_fixture.h"

namespace varve::catalog {
namespace {

// A summary of "sales" that looks up "shops". Its states are told apart by their one file.
class SummaryStatesTest : public SalesTest {
 protected:
  SummaryStatesTest() {
    rules = kRules;
    Commit({Create("shops")});
    AddShop();
    loaded = Load();
    claim.set_table_id(1);
    *claim.mutable_definition() = DefineDerived(pb::DerivedDefinition::SUMMARY, Now()->definition(), {1}, "spec");
    pb::Write write;
    *write.mutable_derived()->add_claim() = claim;
    db.Commit(write);
  }

  pb::Operation NewShop() { return Append("shops", Now("shops")->definition().id, File(db.NewFileId())); }
  void AddShop() { Commit({NewShop()}); }

  pb::DerivedPart StateForNow() {
    pb::DerivedPart part;
    part.set_definition(IdOf(claim.definition()));
    *part.add_files() = File(db.NewFileId());
    pb::StateName& name = *part.mutable_state();
    name.set_table_id(1);
    name.set_as_of(Now()->files().rows_written);
    name.set_through(name.as_of());
    pb::StateName::LookedUp& shops = *name.add_looked_up();
    shops.set_name("shops");
    shops.set_table_id(Now("shops")->definition().id);
    shops.set_version(ContentVersion(*Now("shops")));
    return part;
  }

  FileId Build() {
    pb::Write write;
    const pb::DerivedPart& state = *write.mutable_derived()->add_add_parts() = StateForNow();
    db.Commit(write);
    return state.files(0).file().id();
  }

  // Returns a write of that one operation, which brings a state.
  pb::Write Prepare(const pb::Operation& operation) {
    pb::Write write = WriteOf({operation});
    write.set_rules(rules);
    write.set_base_version(db.replica.version());
    write.set_prepared_at(db.replica.version());
    pb::StateName& name = *(*write.add_prepared_states() = StateForNow()).mutable_state();
    if (operation.table().id() == 1) {
      name.set_as_of(kStaged);
    } else {
      name.mutable_looked_up(0)->set_version(kStaged);
    }
    return write;
  }

  static FileId FileOf(const pb::Write& write) { return write.prepared_states(0).files(0).file().id(); }

  // Returns 0 if no state serves.
  FileId Serving() {
    const auto registry = db.registry.PinDerived();
    const DerivedSet& set = *registry->sets().at(IdOf(claim.definition()));
    const DerivedPart* state = FurthestState(set, [&](const DerivedPart& each) {
      return Serves(each.stored.state(), *Now(), [&](const auto& name) { return Now(name.name()); });
    });
    serving_name = state ? state->stored.state() : pb::StateName();
    return state ? state->stored.files(0).file().id() : 0;
  }

  pb::DerivedChange::Claim claim;
  FileId loaded = 0;
  pb::StateName serving_name;
};

TEST_F(SummaryStatesTest, AStateOutlastsLoadsAndCompaction) {
  const FileId state = Build();
  const FileId later = Load();
  EXPECT_EQ(Serving(), state);
  Commit({Compact(*Now(), {loaded, later}, {db.NewFileId()})});
  db.RestartFromCheckpoint();
  EXPECT_EQ(Serving(), state);
}

TEST_F(SummaryStatesTest, EveryOtherChangeEndsItsService) {
  const Version before = db.replica.version();
  const std::vector<std::function<pb::Operation()>> changes = {
      [&] { return Rewrite(*Now(), {loaded}, {db.NewFileId()}); }, [&] { return Truncate("sales", 1); },
      [&] { return Restore("sales", 1, 1, before); }, [&] { return NewShop(); }};
  for (const auto& change : changes) {
    const FileId state = Build();
    ASSERT_EQ(Serving(), state);
    Commit({change()});
    db.RestartFromCheckpoint();
    EXPECT_EQ(Serving(), 0);
  }
}

TEST_F(SummaryStatesTest, ALoadThatOvertakesAChangeIsTheTailOfItsState) {
  const Version prepared_at = db.replica.version();
  const pb::Write write = Prepare(Rewrite(*Now(), {loaded}, {db.NewFileId()}));
  Load();
  const Version version = db.Commit(write);
  EXPECT_EQ(Serving(), FileOf(write));
  EXPECT_EQ(serving_name.as_of(), version);
  EXPECT_EQ(serving_name.through(), prepared_at);
}

TEST_F(SummaryStatesTest, AChangeThatIsOvertakenByAnotherCommitsWithoutItsState) {
  const FileId other = Load();
  const pb::Write write = Prepare(Rewrite(*Now(), {loaded}, {db.NewFileId()}));
  Commit({Rewrite(*Now(), {other}, {db.NewFileId()})});
  db.Commit(write);
  EXPECT_EQ(Serving(), 0);
}

TEST_F(SummaryStatesTest, ALookedUpTableMustBeAsTheWriterSawIt) {
  const pb::Write alone = Prepare(NewShop());
  db.Commit(alone);
  EXPECT_EQ(Serving(), FileOf(alone));
  const pb::Write overtaken = Prepare(NewShop());
  AddShop();
  db.Commit(overtaken);
  EXPECT_EQ(Serving(), 0);
}

}  // namespace
}  // namespace varve::catalog
