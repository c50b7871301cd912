#include "coordinator/scan/scheduler.h"

#include <algorithm>

#include "worker/services.h"

namespace varve::coordinator {
namespace {

// A mistake costs only repeated work, so this is far shorter than any timeout that declares a node dead.
constexpr Duration kSilenceLimit = 8 * worker::kHeartbeatPeriod;

}  // namespace

void Scheduler::AddWorker(WorkerId id, Worker worker, Instant now) {
  worker.last_heard = now;
  workers_.emplace(id, std::move(worker));
}

void Scheduler::RemoveWorker(WorkerId id, Instant now) {
  const auto lost = workers_.extract(id);
  for (auto& [scan_id, scan] : scans_) scan.OnWorkerLost(id, lost.mapped(), now);
  ForgetEndedScans();
}

void Scheduler::Receive(WorkerId from, worker::pb::FromWorker message, Instant now) {
  Worker& worker = workers_.at(from);
  worker.last_heard = now;
  worker.silent = false;
  if (message.has_status()) {
    const bool became_idle = !worker.idle && message.status().idle();
    worker.idle = message.status().idle();
    worker.has_long_work = message.status().has_long_work();
    worker.draining = message.status().draining();
    for (const auto& progress : message.status().progress()) {
      if (scans_.contains(progress.scan())) scans_.at(progress.scan()).NoteProgress(from, progress.open_units());
    }
    if (became_idle) MatchThieves(now);
  } else if (const auto found = scans_.find(message.scan()); found != scans_.end()) {
    found->second.Receive(from, message, now);
    if (found->second.ended()) scans_.erase(found);
    if (message.yielded().units_size() > 0) MatchThieves(now);
  }
}

void Scheduler::Start(ScanId id, ScanRequest request, Instant now) {
  const auto entry = scans_.try_emplace(id, id, std::move(request), workers_, effects_, now).first;
  if (entry->second.ended()) scans_.erase(entry);
}

void Scheduler::Stop(ScanId id) {
  if (const auto entry = scans_.extract(id)) entry.mapped().Stop();
}

void Scheduler::Consumed(ScanId id, WorkerId worker, size_t bytes, Instant now) {
  if (scans_.contains(id)) scans_.at(id).Consumed(worker, bytes, now);
}

void Scheduler::Tick(Instant now) {
  // After a gap it is we who were not listening, and the workers' messages may be waiting unread.
  if (now - std::exchange(last_tick_, now) > kSilenceLimit / 2) awake_since_ = now;
  FindSilentWorkers(now);
  for (auto& [id, scan] : scans_) scan.Tick(now);
  ForgetEndedScans();
  MatchThieves(now);
}

void Scheduler::FindSilentWorkers(Instant now) {
  for (const auto& [scan_id, scan] : scans_) {
    for (const auto& [id, awaited_since] : scan.Awaited()) {
      Worker& worker = workers_.at(id);
      if (worker.silent || now - std::max({worker.last_heard, awaited_since, awake_since_}) <= kSilenceLimit) continue;
      worker.silent = true;
      worker::pb::ToWorker ping;
      ping.mutable_ping();
      effects_.Send(id, ping);
    }
  }
}

void Scheduler::MatchThieves(Instant now) {
  std::vector<WorkerId> thieves;
  for (const auto& [id, worker] : workers_) {
    if (worker.idle && worker.ready()) thieves.push_back(id);
  }
  if (thieves.empty()) return;

  std::vector<std::pair<Scan::Backlog, Scan*>> backlogs;
  for (auto& [id, scan] : scans_) {
    for (const Scan::Backlog& backlog : scan.Backlogs(now)) backlogs.emplace_back(backlog, &scan);
  }
  std::ranges::stable_sort(backlogs, std::greater(), [](const auto& entry) { return entry.first.units; });

  for (const auto& [backlog, scan] : backlogs) {
    if (thieves.empty()) return;
    // The runner-up for the victim's last file: for a query on one hot file, always the same few workers.
    const Ledger& ledger = scan->ledger();
    const catalog::FileId file = ledger.file(ledger.FileIndex(*ledger.HeldBy(backlog.worker).rbegin())).id();
    const auto rank = [&](WorkerId id) { return placement::Score(file, placement::SeedOf(workers_.at(id).name)); };
    std::ranges::sort(thieves, std::greater(), rank);
    const auto thief = std::ranges::find_if(thieves, [&](WorkerId id) { return scan->CanTake(id); });
    if (thief == thieves.end()) continue;
    scan->Help(backlog.worker, *thief, now);
    thieves.erase(thief);
  }
}

void Scheduler::ForgetEndedScans() {
  std::erase_if(scans_, [](const auto& entry) { return entry.second.ended(); });
}

}  // namespace varve::coordinator
