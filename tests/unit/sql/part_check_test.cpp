#include "sql/summary/part_check.h"

#include "engine_fixture.h"

namespace varve::sql {
namespace {

using catalog::pb::DataFile;

class PartCheckTest : public EngineFixture {
 protected:
  std::shared_ptr<const catalog::Table> Facts() {
    const auto snapshot = catalog_.Pin();
    return snapshot->FindTable({.name = "facts"}, snapshot->version());
  }

  ProbeAnswers answers_{1 << 20};
};

TEST_F(PartCheckTest, APartServesNoFileThatItWasNotMadeFrom) {
  Create("CREATE TABLE facts (n int)");
  AddFile("facts", 10, {});
  AddFile("facts", 10, {});
  const auto table = Facts();
  const std::vector<catalog::LiveFile> live = table->Prune({});
  catalog::pb::DerivedPart stored;
  *stored.add_sources() = live[0].file;
  const catalog::DerivedPart part(stored);
  Probes probes(answers_, nullptr, nullptr, 0s);
  PartCheck check(probes, *table, {&live[0].file, &live[1].file}, nullptr);
  const pb::Summary summary;
  EXPECT_TRUE(check.GapOf(summary, part, {&live[0].file}));
  EXPECT_FALSE(check.GapOf(summary, part, {&live[0].file, &live[1].file}));
}

}  // namespace
}  // namespace varve::sql
