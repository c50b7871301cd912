#include "schedule/scheduler.h"

#include <algorithm>
#include <ranges>

#include "schedule/thresholds.h"

namespace varve::schedule {

void Scheduler::AddWorker(WorkerId id, Worker worker, Instant now) {
  worker.last_heard = now;
  workers_.lost.erase(worker.name);
  workers_.emplace(id, std::move(worker));
  workers_.NoteChange();
}

void Scheduler::SetWarming(WorkerId id, bool warming) {
  if (std::exchange(workers_.at(id).warming, warming) != warming) workers_.NoteChange();
}

void Scheduler::RemoveWorker(WorkerId id, Instant now) {
  const auto lost = workers_.extract(id);
  workers_.NoteChange();
  std::erase_if(workers_.lost, [&](const auto& loss) { return now - loss.second.time >= kWaitForWorkers; });
  if (!lost.mapped().draining) {
    workers_.lost[lost.mapped().name] = {lost.mapped().warehouse, now};
    workers_.last_loss = now;
  }
  balancer_.Forget(id);
  workers_.cuts.Forget(id);
  for (auto& [scan_id, scan] : scans_) scan.OnWorkerLost(id, lost.mapped(), now);
  ForgetEndedScans();
  for (auto& [query, graph] : graphs_) graph.OnWorkerLost(id, lost.mapped());
  AdvanceGraphs(now);
}

void Scheduler::Receive(WorkerId from, pb::FromWorker message, Instant now) {
  Worker& worker = workers_.at(from);
  if (message.has_status()) worker.stalled = message.status().stalled();
  if (!worker.stalled) worker.last_heard = now;
  if (std::exchange(worker.silent, worker.stalled) != worker.stalled) workers_.NoteChange();
  // Before the message can lead to an assignment, which makes the worker busy.
  if (message.has_status()) worker.idle = message.status().idle();
  if (message.has_adopted()) {
    for (auto& [query, graph] : graphs_) graph.OnAdopted(message.scan(), *message.mutable_adopted());
  } else if (message.has_probed()) {
    workers_.cuts.NoteProbe(from, message.probed().worker(), message.probed().reached(), now);
  } else if (message.has_reaches_store()) {
    OnStoreProbed(worker, message.reaches_store(), now);
  } else if (message.failure().has_unreadable()) {
    for (auto& [query, graph] : graphs_) graph.OnUnreadable(message.scan(), from, message.failure().unreadable());
  } else if (const auto found = scans_.find(message.scan()); found != scans_.end()) {
    found->second.Receive(from, message, now);
    if (found->second.ended()) scans_.erase(found);
  }
  if (message.scan() >= kFirstOwnId) {
    ReleaseUnclaimed(from, message);
    AdvanceGraphs(now);
  }
  if (message.has_status()) OnStatus(from, message.status(), now);
}

void Scheduler::OnStoreProbed(Worker& worker, bool reached, Instant now) {
  worker.probes_store = false;
  (reached ? worker.reached_store_at : worker.missed_store_at) = now;
  if (reached) return;
  for (auto& [id, scan] : scans_) scan.OnStoreMissed(now);
  ForgetEndedScans();
  AdvanceGraphs(now);
}

void Scheduler::OnStatus(WorkerId from, const pb::FromWorker::Status& status, Instant now) {
  Worker& worker = workers_.at(from);
  worker.has_long_work = status.has_long_work();
  if (std::exchange(worker.draining, status.draining()) != status.draining()) workers_.NoteChange();
  worker.partition_bytes = status.partition_bytes();
  worker.fetch_bytes_per_second = std::max<uint64_t>(status.fetch_bytes_per_second(), 1);
  worker.link_free_at = now + Duration(status.link_booked_us());
  worker.last_status = now;
  worker.last_batch = now - Duration(status.quiet_us());
  worker.busy_threads = status.busy_threads();
  worker.unit_us = status.unit_us();
  worker.waiting_units = status.waiting_units();
  if (status.has_copies()) balancer_.NoteCopies(from, status.copies(), now);
  for (const auto& progress : status.progress()) {
    if (Scan* scan = Find(progress.scan())) scan->NoteProgress(from, progress, now);
  }
  const auto waits = [](const Progress& progress) { return Duration(progress.wait_us()) >= kWorthStealing; };
  const bool may_match = std::ranges::any_of(status.progress(), waits) || (status.idle() && may_have_backlogs_);
  if (may_match && now >= next_match_) MatchThieves(now);
}

// The outputs of a batch that was not accepted, and copies that came too late.
void Scheduler::ReleaseUnclaimed(WorkerId from, const pb::FromWorker& message) {
  pb::ToWorker reply;
  if (message.batch().kept().id() != 0) reply.mutable_release()->add_ids(message.batch().kept().id());
  for (const uint64_t copy : message.adopted().ids()) {
    if (copy != 0) reply.mutable_release()->add_ids(copy);
  }
  if (reply.has_release()) effects_.Send(from, reply);
}

void Scheduler::Start(ScanId id, ScanRequest request, Instant now) {
  workers_.Review(now);
  ProbeCuts(now);
  if (request.query == 0) {
    const auto entry =
        scans_.try_emplace(id, id, std::move(request), std::nullopt, workers_, balancer_, effects_, now).first;
    if (entry->second.ended()) scans_.erase(entry);
    return;
  }
  query_of_stage_[id] = request.query;
  StageGraph& graph =
      graphs_.try_emplace(request.query, static_cast<ScanRunner&>(*this), workers_, effects_).first->second;
  graph.Add(id, std::move(request), now);
  graph.Advance(now);
}

void Scheduler::Stop(ScanId id, Instant now) {
  const auto stage = query_of_stage_.extract(id);
  if (stage.empty()) return Halt(id);
  StageGraph& graph = graphs_.at(stage.mapped());
  graph.Remove(id);
  graph.Advance(now);
  if (graph.empty()) graphs_.erase(stage.mapped());
}

void Scheduler::Consumed(ScanId id, WorkerId worker, size_t bytes, Instant now) {
  if (Scan* scan = Find(id)) scan->Consumed(worker, bytes, now);
  if (query_of_stage_.contains(id)) graphs_.at(query_of_stage_.at(id)).Consumed(id, worker, bytes, now);
}

void Scheduler::Cancel(uint64_t query) {
  if (graphs_.contains(query)) graphs_.at(query).Cancel();
}

void Scheduler::Launch(ScanId id, ScanRequest request, StageRun run, ScanEffects& effects, Instant now) {
  const auto entry =
      scans_.try_emplace(id, id, std::move(request), std::move(run), workers_, balancer_, effects, now).first;
  if (entry->second.ended()) scans_.erase(entry);
}

Scan* Scheduler::Find(ScanId id) {
  const auto found = scans_.find(id);
  return found == scans_.end() ? nullptr : &found->second;
}

void Scheduler::Halt(ScanId id) {
  if (const auto entry = scans_.extract(id)) entry.mapped().Stop();
}

void Scheduler::Tick(Instant now) {
  // After a gap it is we who were not listening, and the workers' messages may be waiting unread.
  if (now - std::exchange(last_tick_, now) > kSilenceLimit / 2) awake_since_ = now;
  FindSilentWorkers(now);
  workers_.Review(now);
  ProbeCuts(now);
  for (auto& [id, scan] : scans_) scan.Tick(now);
  ForgetEndedScans();
  for (auto& [query, graph] : graphs_) graph.Tick(now);
  AdvanceGraphs(now);
  MatchThieves(now);
  for (const Balancer::Order& order : balancer_.Plan(workers_, now)) {
    pb::ToWorker message;
    message.mutable_copy()->set_key(order.key);
    message.mutable_copy()->set_address(workers_.at(order.from).address);
    effects_.Send(order.to, message);
  }
}

void Scheduler::AdvanceGraphs(Instant now) {
  for (auto& [query, graph] : graphs_) graph.Advance(now);
}

void Scheduler::FindSilentWorkers(Instant now) {
  for (const auto& [scan_id, scan] : scans_) {
    for (const auto& [id, since] : scan.Awaited()) NoteIfSilent(id, since, now);
  }
  for (const auto& [query, graph] : graphs_) {
    for (const auto& [id, since] : graph.Awaited()) NoteIfSilent(id, since, now);
  }
}

void Scheduler::ProbeCuts(Instant now) {
  for (const Cuts::Probe& probe : workers_.cuts.TakeDueProbes(now)) {
    pb::ToWorker message;
    message.mutable_probe()->set_worker(probe.holder.id);
    message.mutable_probe()->set_address(probe.holder.address);
    effects_.Send(probe.reader, message);
  }
}

void Scheduler::NoteIfSilent(WorkerId id, Instant awaited_since, Instant now) {
  Worker& worker = workers_.at(id);
  if (worker.silent || now - std::max({worker.last_heard, awaited_since, awake_since_}) <= kSilenceLimit) return;
  worker.silent = true;
  workers_.NoteChange();
  pb::ToWorker ping;
  ping.mutable_ping();
  effects_.Send(id, ping);
}

void Scheduler::MatchThieves(Instant now) {
  next_match_ = now + kMatchPausePerWorker * std::ssize(workers_) * std::max<ptrdiff_t>(std::ssize(scans_), 1);
  const auto is_idle = [](const Workers::value_type& entry) {
    return entry.second.idle && entry.second.ready() && !entry.second.health.set_aside();
  };
  may_have_backlogs_ = true;
  if (std::ranges::none_of(workers_, is_idle)) return;

  std::vector<std::pair<Scan::Backlog, Scan*>> backlogs;
  for (auto& [id, scan] : scans_) {
    for (const Scan::Backlog& backlog : scan.Backlogs(now)) backlogs.emplace_back(backlog, &scan);
  }
  may_have_backlogs_ = !backlogs.empty();
  if (backlogs.empty()) return;
  auto idle = workers_ | std::views::filter(is_idle) | std::views::keys | std::ranges::to<std::vector>();
  std::ranges::stable_sort(backlogs, std::greater(), [](const auto& entry) { return entry.first.wait; });

  std::map<Scan*, std::vector<WorkerId>> able;
  for (const auto& [backlog, scan] : backlogs) {
    if (idle.empty()) return;
    if (!able.contains(scan)) able[scan] = scan->WhoCanTake(idle);
    if (able[scan].empty()) continue;
    const WorkerId thief = scan->Help(backlog.worker, able[scan], now);
    if (thief == kNobody) continue;
    std::erase(idle, thief);
    for (auto& [each, thieves] : able) std::erase(thieves, thief);
  }
}

void Scheduler::ForgetEndedScans() {
  std::erase_if(scans_, [](const auto& entry) { return entry.second.ended(); });
}

}  // namespace varve::schedule
