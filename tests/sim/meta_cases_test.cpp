// Scripted runs, most of them after bugs that were reported in similar systems. The oracle checks each step as well.
#include <gtest/gtest.h>

#include <ranges>

#include "sim/meta_coordinator.h"
#include "support/table_writes.h"

namespace varve::sim {
namespace {

using catalog::DataKey;
using catalog::FileId;
using catalog::Version;
using Fate = Store::Fate;

constexpr catalog::TableId kSales = 1;
constexpr Duration kReadLease = 2min;
constexpr meta::LogSizes kSmallSizes{.segment_slots = 8, .checkpoint_slots = 8, .tail_slots = 8, .reserve_bytes = 16};

// Three replicas, two coordinators, and a table with one file.
struct Script {
  explicit Script(uint64_t seed = 1, Duration retention = 5s, Duration gc_interval = 1s,
                  meta::LogSizes sizes = kSmallSizes)
      : world(seed),
        s(world, {.retention = retention,
                  .gc_interval = gc_interval,
                  .lease_timeout = 10 * gc_interval,
                  .read_lease = kReadLease,
                  .sizes = sizes}) {
    cluster.Start();
    loaded = first.CreateTableWithFile("sales");
  }

  static catalog::pb::Write Append(const Files& files, const std::string& request_id = "") {
    catalog::pb::Write write;
    write.set_request_id(request_id);
    for (const FileId file : files) testing::AddFile(write, "sales", kSales, file);
    return write;
  }

  Version Rewrite(Coordinator& coordinator) {
    catalog::pb::Write write = testing::Truncation("sales", kSales);
    testing::AddFile(write, "sales", kSales, coordinator.UploadNewFile());
    return coordinator.Commit(write).Wait().value().version;
  }

  // The next conditional PUTs get these fates. A proposer that has been idle writes the next commit first.
  void Doom(std::deque<Fate> doomed) {
    fates = std::move(doomed);
    s.store.fate_of_create = [this] {
      if (fates.empty()) return Fate::kServed;
      const Fate fate = fates.front();
      fates.pop_front();
      return fate;
    };
  }

  void AwaitFates() {
    ASSERT_TRUE(world.RunUntil([this] { return fates.empty(); }, 10s));
  }

  // The version and the number of its files, all of which the oracle has found in the store.
  std::pair<Version, size_t> ReadCurrent() {
    const Query query = second.Pin().Wait().value();
    const Version version = query.snapshot->version();
    const auto table = second.Find(query, "sales", version).value();
    second.Scan(query, *table, version);
    return {version, table->file_count()};
  }

  std::string CodeOfReading(Version at) {
    const auto table = second.Find(second.Pin().Wait().value(), "sales", at);
    return table ? "none" : table.error().code();
  }

  bool AwaitCleanStore(Duration limit = 1min) {
    return world.RunUntil([this] { return s.oracle.StoreHoldsOnlyCurrentFiles(); }, limit);
  }

  World world;
  Surroundings s;
  Deployment cluster{s, "", 3, 2};
  Coordinator& first = *cluster.coordinators[0];
  Coordinator& second = *cluster.coordinators[1];
  ReplicaHost& proposer = *cluster.replicas[0];
  Version loaded = 0;
  std::deque<Fate> fates;
};

TEST(MetaCase, ACommitStepThatIsRetriedInsertsOnce) {
  Script run(1, 1h, 1min);
  const Files files = {run.first.UploadNewFile(), run.first.UploadNewFile(), run.first.UploadNewFile()};
  run.world.RunFor(1s);
  run.s.network.conditions.duplication = 1;
  run.Doom({Fate::kReplyLost});
  const auto commit = run.first.Commit(Script::Append(files));
  run.AwaitFates();
  run.proposer.Crash();
  EXPECT_EQ(commit.Wait().value().version, run.loaded + 1);
  run.world.RunFor(10s);
  EXPECT_EQ(run.ReadCurrent(), std::pair(run.loaded + 1, size_t{4}));
}

TEST(MetaCase, ACommitThatLandsAfterItsClientGaveUpCountsOnceAndKeepsItsFiles) {
  std::set<bool> first_attempt_won;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Script run(seed);
    const FileId file = run.first.UploadNewFile();
    // Only the proposer hears of the commit, and it dies with its PUT on the way.
    for (const auto& replica : run.cluster.replicas | std::views::drop(1)) {
      run.s.network.Cut(run.first.process, replica->process);
    }
    run.s.store.conditions.max_stall = 1s;
    run.Doom({Fate::kLandsLate});
    const auto commit = run.first.Commit(Script::Append({file}, "load"), 1ms);
    ASSERT_EQ(commit.Wait().error().code(), sqlstate::kOutcomeUnknown);
    run.AwaitFates();
    run.proposer.Crash();
    run.s.network.Heal();
    run.first.GiveUp({file});

    const FileId again = run.second.UploadNewFile();
    const meta::Committed retried = run.second.Commit(Script::Append({again}, "load")).Wait().value();
    run.second.GiveUp({again});
    first_attempt_won.insert(retried.repeated);
    run.world.RunFor(5s);
    EXPECT_EQ(run.ReadCurrent(), std::pair(run.loaded + 1, size_t{2}));
    EXPECT_TRUE(run.AwaitCleanStore());
  }
  EXPECT_EQ(first_attempt_won.size(), 2);
}

TEST(MetaCase, ALostReplyOrA409GivesOneVersion) {
  Script run(1, 1h, 1min);
  Version version = run.loaded;
  for (const auto& fates : {std::deque{Fate::kReplyLost}, std::deque(5, Fate::kRefused)}) {
    const FileId file = run.first.UploadNewFile();
    run.world.RunFor(1s);
    const meta::Slot slots = run.s.oracle.catalog().slot();
    run.Doom(fates);
    EXPECT_EQ(run.first.Commit(Script::Append({file})).Wait().value().version, ++version);
    EXPECT_TRUE(run.fates.empty());
    EXPECT_EQ(run.s.oracle.catalog().slot(), slots + 1);
  }
}

TEST(MetaCase, AProposerThatWakesAfterTruncationWritesASlotThatNobodyBelieves) {
  Script run(1, 1h, 1min);
  run.world.RunFor(1s);
  const std::string key = meta::NumberedKey(meta::kSlotPrefix, run.s.oracle.catalog().slot() + 1);
  run.s.store.Cut(&run.proposer.process);
  const auto commit = run.first.Commit(testing::Truncation("sales", kSales));
  run.world.RunFor(100ms);
  run.proposer.process.Pause();
  Version version = commit.Wait().value().version;
  // What is sent to it meanwhile is lost, so that only the store can tell it that it is behind.
  for (const Host* host : run.cluster.hosts()) run.s.network.Cut(host->process, run.proposer.process);
  for (int i = 0; i < 30; ++i) version = run.Rewrite(run.first);
  run.world.RunFor(1s);
  ASSERT_FALSE(run.s.store.Contains(key));

  run.s.store.Heal();
  run.proposer.process.Resume();
  ASSERT_TRUE(run.world.RunUntil([&] { return run.s.store.Contains(key); }, 1s));
  run.s.network.Heal();
  run.cluster.replicas[1]->Crash();
  EXPECT_EQ(run.ReadCurrent().first, version);

  run.cluster.Crash();
  run.cluster.Start();
  EXPECT_EQ(run.ReadCurrent().first, version);
}

TEST(MetaCase, TheSweepSparesASlowWritersFile) {
  Script run;
  const FileId file = run.first.UploadNewFile();
  run.world.RunFor(5min);
  // The sweeper misses the commit, and sweeps again before it has caught up.
  run.proposer.process.Pause();
  EXPECT_TRUE(run.first.Commit(Script::Append({file})).Wait());
  run.first.Crash();
  run.world.RunFor(1min);
  run.proposer.process.Resume();
  run.world.RunFor(1min);
  EXPECT_EQ(run.ReadCurrent().second, 2);
}

TEST(MetaCase, AWriterPausedPastItsLeaseIsRefusedAndSwept) {
  Script run;
  const FileId file = run.first.UploadNewFile();
  run.first.process.Pause();
  const auto commit = run.first.Commit(Script::Append({file}));
  run.world.RunFor(1min);
  EXPECT_FALSE(run.s.store.Contains(DataKey(file)));
  run.first.process.Resume();
  EXPECT_FALSE(commit.Wait());
  EXPECT_EQ(run.ReadCurrent().first, run.loaded);
  EXPECT_EQ(run.Rewrite(run.first), run.loaded + 1);
}

TEST(MetaCase, AVersionAgesFromItsReplacementAndIsRefusedBeforeItsFilesGo) {
  Script run(1, 1h, 1min);
  run.world.RunFor(90min);
  run.Rewrite(run.first);
  run.world.RunFor(59min);
  {
    const Query query = run.first.Pin().Wait().value();
    const auto table = run.first.Find(query, "sales", run.loaded).value();
    run.world.RunFor(10min);
    EXPECT_EQ(run.CodeOfReading(run.loaded), sqlstate::kVersionExpired);
    EXPECT_TRUE(run.s.store.Contains(DataKey(testing::FilesOf(*table).at(0))));
  }
  EXPECT_TRUE(run.AwaitCleanStore(3min));
}

TEST(MetaCase, AnHourLongQueryOutlivesAWindowOfSecondsAndKeepsOnlyItsOwnFiles) {
  Script run;
  run.Rewrite(run.second);
  {
    const Query query = run.first.Pin().Wait().value();
    const auto table = run.first.Find(query, "sales", run.loaded).value();
    for (int minute = 0; minute < 60; ++minute) {
      ReplicaHost& replica = *run.world.random.Among(run.cluster.replicas);
      replica.Crash();
      for (int commit = 0; commit < 30; ++commit) {
        run.Rewrite(run.second);
        run.world.RunFor(2s);
        replica.Start();
      }
      ASSERT_TRUE(run.s.store.Contains(DataKey(testing::FilesOf(*table).at(0))));
      ASSERT_LT(run.s.store.Keys(catalog::kDataPrefix).size(), 10);
      ASSERT_EQ(run.CodeOfReading(run.loaded), sqlstate::kVersionExpired);
    }
  }
  EXPECT_TRUE(run.AwaitCleanStore());
}

TEST(MetaCase, ACoordinatorThatLostItsLeasePinsAgainWhatIsStillReadable) {
  Script run(1, 1min);
  const Query query = run.first.Pin().Wait().value();
  const auto table = run.first.Find(query, "sales", run.loaded).value();
  const FileId file = testing::FilesOf(*table).at(0);
  run.Rewrite(run.second);
  run.first.process.Pause();
  run.world.RunFor(30s);
  ASSERT_FALSE(run.s.oracle.catalog().IsOpen(catalog::LeaseOf(file)));
  run.first.process.Resume();
  run.world.RunFor(5min);
  EXPECT_EQ(run.CodeOfReading(run.loaded), sqlstate::kVersionExpired);
  EXPECT_TRUE(run.s.store.Contains(DataKey(file)));
}

TEST(MetaCase, AWaitingReadEndsAsSoonAsAMajorityIsBack) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Script run(seed, 1h, 1min);
    run.cluster.replicas[1]->Crash();
    run.proposer.Crash();
    run.s.store.Cut(nullptr);
    run.proposer.Start();
    const auto read = run.first.Pin();
    run.world.RunFor(1s);
    run.s.store.Heal();
    ASSERT_TRUE(run.world.RunUntil([&] { return run.proposer.IsServing(); }, 5s));
    EXPECT_TRUE(run.world.RunUntil([&] { return read.await_ready(); }, 5ms));
  }
}

TEST(MetaCase, ANewLeaseKeepsWhatOthersLetGoBeforeItsFirstHold) {
  Script run;
  const Query query = run.first.Pin().Wait().value();
  const FileId file = testing::FilesOf(*run.first.Find(query, "sales", run.loaded).value()).at(0);
  {
    const Query other = run.second.Pin(catalog::PinScope::kAllTables).Wait().value();
    run.Rewrite(run.second);
    run.first.process.Pause();
    run.world.RunFor(30s);
    run.first.process.Resume();
    ASSERT_TRUE(run.world.RunUntil([&] { return run.s.oracle.catalog().IsOpen(3); }, 5s));
    run.first.process.Pause();
  }
  run.world.RunFor(5s);
  run.first.process.Resume();
  run.world.RunFor(1min);
  EXPECT_TRUE(run.s.store.Contains(DataKey(file)));
}

TEST(MetaCase, ATimeJustPastALogThatStandsStillIsTheFuture) {
  Script run;
  for (const auto& replica : run.cluster.replicas) replica->wall_clock_error = -1h;
  run.world.RunFor(5s);
  const Query query = run.first.Pin().Wait().value();
  const auto version = run.first.VersionAt(query, run.s.oracle.catalog().time() + 500ms).Wait();
  ASSERT_FALSE(version);
  EXPECT_EQ(version.error().code(), sqlstate::kInvalidParameter);
}

TEST(MetaCase, ACommitThatWaitsOutAnOutageIsDatedAfterIt) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Script run(seed, 1h, 1h);
    const FileId file = run.first.UploadNewFile();
    run.world.RunFor(1s);
    if (seed % 2 == 0) run.s.store.Cut(nullptr);
    run.Doom(std::deque(seed % 2 == 0 ? 0 : 1000, Fate::kRefused));
    const auto commit = run.first.Commit(Script::Append({file}));
    run.world.RunFor(6s);
    const Timestamp during = run.s.oracle.TrueTime();
    EXPECT_EQ(run.second.Pin().Wait().value().snapshot->version(), run.loaded);
    run.world.RunFor(200ms);
    run.s.store.Heal();
    run.Doom({});
    EXPECT_EQ(commit.Wait().value().version, run.loaded + 1);
    const Query query = run.second.Pin().Wait().value();
    EXPECT_EQ(run.second.VersionAt(query, run.s.oracle.TrueTime()).Wait().value(), run.loaded + 1);
    EXPECT_EQ(run.second.VersionAt(query, during).Wait().value(), run.loaded) << seed;
  }
}

TEST(MetaCase, ATimeIsRefusedIfItsCommitLandedAsAnOutageBegan) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Script run(seed, 1h, 1h);
    const FileId file = run.first.UploadNewFile();
    const Timestamp before = run.s.oracle.TrueTime();
    const auto commit = run.first.Commit(Script::Append({file}));
    ASSERT_TRUE(run.world.RunUntil([&] { return run.s.oracle.catalog().version() > run.loaded; }, 1s));
    run.s.store.Cut(nullptr);
    run.world.RunFor(6s);
    const Timestamp during = run.s.oracle.TrueTime();
    EXPECT_EQ(run.second.Pin().Wait().value().snapshot->version(), run.loaded);
    for (const auto& replica : run.cluster.replicas | std::views::take(seed % 4)) replica->Crash();
    run.s.store.Heal();
    for (const auto& replica : run.cluster.replicas | std::views::take(seed % 4)) replica->Start();
    EXPECT_EQ(commit.Wait().value().version, run.loaded + 1);
    if (seed % 4 > 0) run.world.RunFor(1s);  // Replicas that start may hear of each other later than coordinators do.
    const Timestamp acknowledged = run.s.oracle.TrueTime();
    const Query query = run.second.Pin().Wait().value();
    EXPECT_FALSE(run.second.VersionAt(query, during).Wait()) << seed;
    EXPECT_EQ(run.second.VersionAt(query, before).Wait().value(), run.loaded);
    EXPECT_EQ(run.second.VersionAt(query, acknowledged).Wait().value(), run.loaded + 1) << seed;
  }
}

// The oracle would excuse a doubt here, since the next slot comes only after seconds.
TEST(MetaCase, AnIsolatedCommitPutsNoTimeInDoubt) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Script run(seed, 1h, 1h);
    const Version last = run.Rewrite(run.first);
    const Timestamp acknowledged = run.s.oracle.TrueTime();
    run.world.RunFor(10s);
    const Query query = run.second.Pin().Wait().value();
    for (Duration later = 0s; later < 5s; later += 250ms) {
      EXPECT_EQ(run.second.VersionAt(query, acknowledged + later).Wait().value(), last) << seed;
    }
  }
}

TEST(MetaCase, ARestartOfOneReplicaJustAfterACommitPutsNoTimeInDoubt) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Script run(seed, 1h, 1h);
    const Version last = run.Rewrite(run.first);
    const Timestamp acknowledged = run.s.oracle.TrueTime();
    run.proposer.Crash();
    run.world.RunFor(2s);
    run.proposer.Start();
    run.world.RunFor(500ms);
    EXPECT_EQ(run.second.VersionAt(run.second.Pin().Wait().value(), acknowledged).Wait().value(), last) << seed;
  }
}

TEST(MetaCase, AVersionIsRefusedOnTimeThoughTheLogGetsNoRound) {
  Script run(1, 8s);
  run.Rewrite(run.first);
  run.world.RunFor(1s);
  run.Doom(std::deque(10'000, Fate::kRefused));
  run.world.RunFor(6s);
  EXPECT_EQ(run.CodeOfReading(run.loaded), "none");
  run.world.RunFor(3s);
  EXPECT_EQ(run.CodeOfReading(run.loaded), sqlstate::kVersionExpired);
  EXPECT_EQ(run.ReadCurrent().first, run.loaded + 1);
  EXPECT_FALSE(run.s.oracle.StoreHoldsOnlyCurrentFiles());
}

TEST(MetaCase, ErrorsOfTheStoreReleaseNoReserve) {
  Script run;
  run.world.RunFor(10s);
  const auto reserve = run.s.store.Keys(meta::kReserveKey);
  run.Doom(std::deque(10'000, Fate::kRefused));
  run.world.RunFor(20s);
  EXPECT_EQ(run.s.store.Keys(meta::kReserveKey), reserve);
  EXPECT_EQ(reserve.size(), 17);
}

TEST(MetaCase, ATimeAfterTheClocksAreSetBackNeverMissesAnEarlierCommit) {
  for (const Duration step : {3s, 20s, 600s}) {
    for (const Duration asked_after : {0s, 1s, 25s}) {
      for (const bool is_store_away : {false, true}) {
        Script run(1, 1h, 1h);
        if (is_store_away) run.s.store.Cut(nullptr);
        run.s.clocks_behind_until = run.s.oracle.TrueTime();
        for (Host* host : run.cluster.hosts()) host->wall_clock_error = -step;
        const Timestamp time = run.s.oracle.TrueTime() - step;
        run.world.RunFor(asked_after);
        run.s.store.Heal();
        const auto version = run.first.VersionAt(run.first.Pin().Wait().value(), time).Wait();
        ASSERT_FALSE(version) << step << ", " << asked_after << ", " << is_store_away;
        EXPECT_TRUE(std::string_view(version.error().what()).contains("ambiguous"));

        run.world.RunFor(step + 1s);
        const Query later = run.first.Pin().Wait().value();
        EXPECT_EQ(run.first.VersionAt(later, run.s.oracle.TrueTime() - step).Wait().value(), run.loaded);
      }
    }
  }
}

TEST(MetaCase, ATimeMissesNoCommitIfOnlyTheReplicasClocksAreSetBack) {
  for (const size_t first_stepped : {0, 1}) {
    for (const Duration asked_after : {0ms, 60ms, 1000ms, 25000ms}) {
      for (const bool is_store_away : {false, true}) {
        Script run(1, 1h, 1h);
        const Query query = run.first.Pin().Wait().value();
        if (is_store_away) run.s.store.Cut(nullptr);
        run.s.clocks_behind_until = run.s.oracle.TrueTime();
        for (const auto& host : run.cluster.replicas | std::views::drop(first_stepped)) host->wall_clock_error = -20s;
        const Timestamp time = run.s.oracle.TrueTime() - 20s;
        run.world.RunFor(asked_after);
        EXPECT_FALSE(run.first.VersionAt(query, time).Wait())
            << first_stepped << ", " << asked_after << ", " << is_store_away;
      }
    }
  }
}

TEST(MetaCase, AStepInAStopMissesNoCommitThoughTheClocksHaveCaughtUp) {
  for (const bool reboots : {false, true}) {
    for (const size_t first_started : {0, 1}) {
      for (const Duration step : {0s, 20s}) {
        // Some of these end with a checkpoint.
        for (int commits = 1; commits <= 10; ++commits) {
          Script run(1, 1h, 1h);
          run.s.store.tells_time = reboots;
          run.world.RunFor(1min);
          Version last = 0;
          for (int i = 0; i < commits; ++i) last = run.Rewrite(run.first);
          run.world.RunFor(5s);
          const Timestamp stopped = run.s.oracle.TrueTime() - step;
          run.cluster.Crash();
          if (step > 0s) run.s.clocks_behind_until = run.s.oracle.TrueTime();
          for (Host* host : run.cluster.hosts()) {
            host->reboots = reboots;
            host->wall_clock_error = -step;
          }
          run.world.RunFor(10min);
          for (Host* host : run.cluster.hosts() | std::views::drop(first_started)) host->Start();
          run.world.RunFor(2s);
          const auto version = run.first.VersionAt(run.first.Pin().Wait().value(), stopped).Wait();
          EXPECT_EQ(version.value_or(0), step > 0s ? 0 : last)
              << reboots << ", " << first_started << ", " << step << ", " << commits;
          EXPECT_TRUE(version || std::string_view(version.error().what()).contains("ambiguous"));
        }
      }
    }
  }
}

TEST(MetaCase, AStepThatIsShorterThanTheLogWasIdleMissesNoCommit) {
  Script run(1, 1h, 1h);
  const Timestamp acknowledged = run.s.oracle.TrueTime();
  run.world.RunFor(1min);
  // The step may have come right after the last slot, which follows the commit up. The clocks then showed this time.
  const Timestamp shown_again = run.s.oracle.catalog().time() - 20s;
  ASSERT_LT(shown_again, acknowledged - 15s);
  const Query query = run.first.Pin().Wait().value();
  run.s.clocks_behind_until = run.s.oracle.TrueTime();
  for (Host* host : run.cluster.hosts()) host->wall_clock_error = -20s;
  for (Timestamp time = shown_again; time < acknowledged - 1s; time += 1s) {
    EXPECT_FALSE(run.first.VersionAt(query, time).Wait());
  }
}

TEST(MetaCase, AStepBeforeACommitIsFollowedUpMissesNoCommit) {
  Script run(1, 1h, 1h);
  const Timestamp acknowledged = run.s.oracle.TrueTime();
  run.s.clocks_behind_until = acknowledged;
  for (Host* host : run.cluster.hosts()) host->wall_clock_error = -20s;
  run.world.RunFor(1min);
  EXPECT_FALSE(run.first.VersionAt(run.first.Pin().Wait().value(), acknowledged - 20s).Wait());
}

TEST(MetaCase, OneWrongClockRefusesNoTimeEvenWithoutTheStore) {
  for (size_t wrong = 0; wrong < 4; ++wrong) {
    Script run(1, 1h, 1h);
    const Timestamp time = run.s.oracle.TrueTime();
    const Query query = run.first.Pin().Wait().value();
    ASSERT_EQ(run.first.VersionAt(query, time).Wait().value(), run.loaded);
    run.s.store.Cut(nullptr);
    run.cluster.hosts()[wrong]->wall_clock_error = -1h;
    EXPECT_EQ(run.first.VersionAt(query, time).Wait().value(), run.loaded);
  }
}

TEST(MetaCase, OneWrongClockRefusesNoTimeAfterARestartThatOneReplicaMisses) {
  Script run(1, 1h, 1h);
  const Timestamp time = run.s.oracle.TrueTime();
  ASSERT_TRUE(run.first.CreateTableWithFile("later"));
  for (const auto& replica : run.cluster.replicas) replica->Crash();
  run.proposer.wall_clock_error = -1h;
  run.proposer.Start();
  run.cluster.replicas[1]->Start();
  run.world.RunFor(2s);
  EXPECT_EQ(run.first.VersionAt(run.first.Pin().Wait().value(), time).Wait().value(), run.loaded);
}

TEST(MetaCase, OneSlowClockDoesNotDateANewLogWhileAnotherReplicaIsMissing) {
  World world(1);
  Surroundings s(
      world,
      {.retention = 1h, .gc_interval = 1s, .lease_timeout = 10s, .read_lease = kReadLease, .sizes = kSmallSizes});
  const Deployment cluster(s, "", 3, 1);
  cluster.replicas[0]->wall_clock_error = -1h;
  Coordinator& coordinator = *cluster.coordinators[0];
  for (Host* host : cluster.hosts()) {
    if (host != cluster.replicas[2].get()) host->Start();
  }
  const Timestamp before = s.oracle.TrueTime() - 1min;
  catalog::pb::Write write;
  testing::AddCreateTable(write, "early");
  coordinator.Commit(write);
  world.RunFor(5s);
  cluster.replicas[2]->Start();
  world.RunFor(5s);
  ASSERT_TRUE(coordinator.CreateTableWithFile("later"));
  EXPECT_EQ(coordinator.VersionAt(coordinator.Pin().Wait().value(), before).Wait().value(), 0);
}

TEST(MetaCase, OneReplicaCannotShortenRetentionButAMajorityCan) {
  Script run(1, 1h);
  run.cluster.config.retention = 1s;
  const auto retention_after_restarting = [&](ReplicaHost& replica) {
    replica.Crash();
    replica.Start();
    run.world.RunFor(10s);
    return Duration(run.s.oracle.catalog().settings().default_retention_us());
  };
  EXPECT_EQ(retention_after_restarting(run.proposer), 1h);
  EXPECT_EQ(retention_after_restarting(*run.cluster.replicas[2]), 1s);
}

TEST(MetaCase, ACommitWaitsForASlowStoreButNotForASilentOneOrAMinority) {
  for (const bool loses_store : {false, true}) {
    Script run(1, 1h, 1min);
    run.s.store.conditions = {.min_delay = 2s, .max_delay = 3s};
    for (int commit = 0; commit < 5; ++commit) EXPECT_TRUE(run.first.Commit({}).Wait());
    if (loses_store) run.s.store.Cut(nullptr);
    run.world.RunFor(3s);  // For the answers that are on their way.
    if (!loses_store) std::ranges::for_each(run.cluster.replicas | std::views::drop(1), &Host::Crash);
    const Instant began = run.world.now();
    EXPECT_FALSE(run.first.Commit({}).Wait());
    EXPECT_LE(run.world.now() - began, meta::kRequestTimeout);
  }
}

TEST(MetaCase, ReadsGoOnWithoutTheStoreForTheLeaseAndNoLonger) {
  Script run;
  run.s.store.Cut(nullptr);
  run.world.RunFor(kReadLease - 2s);
  EXPECT_TRUE(run.first.Pin().Wait());
  run.world.RunFor(2s);
  EXPECT_FALSE(run.first.Pin().Wait());
  run.s.store.Heal();
  EXPECT_TRUE(run.first.Pin().Wait());
}

// It may have been replaced, and its successor and the third replica would be a majority without the slot.
TEST(MetaCase, AReplicaWithoutALeaseHelpsToAcknowledgeNothing) {
  Script run;
  run.s.store.Cut(&run.cluster.replicas[2]->process);
  run.world.RunFor(kReadLease + 1s);
  run.cluster.replicas[1]->Crash();
  EXPECT_FALSE(run.first.Commit({}).Wait());
  run.s.store.Heal();
  EXPECT_TRUE(run.first.Commit({}).Wait());
}

TEST(MetaCase, OnlyAMajoritysStopOrTheOperatorsWordShortensATakeOver) {
  const auto is_quick = [](size_t stopped, bool are_declared_stopped) {
    Script run;
    for (const auto& replica : run.cluster.replicas | std::views::take(stopped)) replica->Stop();
    run.cluster.Crash();
    run.world.RunFor(1s);
    Deployment next(run.s, "new-", 3, 0, true);
    next.config.old_replicas_stopped = are_declared_stopped;
    next.Start();
    const Instant began = run.world.now();
    EXPECT_TRUE(run.world.RunUntil([&] { return next.replicas[0]->IsServing(); }, 2 * kReadLease));
    const Duration waited = run.world.now() - began;
    EXPECT_TRUE(waited < 6s || waited > kReadLease);
    return waited < 6s;
  };
  EXPECT_FALSE(is_quick(1, false));
  EXPECT_TRUE(is_quick(2, false));
  EXPECT_TRUE(is_quick(0, true));
}

TEST(MetaCase, ANewReplicaThatStartsLateWaitsNoLongerThanTheFirst) {
  Script run;
  run.cluster.Crash();
  const Deployment next(run.s, "new-", 3, 0, true);
  next.replicas[0]->Start();
  run.world.RunFor(kReadLease);
  next.replicas[1]->Start();
  ASSERT_TRUE(run.world.RunUntil([&] { return next.replicas[0]->IsServing(); }, kReadLease));
  EXPECT_TRUE(run.world.RunUntil([&] { return next.replicas[1]->IsServing(); }, 2s));
}

TEST(MetaCase, ANewReplicaThatStartsAfterTheWaitDoesNotRepeatIt) {
  Script run;
  run.cluster.Crash();
  const Deployment next(run.s, "new-", 3, 0, true);
  next.replicas[0]->Start();
  ASSERT_TRUE(run.world.RunUntil([&] { return next.replicas[0]->IsServing(); }, 2 * kReadLease));
  next.replicas[1]->Start();
  EXPECT_TRUE(run.world.RunUntil([&] { return next.replicas[1]->IsServing(); }, 6s));
}

TEST(MetaCase, TheOthersServeWhileOneReplicaWaitsForItsPredecessorsLongerLease) {
  Script run;
  run.cluster.Crash();
  run.cluster.config.read_lease = meta::kShortestReadLease;
  std::ranges::for_each(run.cluster.hosts() | std::views::drop(1), &Host::Start);
  run.world.RunFor(20s);
  run.cluster.config.take_over = true;
  run.proposer.Start();
  EXPECT_FALSE(run.world.RunUntil([&] { return run.proposer.IsServing(); }, kReadLease));
  EXPECT_TRUE(run.first.Commit({}).Wait());
  EXPECT_TRUE(run.world.RunUntil([&] { return run.proposer.IsServing(); }, kReadLease / 4));
}

TEST(MetaCase, TheOldReplicasCanTakeBackAStoreWhoseTakeOverWasGivenUp) {
  Script run;
  const Deployment mistaken(run.s, "new-", 3, 0, true);
  mistaken.Start();
  run.world.RunFor(3s);
  mistaken.Crash();
  run.cluster.Start();
  run.world.RunFor(3s);
  EXPECT_FALSE(run.proposer.process.up());
  run.cluster.config.take_over = true;
  run.cluster.Start();
  run.world.RunFor(2 * kReadLease);
  EXPECT_EQ(run.ReadCurrent().first, run.loaded);
}

// The table's first file is replaced, so that it goes when its retention ends. Then the store fills.
struct FullStore : Script {
  static constexpr meta::LogSizes kOftenCut{.segment_slots = 8, .checkpoint_slots = 8};

  FullStore(uint64_t seed, Duration retention)
      : Script(seed, retention, 10s, seed % 2 == 0 ? kOftenCut : meta::LogSizes()) {
    Rewrite(first);
    world.RunFor(10s);
    for (int minute = 0; minute < 10 && first.NewFileId().Wait(); ++minute) {
      s.store.Fill();  // Again, if the log was cut.
      world.RunFor(1min);
    }
    EXPECT_FALSE(first.NewFileId().Wait().has_value());
  }

  size_t SmallObjects() const { return s.store.Keys(meta::kReserveKey).size(); }
  void Truncate() { EXPECT_TRUE(first.Commit(testing::Truncation("sales", kSales)).Wait().has_value()); }
};

TEST(MetaCase, AnIdleLogWritesNothingToAFullStore) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FullStore run(seed, 1h);
    const auto slots = run.s.store.Keys(meta::kSlotPrefix);
    run.world.RunFor(10min);
    EXPECT_EQ(run.s.store.Keys(meta::kSlotPrefix), slots);
    EXPECT_EQ(run.SmallObjects(), 16);
    run.s.store.AddRoom();
    run.world.RunFor(10s);
    EXPECT_TRUE(run.first.NewFileId().Wait().has_value());
  }
}

TEST(MetaCase, VersionsExpireInTimeThoughOnlyTheReserveIsLeft) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FullStore run(seed, 5min);
    run.s.store.Fill();
    EXPECT_TRUE(run.AwaitCleanStore(5min));
    EXPECT_EQ(run.CodeOfReading(run.loaded), sqlstate::kVersionExpired);
  }
}

TEST(MetaCase, AFullStoreKeepsALivingCoordinatorsPinsAndEndsADeadOnes) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FullStore run(seed, 1min);
    const Query query = run.second.Pin().Wait().value();
    const auto table = run.second.Find(query, "sales", query.snapshot->version()).value();
    run.s.network.Cut(run.second.process, run.proposer.process);
    run.Truncate();
    EXPECT_FALSE(run.AwaitCleanStore(5min));
    run.second.Scan(query, *table, query.snapshot->version());
    run.s.store.Fill();
    run.second.Crash();
    EXPECT_FALSE(run.AwaitCleanStore(95s));
    EXPECT_TRUE(run.AwaitCleanStore(20s));
  }
}

TEST(MetaCase, AFullStoresIdleTimeOutlastsRestartsInTurn) {
  FullStore run(1, 10min);
  for (const auto& replica : run.cluster.replicas) {
    run.world.RunFor(2min);
    replica->Crash();
    replica->Start();
  }
  EXPECT_TRUE(run.AwaitCleanStore(4min));
}

TEST(MetaCase, AFullStoresIdleTimeOutlastsRestartsOfAllButTheirStopsDoNotCount) {
  for (uint64_t seed = 1; seed <= 2; ++seed) {
    FullStore run(seed, 30min);
    for (int restart = 0; restart < 3; ++restart) {
      EXPECT_FALSE(run.AwaitCleanStore(6min));
      for (const auto& replica : run.cluster.replicas) replica->Crash();
      run.world.RunFor(10min);
      for (const auto& replica : run.cluster.replicas) replica->Start();
    }
    EXPECT_FALSE(run.AwaitCleanStore(1min));
    EXPECT_TRUE(run.AwaitCleanStore(12min)) << seed;
  }
}

TEST(MetaCase, TheReservesLastShareFreesAStoreThoughAQueryIsLongAndReplicasRestart) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    FullStore run(seed, 1min);
    std::optional<Query> query = run.second.Pin().Wait().value();
    ASSERT_TRUE(run.second.Find(*query, "sales", query->snapshot->version()).has_value());
    while (run.SmallObjects() > 4) {
      run.s.store.Fill();
      ASSERT_TRUE(run.first.Commit({}).Wait());
    }
    run.Truncate();
    for (const auto& replica : run.cluster.replicas) {
      EXPECT_FALSE(run.AwaitCleanStore(2min));
      replica->Crash();
      replica->Start();
    }
    query.reset();
    EXPECT_TRUE(run.AwaitCleanStore(90s)) << seed;
  }
}

TEST(MetaCase, AddedRoomIsNoticedThoughTheFirstReplicaHasLostTheStore) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FullStore run(seed, 1h);
    run.s.store.Cut(&run.proposer.process);
    run.world.RunFor(10s);
    run.s.store.AddRoom();
    run.world.RunFor(10s);
    EXPECT_TRUE(run.first.NewFileId().Wait().has_value());
  }
}

TEST(MetaCase, AddedRoomIsNoticedThoughTheFirstReplicaMayNotWrite) {
  FullStore run(1, 1h);
  run.s.store.refused_writer = &run.proposer.process;
  run.world.RunFor(10s);
  run.s.store.AddRoom();
  run.world.RunFor(10s);
  EXPECT_TRUE(run.first.NewFileId().Wait().has_value());
  EXPECT_TRUE(run.first.VersionAt(run.first.Pin().Wait().value(), run.s.oracle.TrueTime()).Wait());
}

TEST(MetaCase, ALongQueryTakesNoRoomInAFullStore) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FullStore run(seed, 1min);
    std::optional<Query> query = run.second.Pin().Wait().value();
    ASSERT_TRUE(run.second.Find(*query, "sales", query->snapshot->version()).has_value());
    run.s.store.Fill();
    run.Truncate();
    EXPECT_FALSE(run.AwaitCleanStore(2min));
    const auto slots = run.s.store.Keys(meta::kSlotPrefix);
    EXPECT_FALSE(run.AwaitCleanStore(5min));
    EXPECT_EQ(run.s.store.Keys(meta::kSlotPrefix), slots);
    query.reset();
    EXPECT_TRUE(run.AwaitCleanStore(10s));
  }
}

TEST(MetaCase, AQueryOfAnotherTableKeepsAFullStoresFilesOnlyForItsGrace) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    FullStore run(seed, 0s);
    const Query query = run.second.Pin().Wait().value();
    run.s.store.Fill();
    run.Truncate();
    EXPECT_TRUE(run.AwaitCleanStore(catalog::kLookupGrace + 20s));
  }
}

TEST(MetaCase, AFullStoreIsFreedThoughItErrsAndReplicasRestart) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    FullStore run(seed, 1min);
    run.s.store.Fill();
    run.s.store.conditions.faults = 0.05;
    for (const auto& replica : run.cluster.replicas) {
      replica->Crash();
      run.world.RunFor(run.world.random.Between(0s, 20s));
      replica->Start();
      run.world.RunFor(10s);
    }
    run.Truncate();
    EXPECT_TRUE(run.AwaitCleanStore(90s)) << seed;
  }
}

}  // namespace
}  // namespace varve::sim
