#include "coordinator/dispatch/admission.h"

#include <algorithm>

namespace varve::coordinator {
namespace {

pgwire::Gate::State StateFor(schedule::AdmissionQueue::Appetite appetite) {
  using enum schedule::AdmissionQueue::Appetite;
  using enum pgwire::Gate::State;
  return appetite == kWantsMore ? kOpen : appetite == kHasEnough ? kBusy : kFull;
}

}  // namespace

void Admission::Ticket::Approach(bool is_light) {
  if (planning_id_ != 0 || admitted_) return;
  {
    const std::lock_guard lock(admission_.mutex_);
    admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) {
      if (queue.Approach(++admission_.last_id_, user_, now, is_light)) planning_id_ = admission_.last_id_;
    });
  }
  if (planning_id_ == 0) throw schedule::WarehouseOverloaded(warehouse_);
}

void Admission::Ticket::Enter(schedule::ScanSize size, const Cancellation& cancel) {
  std::unique_lock lock(admission_.mutex_);
  size_.rows += size.rows;
  size_.units += size.units;
  size_.files += size.files;
  size_.is_light = size.is_light;
  size_.most_threads = size.most_threads;
  size_.is_write = is_write_;
  away_ = false;
  if (admitted_) {
    return admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) {
      Judge(queue);
      queue.Continue(id_, size_, now, user_);
    });
  }
  id_ = planning_id_.exchange(0);
  if (id_ == 0) id_ = ++admission_.last_id_;
  admission_.waiting_[id_] = this;
  admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) {
    arrived_ = now;
    waiting_ = true;
    queue.Arrive(id_, size_, now, user_);
  });
  if (!decided_.wait(lock, cancel.token(), [this] { return !waiting_; })) {
    StopWaiting(Now());
    admission_.waiting_.erase(id_);
    admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) { queue.Leave(id_, now); });
  }
  cancel.ThrowIfCanceled();
  lock.unlock();
  if (!admitted_) throw schedule::WarehouseOverloaded(warehouse_);
}

// The loop that reads scans' results calls this for every statement, and the next for every batch. Under overload, a
// thousand threads may be waiting for the queues' lock.
void Admission::Ticket::SetAway(bool away) {
  if (const auto planned = away ? planning_id_.exchange(0) : 0) {
    const std::lock_guard lock(admission_.mutex_);
    admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) { queue.Leave(planned, now); });
  }
  if (!admitted_ || away_ == away) return;
  const std::lock_guard lock(admission_.mutex_);
  if (!admitted_ || away_.exchange(away) == away) return;
  admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) {
    away ? queue.Leave(id_, now) : queue.Continue(id_, size_, now, user_);
  });
}

void Admission::Ticket::NoteWork(Duration work) {
  const std::lock_guard lock(admission_.work_mutex_);
  admission_.work_[warehouse_] += work;
}

// Each of its workers may say so.
void Admission::Ticket::NoteCold() {
  if (Now() - last_cold_.load() < schedule::kHeartbeatPeriod) return;
  last_cold_ = Now();
  const std::lock_guard lock(admission_.mutex_);
  admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) { queue.NoteCold(id_, now); });
}

void Admission::Ticket::Judge(const schedule::AdmissionQueue& queue) {
  is_long_ = queue.IsLong(size_);
  threads_ = std::clamp<uint64_t>(size_.units, 1, queue.threads());
}

void Admission::Ticket::StopWaiting(Instant now) {
  waited_ = now - arrived_.load();
  waiting_ = false;
}

std::shared_ptr<pgwire::Gate> Admission::GateOf(const std::string& warehouse) {
  const std::lock_guard lock(gates_mutex_);
  std::shared_ptr<pgwire::Gate>& gate = gates_[warehouse];
  if (!gate) gate = std::make_shared<pgwire::Gate>(warehouse);
  return gate;
}

bool Admission::PausesUpkeep(const std::string& warehouse, Duration since_last) {
  const auto gate = GateOf(warehouse);
  const bool is_crowded = gate->state != pgwire::Gate::State::kOpen || gate->waiting >= schedule::kEnoughWaiting;
  return is_crowded && since_last < kLongestPauseOfUpkeep;
}

void Admission::SetSupply(std::map<std::string, Supply> supply) {
  const std::lock_guard lock(mutex_);
  supply_ = std::move(supply);
}

std::map<std::string, Admission::Use> Admission::TakeUse() {
  const std::scoped_lock lock(mutex_, work_mutex_);
  std::map<std::string, Use> use;
  for (const auto& [warehouse, queue] : queues_) use[warehouse].demand = queue.rules.demand(queue.gate->waiting);
  for (const auto& [warehouse, work] : std::exchange(work_, {})) use[warehouse].work = work;
  return use;
}

void Admission::Tick() {
  const std::lock_guard lock(mutex_);
  std::erase_if(queues_, [](const auto& entry) { return entry.second.rules.empty(); });
  for (const auto& [warehouse, queue] : queues_) Change(warehouse, &schedule::AdmissionQueue::Tick);
  const std::lock_guard gates_lock(gates_mutex_);
  std::erase_if(gates_, [](const auto& entry) { return entry.second.use_count() <= 1; });
}

void Admission::Change(const std::string& warehouse,
                       const std::function<void(schedule::AdmissionQueue&, Instant)>& change) {
  auto found = queues_.find(warehouse);
  if (found == queues_.end()) found = queues_.emplace(warehouse, Queue{.gate = GateOf(warehouse)}).first;
  auto& [queue, gate] = found->second;
  const Supply supply = supply_.contains(warehouse) ? supply_.at(warehouse) : Supply();
  queue.SetCapacity({.threads = std::max<uint64_t>(supply.threads, 1),
                     .share = supply.share,
                     .statements = std::min(schedule::kMostStatements, kMostAtAllWarehouses / queues_.size()),
                     .workers = std::max<uint64_t>(supply.workers, 1),
                     .phase = supply.phase});
  const Instant now = Now();
  change(queue, now);
  const pgwire::Gate::State state = StateFor(queue.AppetiteAt(now));
  gate->is_flooded_by_one = state != pgwire::Gate::State::kOpen && queue.IsFloodedByOne();
  gate->state = state;
  gate->most_passes = queue.places_on_the_way();
  gate->last_excused = queue.last_excused();
  for (const auto [id, admitted, waited_for_workers] : queue.TakeVerdicts()) {
    Ticket& ticket = *waiting_.extract(id).mapped();
    ticket.Judge(queue);
    ticket.admitted_ = admitted;
    ticket.waited_for_workers_ = waited_for_workers;
    ticket.StopWaiting(now);
    ticket.decided_.notify_one();
  }
}

}  // namespace varve::coordinator
