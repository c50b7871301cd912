#include "coordinator/dispatch/admission.h"

#include <algorithm>

namespace varve::coordinator {
namespace {

Error Refusal(const std::string& warehouse) {
  return Error(sqlstate::kOverloaded, "warehouse \"{}\" is overloaded and its queue is full; try again, or enlarge it",
               warehouse);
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
  if (planning_id_ == 0) throw Refusal(warehouse_);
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
      queue.Continue(id_, size_, now);
    });
  }
  id_ = planning_id_.exchange(0);
  if (id_ == 0) id_ = ++admission_.last_id_;
  waited_.reset();
  admission_.waiting_[id_] = this;
  admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) {
    queue.Arrive(id_, size_, arrived_ = now, user_);
  });
  if (!decided_.wait(lock, cancel.token(), [this] { return waited_.has_value(); })) {
    waited_ = Now() - arrived_;
    admission_.waiting_.erase(id_);
    admission_.Change(warehouse_, [&](schedule::AdmissionQueue& queue, Instant now) { queue.Leave(id_, now); });
  }
  cancel.ThrowIfCanceled();
  lock.unlock();
  if (!admitted_) throw Refusal(warehouse_);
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
    away ? queue.Leave(id_, now) : queue.Continue(id_, size_, now);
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

bool Admission::Ticket::waiting() const {
  const std::lock_guard lock(admission_.mutex_);
  return id_ != 0 && !waited_;
}

Duration Admission::Ticket::waited() const {
  const std::lock_guard lock(admission_.mutex_);
  return id_ == 0 ? 0s : waited_.value_or(Now() - arrived_);
}

std::optional<Error> Admission::RefusalFor(const std::string& warehouse, schedule::AdmissionQueue::User user,
                                           bool is_light) {
  std::unique_lock lock(mutex_);
  const auto queue = queues_.find(warehouse);
  if (queue == queues_.end() || queue->second.Expect(user, is_light, Now())) return std::nullopt;
  lock.unlock();
  return Refusal(warehouse);
}

void Admission::SetSupply(std::map<std::string, Supply> supply) {
  const std::lock_guard lock(mutex_);
  supply_ = std::move(supply);
}

std::map<std::string, Admission::Use> Admission::TakeUse() {
  const std::scoped_lock lock(mutex_, work_mutex_);
  std::map<std::string, Use> use;
  for (const auto& [warehouse, queue] : queues_) use[warehouse].demand = queue.demand();
  for (const auto& [warehouse, work] : std::exchange(work_, {})) use[warehouse].work = work;
  return use;
}

void Admission::Tick() {
  const std::lock_guard lock(mutex_);
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
  for (const auto& [warehouse, queue] : queues_) Change(warehouse, &schedule::AdmissionQueue::Tick);
  has_full_queue_ = std::ranges::any_of(queues_, [](auto& entry) { return entry.second.IsFull(Now()); });
}

void Admission::Change(const std::string& warehouse,
                       const std::function<void(schedule::AdmissionQueue&, Instant)>& change) {
  schedule::AdmissionQueue& queue = queues_[warehouse];
  const Supply supply = supply_.contains(warehouse) ? supply_.at(warehouse) : Supply();
  queue.SetCapacity({.threads = std::max<uint64_t>(supply.threads, 1),
                     .share = supply.share,
                     .statements = std::min(schedule::kMostStatements, kMostAtAllWarehouses / queues_.size()),
                     .workers = std::max<uint64_t>(supply.workers, 1),
                     .phase = supply.phase});
  const Instant now = Now();
  change(queue, now);
  for (const auto [id, admitted, waited_for_workers] : queue.TakeVerdicts()) {
    Ticket& ticket = *waiting_.extract(id).mapped();
    ticket.Judge(queue);
    ticket.admitted_ = admitted;
    ticket.waited_for_workers_ = waited_for_workers;
    ticket.waited_ = now - ticket.arrived_;
    ticket.decided_.notify_one();
  }
}

}  // namespace varve::coordinator
