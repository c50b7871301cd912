#include "schedule/scan.h"

#include <algorithm>
#include <ranges>

#include "catalog/files/masked_file.h"
#include "schedule/batch_size.h"
#include "schedule/failure.h"
#include "schedule/relocation.h"
#include "schedule/thresholds.h"
#include "store/outage.h"

namespace varve::schedule {
namespace {

using pb::FromWorker;
using pb::ToWorker;

// Whether the cause may lie with the worker: its memory, its disk, or its way to the store. Errors in the data or the
// statement would be the same everywhere.
bool MayBeTheWorkers(const Error& error) {
  if (store::IsFull(error)) return false;
  const std::string_view kind = std::string_view(error.code()).substr(0, 2);
  return error.code() == sqlstate::kUnavailable || kind == "08" || kind == "53" || kind == "58" || kind == "XX";
}

// Refused keys, a broken disk or a full one, or a lack of descriptors.
bool MayLastOnOneWorker(const Error& error) {
  return error.code() == sqlstate::kIoError || error.code() == "53100" || IsOutOfDescriptors(error);
}

}  // namespace

Scan::Scan(ScanId id, ScanRequest request, std::optional<StageRun> stage, Workers& workers, Balancer& balancer,
           ScanEffects& effects, Instant now)
    : id_(id),
      plan_(std::move(request.fragment.plan)),
      units_per_worker_(request.units_per_worker),
      warehouse_(std::move(request.warehouse)),
      stealing_(request.stealing),
      is_long_(request.is_long || request.fragment.batch_time > 0s),
      is_light_(request.is_light),
      is_background_(request.fragment.is_background),
      goes_first_(request.goes_first),
      writes_(request.fragment.batch_time > 0s),
      stage_(std::move(stage)),
      workers_(workers),
      balancer_(balancer),
      effects_(effects),
      ledger_(std::move(request.files), stage_ ? std::move(stage_->done) : UnitSet()),
      last_had_workers_(now - request.waited_for_workers),
      longest_batch_(request.fragment.batch_time) {
  counters_.files_pruned = request.fragment.files_pruned;
  counters_.files_total = counters_.files_pruned + ledger_.files().size();
  if (stage_) longest_batch_ = std::max(longest_batch_, stage_->batch_time);
  const Owners owners = OwnersWithout(kNobody);
  window_bytes_ = request.buffer_bytes / std::max(owners.size(), kFewestWindows);
  if (ledger_.complete()) End(std::nullopt);
  IssueNext(owners, now);
}

void Scan::Receive(WorkerId from, FromWorker& message, Instant now) {
  if (!attempts_.contains(from)) return;
  if (message.has_batch()) OnBatch(from, *message.mutable_batch(), now);
  if (message.has_yielded()) OnYield(from, message.yielded(), now);
  // After a theft that got nothing, the next waits for a heartbeat, or the two would repeat it at every round trip.
  if (message.has_yielded() && message.yielded().units().empty()) {
    for (Progress& progress : *message.mutable_status()->mutable_progress()) progress.clear_wait_us();
  }
  if (message.failure().was_crowded_out() && WaitsOutCrowd(now)) {
    needs_room_ = true;
    Abandon(from, now);
  } else if (message.has_failure()) {
    OnFailure(from, ToError(message.failure()), now);
  }
}

// Writing files takes more memory than many runaways hold, so a write would be the one to fail time after time. A
// stage that reads partitions starts again on smaller ones instead.
bool Scan::WaitsOutCrowd(Instant now) {
  if (!writes_ || by_partition()) return false;
  if (!crowded_since_) crowded_since_ = now;
  return now - *crowded_since_ < kPatienceOfWrites;
}

void Scan::OnBatch(WorkerId from, FromWorker::Batch& batch, Instant now) {
  Attempt& attempt = attempts_.at(from);
  attempt.last_progress = now;
  attempt.hedges_before = 0;
  attempt.uncredited_bytes += OutputBytes(batch);
  counters_.worker_us += batch.elapsed_us();
  counters_.bytes_from_cache += batch.bytes_from_cache();
  counters_.bytes_from_peers += batch.bytes_from_peers();
  counters_.bytes_from_store += batch.bytes_from_store();

  const std::span<const UnitId> units(batch.units());
  std::map<WorkerId, std::vector<UnitId>> overtaken;
  for (const UnitId unit : units) {
    if (const WorkerId holder = ledger_.holder(unit); holder != from) overtaken[holder].push_back(unit);
  }
  if (!ledger_.Accept(units)) {
    counters_.units_wasted += units.size();
    Consumed(from, OutputBytes(batch), now);
    Reissue(StillHeld(from, units), kNobody, now);
    return;
  }
  NoteSuccess(from, now);
  pace_.Add(batch, StoredBytes(units));
  if (uses_copies()) NoteHeat(from, batch);
  longest_batch_ = std::max(longest_batch_, Duration(batch.elapsed_us()));
  counters_.output_bytes += OutputBytes(batch);
  effects_.Deliver(id_, from, batch, Counters());
  if (compares_workers() && !attempt.has_stolen) laggards_.Add(from, batch, ledger_);
  if (ledger_.complete()) {
    laggards_.Judge(workers_, now);
    return End(std::nullopt);
  }

  // A late original won. Left in the new holder's queue, these units would spoil its batch.
  for (const auto& [holder, needless] : overtaken) Revoke(holder, needless);
}

void Scan::OnYield(WorkerId from, const pb::Units& yielded, Instant now) {
  Attempt& attempt = attempts_.at(from);
  const WorkerId thief = std::exchange(attempt.thief, kNobody);
  const std::vector<UnitId> units = StillHeld(from, yielded.units());
  const bool stolen = workers_.contains(thief) && workers_.at(thief).usable();
  if (stolen) {
    for (const UnitId unit : units) files_stolen_.insert(ledger_.FileIndex(unit));
  }
  Issue(units, OwnersWithout(kNobody), now, stolen ? thief : kNobody, stolen && attempt.thief_reads_cold);
}

void Scan::OnFailure(WorkerId from, const Error& error, Instant now) {
  if (!MayBeTheWorkers(error)) return End(error);
  if (failed_.empty()) {
    workers_to_try_ = Awaited().size() + kSpareWorkersTried;
    first_failure_ = now;
  }
  Health& health = workers_.at(from).health;
  if (failed_.insert(from).second && MayLastOnOneWorker(error)) {
    if (health.IsSuspect(now)) ++workers_to_try_;
    health.NoteSuspicion(now);
  }
  ran_out_of_memory_ |= error.code() == sqlstate::kOutOfMemory;
  // A build that goes first counts as light. But sorts run beside it, and it gains nothing by failing before they end.
  needs_room_ |= (!is_light_ || goes_first_) && ran_out_of_memory_;
  if (ledger_.HoldsAny(from) && ++failures_ >= kFewestFailures) {
    if (GivesUp(error, now)) {
      // On a crowded warehouse a write may just miss also where few others are, and the last to fail may be sick.
      if (!std::exchange(ran_out_of_memory_, false) || !crowded_since_ || !WaitsOutCrowd(now)) return End(error);
      failed_.clear();
      failures_ = 0;
    }
    retry_after_ = now + kPauseForFailingWorker;
  }
  if (store::IsOutage(error)) ProbeStore(error, now);
  Abandon(from, now);
}

// The fault may be that worker's alone. But if none reaches the store, each would wait for it as long again.
void Scan::ProbeStore(const Error& outage, Instant now) {
  outage_ = outage;
  outage_at_ = now;
  ToWorker message;
  message.mutable_probe_store();
  for (const WorkerId worker : workers_.TakeStoreProbes(warehouse_, now)) effects_.Send(worker, message);
}

void Scan::OnStoreMissed(Instant now) {
  if (outage_ && workers_.AllMissStore(warehouse_, outage_at_, now)) End(outage_);
}

bool Scan::GivesUp(const Error& error, Instant now) const {
  if (failed_.size() >= workers_to_try_) return true;
  if (!OwnersWithout(kNobody).exhausted()) return false;
  const bool another_may_do = MayLastOnOneWorker(error) || error.code() == sqlstate::kUnavailable;
  return !another_may_do || now - first_failure_ >= kWaitForWorkers || !workers_.AwaitsOne(warehouse_, failed_, now);
}

void Scan::NoteSuccess(WorkerId worker, Instant now) {
  for (const WorkerId failed : std::exchange(failed_, {})) {
    if (workers_.contains(failed)) workers_.at(failed).health.NoteFailure(now);
    workers_.NoteChange();
  }
  workers_.at(worker).health.NoteSuccess();
  hedges_ = failures_ = 0;
  retry_after_ = {};
  needs_room_ = ran_out_of_memory_ = false;
  crowded_since_.reset();
  losses_.clear();
  outage_.reset();
}

Owners Scan::OwnersWithout(WorkerId except) const {
  std::set<WorkerId> avoided = failed_;
  if (stage_) avoided.insert_range(stage_->avoided);
  if (except == kNobody && avoided.empty()) return workers_.OwnersIn(warehouse_);
  return {workers_, warehouse_, except, avoided};
}

void Scan::NoteProgress(WorkerId worker, const Progress& progress, Instant now) {
  if (!attempts_.contains(worker)) return;
  Attempt& attempt = attempts_.at(worker);
  // One that has only just got its units, or begins further ones, is not stuck, however late its first batch is.
  const bool is_first_news = attempt.progress.open_units() + attempt.progress.unstarted_units() == 0;
  if (is_first_news || progress.open_units() > attempt.progress.open_units()) attempt.last_progress = now;
  attempt.progress = progress;
}

void Scan::Consumed(WorkerId worker, size_t bytes, Instant now) {
  if (!attempts_.contains(worker)) return;
  Attempt& attempt = attempts_.at(worker);
  attempt.consumed_bytes = std::min(attempt.consumed_bytes + bytes, attempt.uncredited_bytes);
  if (attempt.consumed_bytes < window_bytes_ / 2) return;
  if (Throttled(attempt)) attempt.last_progress = now;
  ToWorker message = NewMessage();
  message.set_credit_bytes(attempt.consumed_bytes);
  attempt.uncredited_bytes -= std::exchange(attempt.consumed_bytes, 0);
  effects_.Send(worker, message);
}

void Scan::OnWorkerLost(WorkerId worker, const Worker& lost, Instant now) {
  if (!attempts_.contains(worker)) return;
  const std::string& name = lost.name;
  // However often a resize takes a worker away, that says nothing about the query.
  const bool expected = lost.draining;
  if (!expected && ledger_.HoldsAny(worker) && ++losses_[name] > kMostLossesOfOneWorker) {
    attempts_.erase(worker);
    return End(Error(sqlstate::kUnavailable, "{} was lost {} times while it ran this query", name, losses_[name]));
  }
  Abandon(worker, now);
}

void Scan::Abandon(WorkerId worker, Instant now) {
  counters_.units_wasted += attempts_.at(worker).progress.open_units();
  attempts_.erase(worker);
  Reissue(ledger_.HeldBy(worker), worker, now);
}

void Scan::Tick(Instant now) {
  std::vector<WorkerId> stalled;
  if (ledger_.HoldsAny(kNobody)) stalled.push_back(kNobody);
  for (const auto& [worker, since] : Awaited()) {
    if (workers_.at(worker).silent) stalled.push_back(worker);
  }
  if (!stalled.empty()) {
    const Owners owners = OwnersWithout(kNobody);
    if (owners.size() == 0) {
      if (now - last_had_workers_ < kWaitForWorkers) return;
      return End(Error(sqlstate::kUnavailable, "no worker of warehouse \"{}\" has answered for {} s", warehouse_,
                       kWaitForWorkers / 1s));
    }
    for (const WorkerId worker : stalled) {
      const std::vector<UnitId> units = ledger_.HeldBy(worker);
      if (worker == kNobody) {
        Issue(units, owners, now);
        continue;
      }
      counters_.units_wasted += std::exchange(attempts_.at(worker).progress, {}).open_units();
      Revoke(worker, units);
      Reissue(units, worker, now);
    }
  }
  last_had_workers_ = now;
  if (is_gathered_) ScatterIfLarge(now);
  if (ledger_.has_unopened()) IssueNext(OwnersWithout(kNobody), now);
}

void Scan::Relocate(const exec::pb::InputLocations& locations) {
  ToWorker message = NewMessage();
  *message.mutable_relocate() = Difference(stage_->task.locations(), locations);
  *stage_->task.mutable_locations() = locations;
  stage_->task.clear_lost_holders();  // None of these outputs is lost, even if its holder once was.
  if (message.relocate().moves().empty()) return;
  for (const auto& [worker, attempt] : attempts_) effects_.Send(worker, message);
}

void Scan::GiveUpOn(WorkerId holder) {
  stage_->task.add_lost_holders(holder);
  ToWorker message = NewMessage();
  message.set_lost_holder(holder);
  for (const auto& [worker, attempt] : attempts_) effects_.Send(worker, message);
}

void Scan::Stop() {
  ToWorker message = NewMessage();
  message.mutable_stop();
  for (const auto& [worker, attempt] : attempts_) effects_.Send(worker, message);
  attempts_.clear();
  if (writes_) balancer_.EndTask(id_);
  ended_ = true;
}

std::vector<std::pair<WorkerId, Instant>> Scan::Awaited() const {
  std::vector<std::pair<WorkerId, Instant>> awaited;
  for (const auto& [worker, attempt] : attempts_) {
    if (ledger_.HoldsAny(worker)) awaited.emplace_back(worker, attempt.opened);
  }
  return awaited;
}

void Scan::IssueNext(const Owners& owners, Instant now) {
  if (ledger_.HoldsAny(kNobody)) return;
  const size_t room = units_per_worker_ - std::min(units_per_worker_, ledger_.MostHeldByOne());
  const size_t units = std::min(room * std::max<size_t>(owners.size(), 1), kMostUnitsOpenedAtOnce);
  Issue(ledger_.Open(units, kMostFilesOpenedAtOnce), owners, now);
}

void Scan::Issue(const std::vector<UnitId>& units, const Owners& owners, Instant now, WorkerId chosen, bool cold) {
  if (chosen == kNobody && owners.exhausted() && now < retry_after_) return ledger_.Issue(units, kNobody);
  const bool partitions = by_partition();
  const auto same_file = [&](UnitId a, UnitId b) {
    return !partitions && ledger_.FileIndex(a) == ledger_.FileIndex(b);
  };
  auto by_file = units | std::views::chunk_by(same_file) | std::ranges::to<std::vector>();
  const auto lacks_copies = [&](const auto& units_of_file) {
    return !uses_copies() || balancer_.HoldersOf(KeyOf(units_of_file.front())).empty();
  };
  // Files with a choice come last, to even out what the others have made uneven.
  std::ranges::stable_partition(by_file, lacks_copies);
  // All the files of one key go to the same worker.
  struct Share {
    size_t units = 0;
    WorkerId holder = kNobody;
  };
  absl::flat_hash_map<placement::Key, Share> shares;
  for (const auto& units_of_file : by_file) shares[KeyOf(units_of_file.front())].units += units_of_file.size();

  Assignments assignments;
  for (const std::span<const UnitId> units_of_file : by_file) {
    WorkerId holder = chosen;
    if (holder == kNobody && partitions) holder = owners.InTurn(stage_->task.query() + units_of_file.front());
    if (holder == kNobody && !partitions) {
      auto& [key, share] = *shares.find(KeyOf(units_of_file.front()));
      if (share.holder == kNobody) share.holder = HolderOf(key, share.units, owners, assignments);
      holder = share.holder;
    }
    ledger_.Issue(units_of_file, holder);
    if (holder == kNobody) continue;
    if (!is_long_) workers_.at(holder).waiting_units += units_of_file.size();
    pb::FileWork& work = *assignments[holder].mutable_assign()->add_work();
    Assign(units_of_file, holder, owners, work);
    work.set_cold(cold && !work.owner().empty());
  }
  if (!assignments.empty()) SendAssignments(assignments, now);
}

placement::Key Scan::KeyOf(UnitId unit) const {
  const placement::Key key = ledger_.files().placement_key(ledger_.FileIndex(unit));
  return placement::IsGroup(key) && !is_gathered_ ? catalog::DataId(ledger_.FileOf(unit)) : key;
}

WorkerId Scan::HolderOf(placement::Key key, size_t units, const Owners& owners, const Assignments& planned) {
  if (key == kUnownedFile) return balancer_.PlaceTask(id_, workers_, owners);
  const WorkerId owner = owners.Of(key);
  if (owner == kNobody || !uses_copies() || balancer_.HoldersOf(key).empty()) return owner;
  std::vector<WorkerId>& choices = choices_[key] = {owner};
  for (const WorkerId holder : balancer_.HoldersOf(key)) {
    if (holder != owner && owners.Admits(holder) && workers_.at(holder).warehouse == warehouse_)
      choices.push_back(holder);
  }
  return std::ranges::min(choices, {}, [&](WorkerId id) {
    const bool is_asked = planned.contains(id) || attempts_.contains(id);
    return workers_.at(id).TimeToFinish(units) + (is_asked ? 0s : kCostOfAnotherWorker);
  });
}

void Scan::Assign(std::span<const UnitId> units_of_file, WorkerId holder, const Owners& owners,
                  pb::FileWork& work) const {
  const size_t file = ledger_.FileIndex(units_of_file.front());
  *work.mutable_file() = ledger_.files()[file];
  work.set_first_unit(ledger_.files().first_unit(file));
  work.set_group(ledger_.files().group(file));
  for (const UnitId unit : units_of_file) work.add_row_groups(unit - work.first_unit());
  const catalog::FileId id = catalog::DataId(work.file());
  if (id == kUnownedFile) return;

  const WorkerId owner = by_partition() ? owners.InTurn(stage_->task.query() + units_of_file.front()) : owners.Of(id);
  const placement::Key key = KeyOf(units_of_file.front());
  if (key != id) work.set_placement_key(key);
  if (owner != holder && owner != kNobody) work.set_owner(workers_.at(owner).address);
  if (key == id && work.owner().empty()) return;
  work.set_is_copy(std::ranges::contains(balancer_.HoldersOf(key), holder) || (key != id && owners.Of(key) == holder));
}

void Scan::NoteHeat(WorkerId worker, const FromWorker::Batch& batch) {
  const auto same_file = [&](UnitId a, UnitId b) { return ledger_.FileIndex(a) == ledger_.FileIndex(b); };
  for (const auto units : batch.units() | std::views::chunk_by(same_file)) {
    const Duration share = Duration(batch.elapsed_us()) * std::ssize(units) / batch.units_size();
    balancer_.NoteWork(worker, KeyOf(units.front()), share);
  }
}

void Scan::SendAssignments(Assignments& assignments, Instant now) {
  std::vector<std::string> silent;
  for (const auto& [id, worker] : workers_ | std::views::take(workers_.is_calm() ? 0 : workers_.size())) {
    if (worker.silent) silent.push_back(worker.address);
  }
  for (auto& [holder, message] : assignments) {
    const auto [entry, is_new] = attempts_.try_emplace(holder, Attempt{.opened = now});
    entry->second.last_progress = now;
    entry->second.has_stolen |= std::ranges::any_of(
        message.assign().work(), [](const pb::FileWork& work) { return !work.owner().empty() && !work.is_copy(); });
    if (is_new && compares_workers() && !entry->second.has_stolen) workers_.at(holder).health.NoteTry(now);
    message.mutable_assign()->mutable_silent()->Assign(silent.begin(), silent.end());
    message.set_scan(id_);
    if (is_new) {
      message.mutable_assign()->set_plan(plan_);
      message.mutable_assign()->set_window_bytes(window_bytes_);
      message.mutable_assign()->set_is_long(is_long_);
      message.mutable_assign()->set_is_light(is_light_);
      message.mutable_assign()->set_is_background(is_background_);
      message.mutable_assign()->set_goes_first(goes_first_);
      message.mutable_assign()->set_needs_room(needs_room_);
      if (stage_) *message.mutable_assign()->mutable_shuffle() = stage_->task;
      message.mutable_assign()->set_all_units(ledger_.files().unit_count());
    }
    workers_.at(holder).idle = false;
    effects_.Send(holder, message);
  }
}

void Scan::Reissue(const std::vector<UnitId>& units, WorkerId avoid, Instant now, WorkerId chosen) {
  for (const UnitId unit : units) files_reissued_.insert(ledger_.FileIndex(unit));
  // A hedge still reads through the owner, whose network thread may be well.
  Issue(units, OwnersWithout(chosen == kNobody ? avoid : kNobody), now, chosen);
}

void Scan::Revoke(WorkerId worker, const std::vector<UnitId>& units) {
  if (!attempts_.contains(worker)) return;
  ToWorker message = NewMessage();
  message.mutable_revoke()->mutable_units()->Assign(units.begin(), units.end());
  effects_.Send(worker, message);
}

std::vector<UnitId> Scan::StillHeld(WorkerId worker, std::span<const UnitId> units) const {
  const auto held = units | std::views::filter([&](UnitId unit) { return ledger_.holder(unit) == worker; });
  return std::ranges::to<std::vector>(std::ranges::to<std::set>(auto(held)));
}

uint64_t Scan::StoredBytes(std::span<const UnitId> units) const {
  uint64_t bytes = 0;
  for (const UnitId unit : units) {
    const catalog::pb::DataFile& file = ledger_.FileOf(unit);
    bytes += file.bytes() / file.row_groups();
  }
  return bytes;
}

void Scan::End(std::optional<Error> error) {
  Stop();
  effects_.End(id_, std::move(error), Counters());
}

const sql::ScanCounters& Scan::Counters() {
  counters_.files_counted = ledger_.files_counted();
  counters_.files_stolen = files_stolen_.size();
  counters_.files_reissued = files_reissued_.size();
  return counters_;
}

ToWorker Scan::NewMessage() const {
  ToWorker message;
  message.set_scan(id_);
  return message;
}

}  // namespace varve::schedule
