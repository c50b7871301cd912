#include "sql/summary/part_check.h"

#include <random>
#include <regex>
#include <set>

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

TEST_F(PartCheckTest, AnOlderPartDoesNotServeIfItMayHaveComparedTexts) {
  Create("CREATE TABLE facts (code char(3), typed varchar(3))");
  AddFile("facts", 10, {});
  const auto table = Facts();
  const DataFile file = table->Prune({}).at(0).file;
  const auto serves = [&](const std::string& argument, bool is_new) {
    pb::Summary summary;
    summary.add_measures()->set_argument(argument);
    summary.mutable_measures(0)->add_column_ids(1);
    pb::SummaryFacts facts;
    facts.set_read_texts_as_stored(is_new);
    catalog::pb::DerivedPart stored;
    *stored.add_sources() = file;
    stored.add_files();
    stored.set_facts(facts.SerializeAsString());
    Probes probes(answers_, nullptr, nullptr, 0s);
    return PartCheck(probes, *table, {&file}, nullptr)
        .GapOf(summary, catalog::DerivedPart(stored), {&file})
        .has_value();
  };
  EXPECT_TRUE(serves("\"#1\"", /*is_new=*/false));
  EXPECT_FALSE(serves("greatest(\"#1\", 'a ')", /*is_new=*/false));
  EXPECT_TRUE(serves("greatest(\"#1\", 'a ')", /*is_new=*/true));
}

using ValuesByFile = std::map<catalog::FileId, std::set<int64_t>>;

// Answers a probe for shared values as the workers would.
ProbeAnswer SetsOf(const ValuesByFile& stored, const Probe& probe) {
  std::smatch range;
  EXPECT_TRUE(std::regex_search(probe.text, range, std::regex(R"(BETWEEN (\d+) AND (\d+))")));
  std::map<int64_t, ProbeAnswer> sets;
  for (const DataFile& file : probe.inputs[0].files()) {
    for (const int64_t value : stored.at(file.id())) {
      if (value >= std::stoll(range[1]) && value <= std::stoll(range[2]))
        sets[value].push_back(duckdb::Value::BIGINT(static_cast<int64_t>(file.id())));
    }
  }
  ProbeAnswer answer;
  for (const auto& [value, files] : sets) {
    if (files.size() == 1) continue;
    answer.push_back(duckdb::Value::BIGINT(-1));
    answer.append_range(files);
  }
  return answer;
}

TEST_F(PartCheckTest, BillionsOfRowsAreComparedInSlicesThatMissNoPair) {
  Create("CREATE TABLE facts (n bigint)");
  const catalog::pb::Column column = Facts()->definition().columns[0];
  std::mt19937 random(1);
  ValuesByFile stored;
  size_t asked = 0;
  Probes probes(answers_, [&](const Probe& probe) { return ++asked, SetsOf(stored, probe); }, nullptr, 1h);
  for (const int added : {150, 1, 1, 30, 2}) {
    for (int i = 0; i < added; ++i) {
      const auto first = static_cast<int64_t>(random() % 2000);
      std::set<int64_t> values;
      while (values.size() < 8) values.insert(first + static_cast<int64_t>(random() % (i % 9 == 0 ? 600 : 40)));
      catalog::pb::ColumnStats stats;
      stats.set_column_id(column.id());
      embedded::SetBounds(duckdb::Value::BIGINT(*values.begin()), duckdb::Value::BIGINT(*values.rbegin()), stats);
      stored[AddFile("facts", 12'000'000, {stats})] = values;
    }
    const auto table = Facts();
    const std::vector<catalog::LiveFile> live = table->Prune({});
    const auto shared = FindSharedValues(probes, *table, {}, column, {&live.back().file});
    for (const auto& [one, values] : stored) {
      for (const auto& [other, others] : stored) {
        const bool shares = one != other && std::ranges::find_first_of(values, others) != values.end();
        ASSERT_EQ(std::ranges::contains(shared->files.at(one).others, other), shares) << one << " " << other;
      }
    }
  }
  EXPECT_GT(asked, 20);
  EXPECT_LT(asked, stored.size());
}

}  // namespace
}  // namespace varve::sql
