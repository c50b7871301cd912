#include "cluster/supervisor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <ranges>
#include <set>

#include "base/error.h"
#include "base/thread_pool.h"
#include "cluster/process.h"
#include "cluster/resize_pace.h"
#include "cluster/staffing.h"
#include "placement/cut_off.h"

namespace varve::cluster {
namespace {

// The delay between two starts of one worker doubles while it keeps dying young.
constexpr Duration kFirstRestartDelay = 100ms;
constexpr Duration kMaxRestartDelay = 5s;
constexpr Duration kHealthyLifetime = 2 * kMaxRestartDelay;
constexpr Duration kJoinLimit = 10s;
constexpr Duration kRelockLimit = 5s;
constexpr std::string_view kSharersFlag = "--workers-on-host=";
// Default sizes leave a quarter of the host free, which covers this much.
constexpr double kMostOversize = 1.25;
// By then the roster no longer shows a worker's previous process.
constexpr Duration kRosterLag = 2s;
// A worker is left to another host after so many starts in vain, which take six seconds, or after so long a start.
constexpr int kMostStartsInVain = 7;
constexpr Duration kLongestStart = 40s;
constexpr Duration kPauseOfOffers = 30s;
// Time is counted in checks, so that a pause of this process is not taken for the disk's.
constexpr Duration kCheckPeriod = 1s;
constexpr int kChecksOfStuckStep = 10;
constexpr int kChecksOfLastingCut = placement::kLastingCut / kCheckPeriod;

}  // namespace

Supervisor::Supervisor(SupervisorOptions options)
    : options_(std::move(options)),
      site_(options_.workers_dir),
      directory_(
          loop_, options_.replicas, options_.secret,
          [this](std::shared_ptr<const placement::Roster> roster) {
            const std::lock_guard lock(mutex_);
            new_roster_ = std::move(roster);
          },
          options_.own_store) {
  self_.set_name(options_.name);
  self_.set_role(placement::pb::Member::HOST);
  self_.set_incarnation(WallNow().time_since_epoch().count());
  if (!options_.alone) loop_.Every(kCheckPeriod, [this, without_slots = self_] { WithdrawIfStuck(without_slots); });
  if (!options_.alone && options_.own_store.store) store_watch_.emplace(options_.own_store.store);
  self_.set_worker_slots(options_.worker_slots);
  try {
    Claim(site_.LoadWorkers());
    for (auto& [name, worker] : workers_) {
      worker.is_adopted = site_.IsHeld(name);
      const std::vector<std::string> flags = FlagsFromSharersOn(name);
      if (flags.empty()) continue;
      std::from_chars(flags[0].data() + kSharersFlag.size(), flags[0].data() + flags[0].size(), worker.sharers);
    }
  } catch (...) {
    loop_.Stop();
    throw;
  }
}

Supervisor::~Supervisor() { loop_.Stop(); }

void Supervisor::Step() {
  std::shared_ptr<const placement::Roster> roster;
  bool was_stuck = false;
  {
    const std::lock_guard lock(mutex_);
    roster = std::move(new_roster_);
    checks_since_step_ = 0;
    was_stuck = std::exchange(has_withdrawn_, false);
  }
  const bool is_news = roster && (roster->settled || options_.alone);
  if (is_news) roster_ = std::move(roster);
  // Until then, another host may be running the workers that this one had, and a namesake would displace them.
  if (!roster_ && !options_.alone) {
    if (was_stuck) directory_.Announce(self_);
    return;
  }
  if (was_stuck) {
    KeepOnlyClaims([this](const std::string& name) { return workers_.at(name).child != 0 || site_.IsHeld(name); });
  } else if (is_news) {
    Follow(*roster_);
  }
  if (!options_.alone) HandOverFailingWorkers();

  ReapChildren();
  std::vector<std::string> gone;
  for (auto& [name, worker] : workers_) {
    if (Now() < worker.turn) continue;
    try {
      if (AwaitsLock(name, worker)) continue;
      if (!worker.leaving) {
        KeepRunning(name, worker);
      } else if (SeeOut(name, worker)) {
        gone.push_back(name);
      }
    } catch (const std::exception& error) {
      spdlog::error("{}: {}", name, error.what());
      // A disk that has failed may not even let it get as far as a start.
      if (worker.starts == 0 && worker.child == 0) {
        worker.starts = 1;
        worker.first_start = Now();
      }
    }
  }
  for (const std::string& name : gone) workers_.erase(name);
  if (!gone.empty()) Save();
  if (options_.sizes_by_default && roster_) ReplaceOneMissized();
}

size_t Supervisor::CountSharers() const {
  return options_.alone ? self_.claimed_workers_size() : options_.worker_slots;
}

// Workers that began when there were fewer or more of them hold the wrong share of the host. Each drains and starts
// again with its cache, once all the others serve.
void Supervisor::ReplaceOneMissized() try {
  const auto serves = [&](const auto& entry) {
    const auto& [name, worker] = entry;
    const auto listed = std::ranges::find(roster_->members, name, &placement::pb::Member::name);
    const bool is_ready = listed != roster_->members.end() && listed->state() == placement::pb::Member::READY;
    return is_ready && !worker.leaving && !worker.kill_at && Now() - worker.started > kRosterLag;
  };
  if (!std::ranges::all_of(workers_, serves)) return;
  for (auto& [name, worker] : workers_) {
    const auto exceeds = [](size_t more, size_t fewer) {
      return static_cast<double>(more) > static_cast<double>(fewer) * kMostOversize;
    };
    const bool is_too_large = exceeds(CountSharers(), worker.sharers);
    const bool is_too_small = exceeds(worker.sharers, CountSharers());
    if (worker.sharers == 0 || !(is_too_large || is_too_small)) continue;
    Signal(name, worker, SIGTERM);
    spdlog::info("replacing {}, which was sized for {} workers on this host", name, worker.sharers);
    worker.kill_at = Now() + kDrainLimit;
    return;
  }
} catch (const std::exception& error) {
  spdlog::error("cannot replace a worker yet: {}", error.what());
}

void Supervisor::StopWorkers() {
  // A child that has only just started has no lock yet.
  for (const auto& [name, worker] : workers_) {
    if (worker.child != 0) kill(worker.child, SIGTERM);
  }
  site_.Terminate({std::from_range, std::views::keys(workers_)}, kDrainLimit);
}

void Supervisor::Follow(const placement::Roster& roster) {
  const Workers assigned = AssignWorkers(roster, self_);
  if (!std::ranges::equal(std::views::keys(assigned), self_.claimed_workers())) Claim(assigned);
}

void Supervisor::KeepOnlyClaims(const std::function<bool(const std::string&)>& is_kept) {
  const auto kept = self_.claimed_workers() | std::views::filter(is_kept) | std::ranges::to<std::vector>();
  self_.mutable_claimed_workers()->Assign(kept.begin(), kept.end());
  if (offers_slots_at_) self_.set_worker_slots(kept.size());
  Claim(AssignWorkers(*roster_, self_));
}

bool Supervisor::FailsToJoin(const std::string& name, Worker& worker) {
  if (worker.starts == 0 || worker.leaving) return false;
  if (Now() - worker.started > kRosterLag &&
      std::ranges::contains(roster_->members, name, &placement::pb::Member::name)) {
    worker.starts = hand_overs_ = 0;
    return false;
  }
  // The patience grows, since all hosts may be slow alike, as with a slow store.
  return worker.starts >= kMostStartsInVain || Now() - worker.first_start > kLongestStart * (1 + hand_overs_);
}

void Supervisor::CheckForCuts() {
  if (Now() < next_check_for_cuts_) return;
  next_check_for_cuts_ = Now() + kCheckPeriod;
  if (store_watch_ && store_watch_->IsSilent() != self_.misses_store()) {
    self_.set_misses_store(!self_.misses_store());
    directory_.Announce(self_);
  }
  const std::set<std::string> cut_off = CutOffWorkers(*roster_, self_);
  for (auto& [name, worker] : workers_) worker.checks_cut_off = cut_off.contains(name) ? worker.checks_cut_off + 1 : 0;
}

void Supervisor::HandOverFailingWorkers() {
  CheckForCuts();
  if (offers_slots_at_ && Now() >= *offers_slots_at_) {
    offers_slots_at_.reset();
    self_.set_worker_slots(options_.worker_slots);
    Claim(AssignWorkers(*roster_, self_));
  }
  std::set<std::string> failing;
  for (auto& [name, worker] : workers_) {
    if (FailsToJoin(name, worker) || worker.checks_cut_off >= kChecksOfLastingCut) failing.insert(name);
  }
  if (failing.empty() || !HasRoomElsewhere(*roster_, self_)) return;
  for (const std::string& name : failing) {
    spdlog::error("{} does not come up on this host, or is cut off there, so it is left to another", name);
    workers_.at(name).starts = workers_.at(name).checks_cut_off = 0;
  }
  ++hand_overs_;
  offers_slots_at_ = Now() + kPauseOfOffers;
  KeepOnlyClaims([&](const std::string& name) { return !failing.contains(name); });
}

// Workers that still run are left alone by the other hosts.
void Supervisor::WithdrawIfStuck(const placement::pb::Member& without_slots) {
  const std::lock_guard lock(mutex_);
  if (++checks_since_step_ != kChecksOfStuckStep) return;
  has_withdrawn_ = true;
  directory_.Announce(without_slots);
}

void Supervisor::Claim(const Workers& claims) {
  const ResizePace pace{self_.claimed_workers_size(), std::ssize(claims), static_cast<int64_t>(UsableCpus())};
  int64_t changed = 0;
  for (auto& [name, worker] : workers_) {
    const bool leaving = !claims.contains(name);
    if (std::exchange(worker.leaving, leaving) != leaving) worker.turn = Now() + (leaving ? pace.Delay(changed++) : 0s);
  }
  self_.clear_claimed_workers();
  for (const auto& [name, warehouse] : claims) {
    if (!workers_.contains(name)) workers_[name].turn = Now() + pace.Delay(changed++);
    workers_[name].warehouse = warehouse;
    self_.add_claimed_workers(name);
  }
  spdlog::info("workers on this host: {}", claims.size());
  directory_.Announce(self_);
  Save();
}

// Before any new worker starts, so that `varve down` knows of it. A host with a full disk still does its work.
void Supervisor::Save() const try {
  Workers all;
  for (const auto& [name, worker] : workers_) all[name] = worker.warehouse;
  site_.SaveWorkers(all);
} catch (const std::exception& error) {
  spdlog::error("cannot record this host's workers: {}", error.what());
}

void Supervisor::ReapChildren() {
  while (const std::optional<EndedChild> child = ReapChild()) {
    for (auto& [name, worker] : workers_) {
      if (worker.child != child->pid) continue;
      worker.child = 0;
      spdlog::info("{} (pid {}) has ended with {}", name, child->pid, child->cause);
    }
  }
}

// A child is known without its lock file, which may have been lost with the folder.
void Supervisor::Signal(const std::string& name, const Worker& worker, int signal) const {
  if (worker.child == 0) return site_.Signal(name, signal);
  kill(worker.child, signal);
}

// An adopted worker whose lock file is lost makes it again. A second process in its place would leave it unowned.
bool Supervisor::AwaitsLock(const std::string& name, Worker& worker) const {
  if (!worker.is_adopted || site_.IsHeld(name)) {
    worker.lockless_since.reset();
    return false;
  }
  if (!worker.lockless_since && !site_.HasLockFile(name)) worker.lockless_since = Now();
  worker.is_adopted = worker.lockless_since && Now() - *worker.lockless_since < kRelockLimit;
  return worker.is_adopted;
}

std::vector<std::string> Supervisor::FlagsFromSharersOn(const std::string& name) const {
  const std::optional<LockHolder> holder = site_.FindRunning(name);
  const std::vector<std::string> arguments = holder ? ArgumentsOf(holder->pid) : std::vector<std::string>();
  return {std::ranges::find_if(arguments, [](const auto& one) { return one.starts_with(kSharersFlag); }),
          arguments.end()};
}

bool Supervisor::HasOtherFlags(const std::string& name) const {
  const std::vector<std::string> flags = FlagsFromSharersOn(name);
  return !flags.empty() && !std::ranges::equal(flags | std::views::drop(1), options_.worker_flags);
}

// An adopted worker has the secret, the replicas and the protocol of an earlier supervisor, and may never get in.
void Supervisor::EndIfStray(const std::string& name, Worker& worker) const {
  if (!roster_ || worker.has_joined || worker.kill_at) return;
  if (HasOtherFlags(name)) {
    spdlog::warn("{} was left by a supervisor with other flags, so it is replaced", name);
    worker.kill_at = Now() + kJoinLimit;
    return site_.Signal(name, SIGTERM);
  }
  worker.has_joined = std::ranges::contains(roster_->members, name, &placement::pb::Member::name);
  if (!worker.unlisted_since) worker.unlisted_since = Now();
  if (worker.has_joined || Now() - *worker.unlisted_since < kJoinLimit) return;
  spdlog::warn("{} was left by an earlier supervisor and does not join, so it is replaced", name);
  worker.unlisted_since.reset();
  site_.Signal(name, SIGKILL);
}

void Supervisor::KeepRunning(const std::string& name, Worker& worker) {
  // One that is wanted again while it drains is replaced when it has ended.
  if (worker.kill_at && Now() > *worker.kill_at) Signal(name, worker, SIGKILL);
  if (worker.child != 0) return;
  if (site_.IsHeld(name)) return EndIfStray(name, worker);
  worker.kill_at.reset();
  const Duration lifetime = Now() - worker.started;
  if (lifetime < worker.restart_delay) return;
  if (site_.IsBarred(name)) {
    worker.starts = 0;
    return;
  }

  worker.restart_delay = lifetime > kHealthyLifetime
                             ? kFirstRestartDelay
                             : std::clamp(2 * worker.restart_delay, kFirstRestartDelay, kMaxRestartDelay);
  worker.started = Now();
  if (worker.starts++ == 0) worker.first_start = worker.started;
  worker.sharers = CountSharers();
  std::vector<std::string> flags = {"--name=" + name, "--warehouse=" + worker.warehouse,
                                    fmt::format("{}{}", kSharersFlag, worker.sharers)};
  flags.append_range(options_.worker_flags);
  worker.child = site_.Spawn(name, "worker", flags);
  spdlog::info("started {} (pid {})", name, worker.child);
}

bool Supervisor::SeeOut(const std::string& name, Worker& worker) {
  if (worker.child == 0 && !site_.IsHeld(name)) {
    try {
      site_.Erase(name);
    } catch (const std::exception& error) {
      spdlog::error("cannot remove the folder of {}: {}", name, error.what());
    }
    return true;
  }
  if (!worker.kill_at) {
    Signal(name, worker, SIGTERM);
    spdlog::info("draining {}", name);
    worker.kill_at = Now() + kDrainLimit;
  } else if (Now() > *worker.kill_at) {
    Signal(name, worker, SIGKILL);
  }
  return false;
}

}  // namespace varve::cluster
