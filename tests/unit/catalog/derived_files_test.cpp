#include "catalog/derived/derived_files.h"

#include "sales_fixture.h"

namespace varve::catalog {
namespace {

class DerivedFilesTest : public SalesTest {
 protected:
  DerivedFilesTest() {
    claim.set_table_id(1);
    *claim.mutable_definition() = DefineDerived(pb::DerivedDefinition::SUMMARY, Now()->definition(), {1}, "spec");
    pb::Write write;
    *write.mutable_derived()->add_claim() = claim;
    db.Commit(write);
  }

  FileId Derive(const FileIds& sources, FileId file = 0) {
    pb::Write write;
    pb::DerivedPart& part = *write.mutable_derived()->add_add_parts();
    part.set_definition(IdOf(claim.definition()));
    for (const FileId source : sources) part.add_sources()->set_id(source);
    *part.add_files() = File(file != 0 ? file : db.NewFileId());
    db.Commit(write);
    return part.files(0).file().id();
  }

  FileId FileFor(FileId source, const std::string& table = "sales") {
    const auto registry = db.registry.PinDerived();
    const auto sets = registry->SetsFor(Now(table)->definition(), pb::DerivedDefinition::SUMMARY);
    const DerivedPart* part = sets.empty() ? nullptr : sets.front()->PartOf(File(source).file());
    return part ? part->stored.files(0).file().id() : 0;
  }

  pb::DerivedChange::Claim claim;
};

TEST_F(DerivedFilesTest, APartMakesNoVersionAndReplacesThoseThatItOverlaps) {
  const FileIds sources = {Load(), Load(), Load()};
  const Version version = db.replica.version();
  const FileId old = Derive({sources[0], sources[1]});
  const FileId file = Derive({sources[1], sources[2]});
  db.RestartFromCheckpoint();
  EXPECT_EQ(db.replica.version(), version);
  EXPECT_EQ(FileFor(sources[0]), 0);
  EXPECT_EQ(FileFor(sources[1]), file);
  db.Age(1s);
  EXPECT_EQ(Condemned(), FileIds{old});
}

TEST_F(DerivedFilesTest, ADroppedPartLastsAsLongAsItsReaders) {
  const FileId source = Load();
  const FileId old = Derive({source});
  auto reader = db.registry.PinDerived();
  Derive({source});
  const auto later_reader = db.registry.PinDerived();
  db.RestartFromCheckpoint();
  db.Age(10h);
  EXPECT_EQ(Condemned(), FileIds());
  reader.reset();
  db.Age(1s);
  EXPECT_EQ(Condemned(), FileIds{old});
}

TEST_F(DerivedFilesTest, AFileMayPassToAnotherPartUntilItIsCondemned) {
  const FileId source = Load();
  const FileId file = Derive({source}, Derive({source}));
  db.Age(1s);
  EXPECT_EQ(Condemned(), FileIds());
  const FileId newer = Derive({source});
  db.Age(1s);
  EXPECT_EQ(CodeOf([&] { Derive({source}, file); }), "40001");
  EXPECT_EQ(FileFor(source), newer);
}

TEST_F(DerivedFilesTest, PartsGoWithTheLastTableThatClaimsThem) {
  const FileId source = Load();
  const FileId file = Derive({source});
  Commit({Clone("copy", 1, db.replica.version())});
  Commit({Drop("sales", 1)});
  db.Age(1s);
  EXPECT_EQ(FileFor(source, "copy"), file);
  Commit({Drop("copy", 2)});
  db.Age(1s);
  EXPECT_EQ(Condemned(), FileIds{file});
  const FileId late = Derive({source});
  db.Age(1s);
  EXPECT_TRUE(std::ranges::contains(Condemned(), late));
}

TEST_F(DerivedFilesTest, ABackupKeepsTheClaimsAlone) {
  const FileId file = Derive({Load()});
  db.replica.ForgetAllButPresent();
  db.RestartFromCheckpoint();
  EXPECT_TRUE(db.replica.MaySweep(file));
  EXPECT_TRUE(db.registry.PinDerived()->sets().at(IdOf(claim.definition()))->parts.empty());
}

TEST_F(DerivedFilesTest, AColumnOfAnotherTypeOrAbsentValueDoesNotFit) {
  TableDefinition retyped = Now()->definition();
  TableDefinition defaulted = retyped;
  EXPECT_TRUE(Fits(claim.definition(), retyped));
  retyped.columns[0].set_type("BLOB");
  defaulted.columns[0].set_absent_value("");
  EXPECT_FALSE(Fits(claim.definition(), retyped));
  EXPECT_FALSE(Fits(claim.definition(), defaulted));
}

}  // namespace
}  // namespace varve::catalog
