// Scans and shuffles while workers are killed, paused, slowed, drained and cut off. Some workers never wake from a
// pause, and some never finish warming.

#include <deque>

#include "sim/runner.h"
#include "sim/scan_coordinator.h"

namespace varve::sim {
namespace {

constexpr Duration kStorm = 3s;
constexpr Duration kResizing = 30s;
constexpr Duration kLongestFault = 2s;
// Enough for a batch to reach a slow reader, and its credit to come back.
constexpr Duration kLongestRest = 600ms;
// For the last faults to be noticed.
constexpr Duration kSettling = 10s;
constexpr Duration kTimeForSpares = 5s;

class ScanCluster {
 public:
  explicit ScanCluster(World& world, uint64_t most_workers = 6)
      : world_(world),
        random_(world.random),
        max_delay_(random_.OneOf<Duration>({200us, 5ms, 100ms})),
        store_faults_(random_.Chance(0.2)) {
    for (uint64_t i = 1 + random_.Below(2); i > 0; --i)
      coordinators_.emplace_back(world, fmt::format("coordinator-{}", i));
    for (uint64_t i = 1 + random_.Below(most_workers); i > 0; --i) {
      ScanWorker& worker = workers_.emplace_back(world, board_, fmt::format("worker-{}", i));
      worker.padding_bytes = random_.OneOf({0, 3000});
      Start(worker);
    }
    KeepConnecting();
  }

  // So that these small scans are issued as they go, like large ones.
  ScanCluster& WithLittleRoom() {
    for (ScanCoordinator& coordinator : coordinators_) coordinator.units_per_worker = random_.OneOf({1, 2, 8});
    return *this;
  }

  ScanCluster& WithSpares(std::optional<bool> are_kept = true) {
    keeps_spares_ = are_kept;
    return *this;
  }

  // One worker may also be cut off from the others for good, while its coordinators still reach it.
  void RunShuffleFaults() {
    StartStatements({.may_fail = store_faults_});
    if (random_.Chance(0.2)) {
      world_.After(random_.Between(0s, kStorm), [this] { random_.Among(workers_).reaches_peers = false; });
    }
    RunFaults();
  }

  // All workers but one leave, each a moment after its last unit.
  void RunShrinks() {
    StartStatements({.may_redo = false});
    for (ScanWorker& worker : workers_) {
      worker.unit_time = random_.OneOf<Duration>({5ms, 50ms});
      if (&worker != &workers_.front()) world_.After(random_.Between(0s, kStorm), [this, &worker] { Retire(worker); });
    }
    world_.RunFor(kStorm);
    AwaitEnd();
  }

  // Workers crash while others drain, so that outputs move while some of their stage's are lost.
  void RunChurn() {
    StartStatements({});
    for (ScanWorker& worker : workers_) worker.unit_time = random_.OneOf<Duration>({5ms, 50ms, 300ms});
    // Each is lost four times at most, since a query may give up at the sixth.
    for (uint64_t round = 0; round < 2; ++round) {
      for (size_t i = 0; i < workers_.size(); ++i) {
        const Duration at = random_.Between(0s, kStorm);
        world_.After(at, [this, &worker = workers_[i]] {
          if (worker.process.up()) Leave(worker, random_.Between(0s, kLongestFault));
        });
        world_.After(at + random_.Between(0s, 100ms + 2 * max_delay_),
                     [this, &worker = workers_[(i + 1) % workers_.size()]] { Restart(worker, 100ms); });
      }
    }
    world_.RunFor(kStorm + kLongestFault);
    AwaitEnd();
  }

  // One worker after another crashes, but only while all that it holds has had the time to get spares.
  void RunLosses() {
    for (ScanWorker& worker : workers_) {
      worker.warming_until = world_.now();
      worker.unit_time = 5s;
    }
    store_faults_ = false;
    if (workers_.size() == 1) return;
    const auto lose = [this](ScanWorker& worker) {
      worker.Crash(random_.OneOf<Duration>({1ms, 5s}));
      world_.RunFor(kLongestFault);
      worker.Start();
      world_.RunFor(kSettling);
    };
    world_.RunFor(1s);
    lose(workers_.back());  // It makes the coordinators expect more.
    StartStatements({.may_redo = false});
    world_.RunFor(kStorm);
    for (size_t turn = 0; turn < 4 * workers_.size(); ++turn) {
      ScanWorker& worker = workers_[turn % workers_.size()];
      const auto held = worker.outputs;
      world_.RunFor(kTimeForSpares);
      if (worker.outputs == held) lose(worker);
    }
    for (ScanWorker& worker : workers_) worker.unit_time = 5ms;
    AwaitEnd();
  }

  // Up to four workers fail every scan, each for a cause of its own. At least one is well.
  void RunSickness() {
    for (ScanWorker& worker : workers_) worker.warming_until = world_.now();
    for (int i = 0; i < 4; ++i) {
      ScanWorker& worker = random_.Among(workers_);
      worker.reaches_store = &worker == &workers_.front();
      worker.store_error = random_.OneOf({sqlstate::kIoError, sqlstate::kOutOfMemory, sqlstate::kUnavailable});
    }
    world_.RunFor(1s);
    store_faults_ = false;
    StartScans();
    StartStatements({});
    world_.RunFor(kStorm);
    AwaitEnd();
  }

  void RunFaults() {
    StartScans();
    for (uint64_t i = random_.Below(25); i > 0; --i) world_.After(random_.Between(0s, kStorm), [this] { Fault(); });
    world_.RunFor(kStorm + kLongestFault);
    AwaitEnd();
  }

  // Every worker leaves and joins again and again, perhaps too soon to finish any unit.
  void RunResizes() {
    StartScans();
    const Duration unit_time = random_.OneOf<Duration>({50ms, 20s});
    for (ScanWorker& worker : workers_) {
      worker.unit_time = unit_time;
      for (Duration at{}; at < kResizing; at += kLongestFault + random_.Between(1ms, 1s)) {
        world_.After(at, [this, &worker] { Leave(worker, random_.Between(4 * max_delay_, kLongestFault)); });
      }
    }
    world_.RunFor(kResizing + kLongestFault);
    // A unit under way may take half an hour. Wait for it: a restart would also free work that was stuck.
    Instant slow_until = world_.now();
    for (ScanWorker& worker : workers_) {
      worker.unit_time = 5ms;
      slow_until = std::max(slow_until, worker.busy_until);
    }
    world_.RunFor(slow_until - world_.now());
    AwaitEnd();
  }

 private:
  void StartScans() {
    for (uint64_t i = 1 + random_.Below(8); i > 0; --i) {
      world_.After(random_.Between(0s, kStorm), [this] {
        ScanCoordinator& coordinator = random_.Among(coordinators_);
        coordinator.process.Run([this, &coordinator] { coordinator.StartScan(store_faults_); });
      });
    }
  }

  void StartStatements(ShuffleClient::Rules rules) {
    rules.keeps_spares = keeps_spares_;
    for (uint64_t i = 1 + random_.Below(4); i > 0; --i) {
      world_.After(random_.Between(0s, kStorm), [this, rules] {
        ScanCoordinator& coordinator = random_.Among(coordinators_);
        coordinator.process.Run([this, &coordinator, rules] { coordinator.StartStatement(board_, rules); });
      });
    }
  }

  void Retire(ScanWorker& worker) {
    worker.queue().Drain(world_.now());
    world_.After(std::max(worker.busy_until - world_.now(), Duration()) + kLongestFault,
                 [&worker] { worker.Crash(1ms); });
  }

  void AwaitEnd() {
    const auto scans_ended = [&] { return std::ranges::all_of(coordinators_, &ScanCoordinator::done); };
    world_.RunUntil(scans_ended, kSettling);
    const size_t rejected = CountBatches().rejected;
    bool rested = false;
    const auto watch = [&] {
      rested |= std::ranges::all_of(
          workers_, [&](const ScanWorker& worker) { return worker.busy_until + kLongestRest < world_.now(); });
      return scans_ended();
    };
    world_.RunUntil(watch, 10min - kSettling);
    // One slow thread may need longer, but only if it has never rested or wasted a batch, and delivers every minute.
    while (!scans_ended()) {
      const size_t accepted = CountBatches().accepted;
      world_.RunUntil(watch, 1min);
      const Batches batches = CountBatches();
      if (rested || batches.rejected > rejected || batches.accepted == accepted) throw Breach("a scan never ended");
    }
    const auto workers_clean = [&] {
      return std::ranges::all_of(workers_, [](ScanWorker& worker) {
        return !worker.process.up() || worker.process.paused() ||
               (!worker.queue().has_scans() && worker.outputs.empty());
      });
    };
    if (!world_.RunUntil(workers_clean, 1min)) throw Breach("a worker kept a scan that had ended");
  }

  struct Batches {
    size_t accepted = 0;
    size_t rejected = 0;
  };

  Batches CountBatches() const {
    Batches batches;
    for (const ScanCoordinator& coordinator : coordinators_) {
      batches.accepted += coordinator.batches_accepted;
      batches.rejected += coordinator.batches_received - coordinator.batches_accepted;
    }
    return batches;
  }

  void KeepConnecting() {
    for (ScanCoordinator& coordinator : coordinators_) {
      if (!coordinator.process.paused()) coordinator.ReadRoster();
      for (ScanWorker& worker : workers_) coordinator.Connect(worker, ++last_link_, max_delay_);
    }
    world_.After(250ms, [this] { KeepConnecting(); });
  }

  void Fault() {
    ScanWorker& worker = random_.Among(workers_);
    ScanCoordinator& coordinator = random_.Among(coordinators_);
    const Duration duration = random_.Between(0s, kLongestFault);
    if (!worker.process.up()) return;
    switch (random_.Below(9)) {
      case 0:
        return Restart(worker, duration);
      case 1:
        return Pause(worker.process, duration);
      case 2:
        if (&worker != &workers_.front()) worker.process.Pause();
        return;
      case 3:
        return Pause(coordinator.process, duration);
      case 4:
        worker.unit_time = random_.OneOf<Duration>({5ms, 50ms, 300ms});
        return;
      case 5:
        return Leave(worker, duration);
      case 6:
        worker.reaches_store = !store_faults_;
        return world_.After(duration, [&worker] { worker.reaches_store = true; });
      default:
        if (!coordinator.links.empty()) Disturb(*random_.Among(coordinator.links).second.link, duration);
    }
  }

  void Start(ScanWorker& worker) {
    worker.warming_until = world_.now() + random_.OneOf<Duration>({0s, 0s, 300ms, 2s, 24h});
    worker.Start();
  }

  // It drains for half of `duration`, and is away for the rest.
  void Leave(ScanWorker& worker, Duration duration) {
    worker.process.Run([this, &worker] { worker.queue().Drain(world_.now()); });
    world_.After(duration / 2, [=, this, &worker] { Restart(worker, duration / 2); });
  }

  void Restart(ScanWorker& worker, Duration down_for) {
    if (!worker.process.up()) return;
    worker.Crash(random_.OneOf<Duration>({1ms, 5s}));
    world_.After(down_for, [this, &worker] { Start(worker); });
  }

  void Pause(Process& process, Duration duration) {
    process.Pause();
    world_.After(duration, [&process] { process.Resume(); });
  }

  void Disturb(ScanLink& link, Duration duration) {
    if (random_.Chance(0.3)) return link.Break(duration);
    link.Stall(random_.OneOf({ScanLink::kCoordinator, ScanLink::kWorker}), duration);
  }

  World& world_;
  Random& random_;
  const Duration max_delay_;
  bool store_faults_;
  std::optional<bool> keeps_spares_ = false;  // So that every loss makes rows again.
  ShuffleBoard board_;
  std::deque<ScanCoordinator> coordinators_;
  std::deque<ScanWorker> workers_;
  schedule::WorkerId last_link_ = 0;
};

const NamedScenario scan("scan", [](World& world) { ScanCluster(world).RunFaults(); });
const NamedScenario resizes("scan-resizes", [](World& world) { ScanCluster(world).RunResizes(); });
const NamedScenario sick("scan-sickness", [](World& world) { ScanCluster(world, 12).RunSickness(); });
const NamedScenario shuffle("shuffle", [](World& world) { ScanCluster(world).RunShuffleFaults(); });
// With enough workers that small broadcasts are collected.
const NamedScenario wide("shuffle-wide", [](World& world) { ScanCluster(world, 40).RunShuffleFaults(); });
const NamedScenario churn("shuffle-churn", [](World& world) { ScanCluster(world).RunChurn(); });
const NamedScenario stepwise("scan-stepwise", [](World& world) { ScanCluster(world).WithLittleRoom().RunFaults(); });
const NamedScenario stepwise_stages("shuffle-stepwise",
                                    [](World& world) { ScanCluster(world).WithLittleRoom().RunShuffleFaults(); });
const NamedScenario losses("shuffle-losses",
                           [](World& world) { ScanCluster(world).WithSpares(std::nullopt).RunLosses(); });
const NamedScenario spares("spares", [](World& world) { ScanCluster(world).WithSpares().RunShuffleFaults(); });
const NamedScenario wide_spares("spares-wide",
                                [](World& world) { ScanCluster(world, 40).WithSpares().RunShuffleFaults(); });
const NamedScenario spare_churn("spares-churn", [](World& world) { ScanCluster(world).WithSpares().RunChurn(); });
const NamedScenario spare_shrinks("spares-shrinks", [](World& world) { ScanCluster(world).WithSpares().RunShrinks(); });
const NamedScenario shrinks("shuffle-shrinks", [](World& world) { ScanCluster(world).RunShrinks(); });

}  // namespace
}  // namespace varve::sim
