#include "sim/meta_scenarios.h"

#include "sim/meta_clients.h"
#include "sim/meta_faults.h"
#include "sim/runner.h"
#include "support/table_writes.h"

namespace varve::sim {
namespace {

// For the last stalled store calls to end and leases to reopen.
constexpr Duration kRecoveryLimit = 30s;
constexpr Duration kMaxReadTime = 50ms;

meta::ReplicaConfig DrawConfig(Random& random) {
  const uint64_t segment_slots = random.OneOf({2, 4, 16});
  return {.retention = random.OneOf<Duration>({0s, 500ms, 2s}),
          .gc_interval = random.OneOf<Duration>({600ms, 1s}),
          .lease_timeout = random.OneOf<Duration>({2500ms, 4s}),
          .read_lease = 10min,
          .sizes = {.segment_slots = segment_slots,
                    .checkpoint_slots = random.OneOf<uint64_t>({segment_slots, 24}),
                    .tail_slots = random.OneOf<size_t>({2, 8, 4096}),
                    .page_keys = random.OneOf<size_t>({4, 1000}),
                    .part_bytes = random.OneOf<size_t>({1, meta::LogSizes().part_bytes}),
                    .reserve_bytes = 16}};
}

class Run {
 public:
  explicit Run(World& run, size_t repairers = 0)
      : world(run), s(world, DrawConfig(world.random)), clients(s, 2, 3, repairers) {}

  // Calls `harm` at random times, `mean_gap` apart.
  void Torment(Duration duration, Duration mean_gap, const std::function<void()>& harm) {
    for (const Instant end = world.now() + duration; world.now() < end;) {
      harm();
      world.RunFor(world.random.Between(0s, 2 * mean_gap));
    }
  }

  void Await(const char* what, const std::function<bool()>& done) {
    for (const Instant deadline = world.now() + kRecoveryLimit; !done(); world.RunFor(100ms)) {
      if (world.now() > deadline) throw Breach("liveness: {}", what);
    }
  }

  void AwaitService(const Deployment& deployment) {
    Await("a replica never served", [&] { return std::ranges::all_of(deployment.replicas, &ReplicaHost::IsServing); });
    for (const auto& coordinator : deployment.coordinators) {
      Await("a coordinator never committed", [&] { return coordinator->Commit({}).Wait().has_value(); });
    }
  }

  void StartAndExpectPromptReads(const Deployment& deployment) {
    clients.ConnectTo(deployment);
    deployment.Start();
    AwaitService(deployment);
    for (const auto& coordinator : deployment.coordinators) {
      coordinator->must_read = true;
      coordinator->max_read_time = kMaxReadTime;
    }
  }

  void Finish(const Deployment& deployment) {
    AwaitService(deployment);
    for (const auto& coordinator : deployment.coordinators) coordinator->must_read = coordinator->must_commit = true;
    world.RunFor(500ms);
    clients.Stop();
    Await("a client never finished", [&] { return clients.IsIdle(); });
    Await("the store kept or lacks files",
          [&] { return s.store.IsSettled() && s.oracle.StoreHoldsOnlyCurrentFiles(); });
    const uint64_t max_slots = (meta::kMaxCheckpointGap + 1) * s.config.sizes.checkpoint_slots;
    Await("the log was not truncated", [&] { return s.store.Keys(meta::kSlotPrefix).size() <= max_slots; });
    for (const auto& coordinator : deployment.coordinators) coordinator->Pin().Wait().value();
    s.oracle.Finish(s.clocks_behind_until);
  }

  World& world;
  Surroundings s;
  Clients clients;
};

void RunWithEveryFault(World& world, size_t repairers, void (Clients::*add_users)() = nullptr) {
  Run run(world, repairers);
  if (add_users) std::invoke(add_users, run.clients);
  const Deployment cluster(run.s, "", world.random.OneOf({1, 3, 3, 3, 3, 3, 3, 5}), 2);
  // Now and then the faults outlast a request's timeout.
  const bool is_long = world.random.Chance(0.1);
  Faults faults(run.s, cluster, is_long ? 15s : 4s);
  run.clients.ConnectTo(cluster);
  cluster.Start();
  // Most runs first get some history to lose.
  if (world.random.Chance(0.8)) world.RunFor(1500ms);
  faults.WorsenConditions();
  const Duration mean_gap = world.random.OneOf<Duration>({300ms, 1s, 2s}) * (is_long ? 3 : 1);
  run.Torment(is_long ? 25s : 9s, mean_gap, [&] { faults.HarmAnything(); });
  faults.Heal();
  run.Finish(cluster);
}

enum class Parting { kCutOff, kStopped, kPaused, kFrozen };

// None of them sees the store again. One that sleeps may find its wall clock set back once it is awake.
void Part(Surroundings& s, ReplicaHost& replica, Parting parting, Duration sleep) {
  s.store.Cut(&replica.process);
  if (parting == Parting::kCutOff) return;
  if (parting == Parting::kStopped) return replica.Stop();
  parting == Parting::kFrozen ? replica.Freeze(sleep) : replica.process.Pause();
  s.world.After(sleep, [&replica] { replica.process.Resume(); });
  if (s.world.random.Chance(0.5)) s.world.After(sleep + 1s, [&replica] { replica.wall_clock_error = -1h; });
}

void RunParted(World& world, bool keeps_addresses) {
  Random& random = world.random;
  const auto draw_lease = [&] { return random.OneOf<Duration>({meta::kShortestReadLease, 10s, 20s}); };
  Run run(world);
  Deployment first(run.s, "old-", random.OneOf({1, 3, 3, 5}), 1);
  Deployment second(run.s, keeps_addresses ? "old-" : "new-", keeps_addresses ? first.replicas.size() : 3, 1, true);
  first.config.read_lease = draw_lease();
  second.config.read_lease = draw_lease();
  run.clients.ConnectTo(first);
  first.Start();
  run.AwaitService(first);

  // Some start again with another lease, perhaps while the store takes no writes.
  first.config.read_lease = draw_lease();
  const bool takes_writes = random.Chance(0.7);
  for (const auto& replica : first.replicas) {
    if (random.Chance(0.3)) continue;
    replica->Stop();
    replica->can_leave_witness = takes_writes;
    replica->Start();
  }
  world.RunFor(random.Between(0s, 3s));

  const Duration sleep = random.Between(1s, 30s);
  for (const auto& replica : first.replicas) {
    // Only the real service ends when its witness is deleted.
    if (!keeps_addresses && random.Chance(0.1)) continue;
    Part(run.s, *replica, random.OneOf({Parting::kCutOff, Parting::kStopped, Parting::kPaused, Parting::kFrozen}),
         sleep);
  }
  Faults faults(run.s, second, 2s);
  if (random.Chance(0.5)) faults.WorsenConditions();
  run.clients.ConnectTo(second);
  second.Start();
  run.Torment(35s, 250ms, [&] {
    if (random.Chance(0.02)) faults.Harm(*random.Among(second.replicas));
    second.coordinators.front()->Commit({});
    first.coordinators.front()->Pin();
  });
  faults.Heal();
  first.Crash();
  run.clients.Disconnect();
  run.clients.ConnectTo(second);
  run.Finish(second);
}

}  // namespace

void RunChaos(World& world) { RunWithEveryFault(world, 0); }
void RunRepairs(World& world) { RunWithEveryFault(world, 2); }
void RunTags(World& world) { RunWithEveryFault(world, 2, &Clients::AddAuditor); }
void RunPublishing(World& world) { RunWithEveryFault(world, 1, &Clients::AddPublishers); }

void RunOneReplicaDown(World& world) {
  Run run(world);
  const Deployment cluster(run.s, "", 3, 2);
  Faults faults(run.s, cluster, 12s);
  run.StartAndExpectPromptReads(cluster);
  for (const auto& coordinator : cluster.coordinators) coordinator->must_commit = true;
  Host& victim = *world.random.Among(cluster.replicas);
  run.Torment(12s, 3s, [&] { faults.Harm(victim); });
  faults.Heal();
  run.Finish(cluster);
}

void RunStoreOutages(World& world) {
  Run run(world);
  const Deployment cluster(run.s, "", 3, 2);
  Faults faults(run.s, cluster, 15s);
  run.StartAndExpectPromptReads(cluster);
  run.Torment(12s, 5s, [&] { faults.StopStore(); });
  faults.Heal();
  run.Finish(cluster);
  for (catalog::LeaseId lease = 1; lease <= cluster.coordinators.size(); ++lease) {
    if (!run.s.oracle.catalog().IsOpen(lease)) throw Breach("liveness: an outage closed lease {}", lease);
  }
}

void RunExpiry(World& world) {
  meta::ReplicaConfig config = DrawConfig(world.random);
  config.retention = world.random.Between(0s, 20s);
  Surroundings s(world, config);
  const Deployment cluster(s, "", 3, 1);
  Coordinator& coordinator = *cluster.coordinators.front();
  cluster.Start();
  s.oracle.ExpectPromptExpiry();
  const catalog::Version version = coordinator.CreateTableWithFile("sales");
  // A running query keeps the version's files, which must not make it readable for others.
  Query running = coordinator.Pin(catalog::PinScope::kAllTables).Wait().value();
  if (world.random.Chance(0.5)) running = {};
  world.RunFor(world.random.Between(0s, 2s));
  coordinator.Commit(testing::Truncation("sales", 1)).Wait().value();
  // The oracle objects to a refusal inside the window, and to an answer long after it.
  while (coordinator.Find(coordinator.Pin().Wait().value(), "sales", version)) world.RunFor(50ms);
}

void RunTakeover(World& world) {
  Run run(world);
  const Deployment first(run.s, "old-", 3, 1);
  const Deployment mistaken(run.s, "stray-", 3, 1);
  Deployment second(run.s, "new-", world.random.OneOf({3, 5}), 2, true);
  second.config.old_replicas_stopped = true;
  Faults old_faults(run.s, first, 2s);
  Faults new_faults(run.s, second, 2s);
  run.clients.ConnectTo(first);
  first.Start();
  run.AwaitService(first);

  old_faults.WorsenConditions();
  mistaken.Start();
  run.clients.ConnectTo(mistaken);
  run.Torment(3s, 1s, [&] { old_faults.HarmAnything(); });
  old_faults.Heal();
  first.Crash();
  mistaken.Crash();

  run.clients.Disconnect();
  run.clients.ConnectTo(second);
  new_faults.WorsenConditions();
  second.Start();
  run.Torment(3s, 1s, [&] { new_faults.HarmAnything(); });
  new_faults.Heal();
  run.AwaitService(second);
  for (const auto& replica : first.replicas) replica->Start();
  run.Await("a replica of the old set kept running",
            [&] { return std::ranges::none_of(first.hosts(), [](const Host* host) { return host->process.up(); }); });
  run.Finish(second);
}

void RunCutOff(World& world) { RunParted(world, false); }

void RunSameAddresses(World& world) { RunParted(world, true); }

void RunDoubledAddresses(World& world) {
  Random& random = world.random;
  Run run(world);
  Deployment first(run.s, "", random.OneOf({1, 3, 3, 5}), 1);
  Deployment second(run.s, "", first.replicas.size(), 1, true);
  first.config.read_lease = second.config.read_lease = random.OneOf<Duration>({meta::kShortestReadLease, 15s});
  const auto ask_both = [&](const Deployment& writers, const Deployment& readers) {
    run.Torment(22s, 250ms, [&] {
      writers.coordinators.front()->Commit({});
      readers.coordinators.front()->Pin();
    });
    run.AwaitService(writers);
  };
  run.clients.ConnectTo(first);
  first.Start();
  run.AwaitService(first);
  for (const auto& replica : first.replicas) {
    random.Chance(0.5) ? replica->Stop() : replica->Crash();
    replica->can_leave_witness = false;
    replica->Start();
  }
  world.RunFor(2s);
  run.clients.ConnectTo(second);
  second.Start();
  ask_both(second, first);

  for (const auto& replica : second.replicas) run.s.store.Cut(&replica->process);
  for (const auto& replica : first.replicas) {
    replica->Crash();
    replica->can_leave_witness = true;
    if (random.Chance(0.5)) replica->folder_id.reset();
    replica->Start();
  }
  ask_both(first, second);
  second.Crash();
  run.s.store.Heal();
  run.clients.Disconnect();
  run.clients.ConnectTo(first);
  run.Finish(first);
}

namespace {

const NamedScenario kChaos("meta-chaos", RunChaos);
const NamedScenario kRepairs("meta-repairs", RunRepairs);
const NamedScenario kTags("meta-tags", RunTags);
const NamedScenario kPublishing("meta-publishing", RunPublishing);
const NamedScenario kOneReplicaDown("meta-one-replica-down", RunOneReplicaDown);
const NamedScenario kStoreOutages("meta-store-outages", RunStoreOutages);
const NamedScenario kExpiry("meta-expiry", RunExpiry);
const NamedScenario kTakeover("meta-takeover", RunTakeover);
const NamedScenario kCutOff("meta-cut-off", RunCutOff);
const NamedScenario kSameAddresses("meta-same-addresses", RunSameAddresses);
const NamedScenario kDoubledAddresses("meta-doubled-addresses", RunDoubledAddresses);

}  // namespace
}  // namespace varve::sim
