#include <gtest/gtest.h>

#include <algorithm>

#include "sim/meta_scenarios.h"
#include "sim/runner.h"

namespace varve::sim {
namespace {

void ExpectPasses(const std::string& scenario, uint64_t first_seed, uint64_t seeds) {
  if (const auto failure = RunSeeds(Scenarios().at(scenario), {.first_seed = first_seed, .seeds = seeds})) {
    FAIL() << failure->reason << "\nReplay: simulate " << scenario << " --seed " << failure->seed << " --trace";
  }
}

// In parts, which ctest runs side by side.
class MetaChaos : public ::testing::TestWithParam<int> {};

TEST_P(MetaChaos, KeepsEveryPromise) {
  constexpr uint64_t kSeeds = 500;
  ExpectPasses("meta-chaos", 1 + GetParam() * kSeeds, kSeeds);
}

INSTANTIATE_TEST_SUITE_P(Seeds, MetaChaos, ::testing::Range(0, 8));

TEST(MetaScenario, RepairsNameNoCondemnedFile) { ExpectPasses("meta-repairs", 1, 1000); }
TEST(MetaScenario, TagsKeepJustTheirFiles) { ExpectPasses("meta-tags", 1, 500); }
TEST(MetaScenario, AClonesChangesArePublishedOnceAndWhole) { ExpectPasses("meta-publishing", 1, 300); }
TEST(MetaScenario, OneReplicaDownFailsNoRequest) { ExpectPasses("meta-one-replica-down", 1, 300); }
TEST(MetaScenario, StoreOutagesFailNoRead) { ExpectPasses("meta-store-outages", 1, 200); }
TEST(MetaScenario, ATakeoverLosesNothing) { ExpectPasses("meta-takeover", 1, 300); }
TEST(MetaScenario, ReplacedReplicasAnswerNoRead) { ExpectPasses("meta-cut-off", 1, 300); }
TEST(MetaScenario, PredecessorsUnderTheSameAddressesAnswerNoRead) { ExpectPasses("meta-same-addresses", 1, 300); }
TEST(MetaScenario, OneProcessAtATimeHoldsATakenAddress) { ExpectPasses("meta-doubled-addresses", 1, 100); }
TEST(MetaScenario, LateHeartbeatsDoNotAddUpToAStep) { ExpectPasses("meta-chaos", 24373, 1); }
TEST(MetaScenario, SilentReplicasDoNotSeemToBeBehindTheLog) { ExpectPasses("meta-chaos", 26167, 1); }
TEST(MetaScenario, VersionsExpireOnTime) { ExpectPasses("meta-expiry", 1, 200); }

TEST(MetaScenario, ASeedAlwaysGivesTheSameRun) {
  const auto fingerprint = [](uint64_t seed) {
    World world(seed);
    RunChaos(world);
    return std::pair(world.now(), world.random.Next());
  };
  for (uint64_t seed = 1; seed <= 20; ++seed) EXPECT_EQ(fingerprint(seed), fingerprint(seed));
}

struct Sabotage {
  std::string rule;
  std::string breach;  // Part of the reason that some seed must give.
  Scenario scenario = RunChaos;
};

void PrintTo(const Sabotage& sabotage, std::ostream* out) { *out << sabotage.rule << ": " << sabotage.breach; }

class MetaSabotage : public ::testing::TestWithParam<Sabotage> {};

TEST_P(MetaSabotage, IsCaught) {
  constexpr uint64_t kMaxSeed = 20'000;
  const auto& [rule, breach, scenario] = GetParam();
  for (uint64_t seed = 1; seed <= kMaxSeed; ++seed) {
    const auto failure = RunSeeds(scenario, {.first_seed = seed, .sabotage = rule});
    if (!failure || !failure->reason.contains(breach)) continue;
    EXPECT_FALSE(RunSeeds(scenario, {.first_seed = seed})) << "seed " << seed << " also fails with the rule in place";
    return;
  }
  FAIL() << "no seed noticed";
}

const std::vector<Sabotage> kSabotages = {
    // Acknowledging and reading.
    {"confirm", "promise 2"},
    {"confirm", "promise 3"},
    {"read-majority", "promise 2"},
    {"fresh-round", "promise 2"},
    {"read-before-serving", "promise 2"},
    {"replica-set", "promise 2", RunTakeover},
    // The read lease.
    {"lease-ends", "promise 2", RunCutOff},
    {"lease-from-sending", "promise 2", RunCutOff},
    {"lease-counts-pauses", "promise 2", RunCutOff},
    {"lease-stays-over", "promise 2", RunCutOff},
    {"lease-needs-witness", "promise 2", RunCutOff},
    {"notice", "promise 2", RunCutOff},
    {"wait-for-lease", "promise 2", RunCutOff},
    {"wait-for-old-lease", "promise 2", RunCutOff},
    {"majority-stopped", "promise 2", RunCutOff},
    {"wait-for-predecessor", "promise 2", RunSameAddresses},
    {"witness-outlasts-lease", "promise 2", RunSameAddresses},
    {"wait-for-rival", "promise 2", RunDoubledAddresses},
    {"rival-ends-renewals", "promise 2", RunDoubledAddresses},
    // The log in the store.
    {"read-back", "one log"},
    {"error-is-not-absence", "promise 2"},
    {"marker-after-put", "another log"},
    {"marker-after-get", "another log"},
    {"marker-after-404", "promise 2"},
    {"marker-before-delete", "another log"},
    {"checkpoint-before-marker", "no checkpoint"},
    {"checkpoint-before-deleting", "missing from the store"},
    // Outcomes.
    {"dedupe", "exactly once"},
    {"closed-lease", "exactly once"},
    {"request-id", "exactly once"},
    {"unknown-outcome", "outcome"},
    {"skipped-commit", "outcome"},
    // Collection.
    {"horizon", "promise 1"},
    {"horizon", "promise 4", RunExpiry},
    {"hold-horizons", "promise 1"},
    {"hold-pins", "promise 1"},
    {"sweep-named", "promise 4"},
    {"given-up", "promise 2"},
    {"sweep-again", "the store kept"},
    {"shared-files", "promise 4", RunRepairs},
    {"removed-is-live", "conflict", RunRepairs},
    {"tags-spare", "tag:", RunTags},
    {"tag-is-retained", "tag:", RunTags},
    {"tag-end-seen", "promise 1", RunTags},
    {"published-once", "was published twice", RunPublishing},
    {"reads-unchanged", "was left out", RunPublishing},
    // Time.
    {"age-from-replacement", "promise 4"},
    {"monotonic-rounds", "promise 4"},
    {"since-last-round", "promise 4"},
    {"lossless-rounds", "promise 4", RunExpiry},
    {"median-clock", "time"},
    {"increasing-timestamps", "time"},
    {"await-time", "time"},
    {"log-late-showing", "a read that began later"},
};

INSTANTIATE_TEST_SUITE_P(Rules, MetaSabotage, ::testing::ValuesIn(kSabotages));

}  // namespace
}  // namespace varve::sim
