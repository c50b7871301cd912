#include "coordinator/system/load_monitor.h"

#include <spdlog/spdlog.h>

#include "placement/new_member.h"

namespace varve::coordinator {
namespace {

using placement::pb::Member;

constexpr const char* kLoadService = "load";
constexpr const char* kAutoscalerUser = "autoscaler";
constexpr Duration kReportLifetime = 2s;
constexpr Duration kLongestWaitForLog = 2s;
// The hottest data comes first. After this, a real overload must be refused again, however much is left to fetch.
constexpr Duration kLongestFilling = 1min;
constexpr size_t kMostStepsInHand = 16;

struct Staff {
  uint32_t workers = 0;
  uint64_t threads = 0;
  uint64_t mark = 0;  // This changes when a worker comes, goes or starts again.
  bool fills_caches = false;
};

std::map<std::string, Staff> ReadyStaff(const placement::Roster& roster) {
  std::map<std::string, Staff> staff;
  for (const Member& member : roster.members) {
    if (member.role() != Member::WORKER || member.state() != Member::READY) continue;
    ++staff[member.warehouse()].workers;
    staff[member.warehouse()].threads += member.threads();
    staff[member.warehouse()].mark += placement::UniqueIncarnation(member);
    staff[member.warehouse()].fills_caches |= member.fills_cache();
  }
  return staff;
}

pb::LoadReport::Load LoadOn(const std::string& warehouse, const pb::LoadReport& report) {
  const auto found = report.warehouses().find(warehouse);
  return found == report.warehouses().end() ? pb::LoadReport::Load() : found->second;
}

schedule::Phase PhaseOf(const catalog::pb::Warehouse& warehouse, Staff staff, Duration staffed_for,
                        Duration unchanged_for) {
  const bool lacks_workers = warehouse.size() == 0 || staff.workers < warehouse.size();
  if (warehouse.suspend_after_us() > 0 && lacks_workers && staffed_for < schedule::kWaitForAllResumed)
    return schedule::Phase::kResuming;
  if (staff.fills_caches && unchanged_for < kLongestFilling) return schedule::Phase::kFilling;
  return unchanged_for < schedule::kLongestColdStart ? schedule::Phase::kNew : schedule::Phase::kSettled;
}

}  // namespace

LoadMonitor::~LoadMonitor() { stopping_.Cancel(Error(sqlstate::kShutdown, "the coordinator is stopping")); }

void LoadMonitor::Serve(net::Server& server) {
  server.ServeCalls(kLoadService, [this](const std::string& bytes) {
    pb::LoadReport report;
    if (!report.ParseFromString(bytes)) throw Error(sqlstate::kProtocolViolation, "malformed load report");
    const std::lock_guard lock(mutex_);
    heard_[report.coordinator()] = {report, Now()};
    return std::string();
  });
}

void LoadMonitor::Tick(const std::set<std::string>& scanned) {
  const Instant now = Now();
  const auto roster = cluster_.roster();
  const pb::LoadReport own = OwnReport(scanned, now);
  cluster_.CallCoordinators(kLoadService, own.SerializeAsString());
  const auto others = OthersReports(*roster, now);

  std::map<std::string, Staff> ready = ReadyStaff(*roster);
  std::map<std::string, Admission::Supply> supply;
  std::map<std::string, Watched> all_watched;
  for (const catalog::pb::Warehouse& warehouse : roster->warehouses) {
    const std::string& name = warehouse.name();
    const Staff staff = ready[name];
    schedule::ScalingPolicy::Sample sample{staff.workers, LoadOn(name, own).demand(), 0, roster->settled,
                                           LoadOn(name, own).was_used()};
    double busy_threads = LoadOn(name, own).busy_threads();
    std::vector<double> demands;
    for (const auto& other : others) {
      sample.complete &= other.has_value();
      if (!other) continue;
      const auto load = LoadOn(name, *other);
      demands.push_back(load.demand());
      sample.demand += load.demand();
      sample.was_used |= load.was_used();
      busy_threads += load.busy_threads();
    }
    Watched& watched = all_watched[name] = std::move(watched_[name]);
    if (staff.workers == 0 || warehouse.size() == 0) watched.last_unstaffed = now;
    if (std::exchange(watched.staff_mark, staff.mark) != staff.mark || staff.workers == 0) watched.last_restaffed = now;
    supply[name] = {staff.threads, schedule::FairShare(std::move(demands)), staff.workers,
                    PhaseOf(warehouse, staff, now - watched.last_unstaffed, now - watched.last_restaffed)};
    if (watched.resumption && watched.resumption->revision != warehouse.revision()) watched.resumption.reset();
    if (!warehouse.has_max_size() && warehouse.suspend_after_us() == 0) continue;
    sample.utilization = busy_threads / static_cast<double>(std::max<uint64_t>(staff.threads, 1));
    if (const auto size = watched.policy.Observe(warehouse, sample, now)) {
      if (*size == 0) watched.resumption.reset();
      if (warehouse.size() == 0 && !watched.resumption) watched.resumption = {warehouse.revision(), now};
      AskForSize(warehouse, *size);
    } else if (watched.resumption && now - watched.resumption->since > kLongestWaitForLog && steps_in_hand_ == 0) {
      catalog::pb::Warehouse as_logged = warehouse;
      as_logged.set_size(0);
      AskForSize(as_logged, warehouse.size_when_resumed());
    }
  }
  admission_.SetSupply(std::move(supply));
  watched_ = std::move(all_watched);
}

std::map<std::string, uint64_t> LoadMonitor::WokenWarehouses() const {
  std::map<std::string, uint64_t> woken;
  for (const auto& [name, watched] : watched_) {
    if (watched.resumption && Now() - watched.resumption->since > kLongestWaitForLog)
      woken[name] = watched.resumption->revision;
  }
  return woken;
}

pb::LoadReport LoadMonitor::OwnReport(const std::set<std::string>& scanned, Instant now) {
  const Duration elapsed = std::max(now - std::exchange(last_tick_, now), schedule::kSamplePeriod);
  pb::LoadReport report;
  report.set_coordinator(cluster_.name());
  for (const auto& [warehouse, use] : admission_.TakeUse()) {
    pb::LoadReport::Load& load = (*report.mutable_warehouses())[warehouse];
    load.set_demand(use.demand);
    load.set_busy_threads(1.0 * use.work / elapsed);
    load.set_was_used(use.demand > 0);
  }
  for (const std::string& warehouse : scanned) (*report.mutable_warehouses())[warehouse].set_was_used(true);
  return report;
}

std::vector<std::optional<pb::LoadReport>> LoadMonitor::OthersReports(const placement::Roster& roster, Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(heard_, [&](const auto& entry) { return now - entry.second.when > kReportLifetime; });
  std::vector<std::optional<pb::LoadReport>> reports;
  for (const Member& member : roster.members) {
    if (member.role() != Member::COORDINATOR || member.name() == cluster_.name()) continue;
    reports.emplace_back();
    if (heard_.contains(member.name())) reports.back() = heard_.at(member.name()).report;
  }
  return reports;
}

void LoadMonitor::AskForSize(const catalog::pb::Warehouse& warehouse, uint32_t size) {
  // Each step takes room in the log, and only one that wakes the warehouse is needed to read.
  if (steps_in_hand_ >= kMostStepsInHand || (meta_.IsStoreFull() && warehouse.size() > 0)) return;
  catalog::pb::Write write;
  write.set_user_name(kAutoscalerUser);
  catalog::pb::Operation& operation = *write.add_operations();
  operation.set_label(fmt::format("RESIZE WAREHOUSE {} FROM {} TO {}", warehouse.name(), warehouse.size(), size));
  catalog::pb::Warehouse& step = *operation.mutable_alter_warehouse();
  step.set_name(warehouse.name());
  step.set_size(size);
  step.set_revision(warehouse.revision());
  ++steps_in_hand_;
  committer_.Submit([this, write = std::move(write)] {
    const std::string& label = write.operations(0).label();
    try {
      spdlog::info("{}: version {}", label, meta_.Commit(write, stopping_).version);
    } catch (...) {
      spdlog::info("{}: {}", label, CurrentError().what());
    }
    --steps_in_hand_;
  });
}

}  // namespace varve::coordinator
