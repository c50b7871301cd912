#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/cancel.h"
#include "pgwire/claim.h"
#include "schedule/admission_queue.h"

namespace varve::coordinator {

// Makes statements wait for their warehouse's AdmissionQueue. Thread-safe.
class Admission {
 public:
  // For all warehouses together. Those in use share it equally, so one cannot take another's threads.
  static constexpr size_t kMostAtAllWarehouses = 1024;

  static constexpr Duration kLongestPauseOfUpkeep = 10s;

  // A warehouse, as far as this coordinator knows.
  struct Supply {
    uint64_t threads = 0;
    double share = 1;
    uint64_t workers = 0;
    schedule::Phase phase = schedule::Phase::kSettled;
  };

  // What this coordinator's statements ask of a warehouse.
  struct Use {
    double demand = 0;  // In widths, now.
    Duration work{};    // The time of its threads, since the last call.
  };

  // One statement's place at its warehouse. It is given up on destruction.
  class Ticket {
   public:
    Ticket(Admission& admission, std::string warehouse, schedule::AdmissionQueue::User user)
        : admission_(admission), warehouse_(std::move(warehouse)), user_(user) {}
    ~Ticket() { SetAway(true); }

    // Call before planning a statement that may scan. Throws 53000 if the queue is full.
    void Approach(bool is_light);
    // Call before its first scan.
    void MarkAsWrite() { is_write_ = true; }
    // Call before each scan. The first call waits for its turn, or throws 53000.
    void Enter(schedule::ScanSize size, const Cancellation& cancel);
    // How long it queued for workers that did not come. Only the scan that waited gets that.
    Duration TakeWaitForWorkers() { return waited_for_workers_.exchange({}); }
    // A statement that waits for its client, or has ended, has no place. It comes back without queueing.
    void SetAway(bool away);
    void NoteWork(Duration work);
    // It is waiting for the store.
    void NoteCold();
    bool was_cold() const { return last_cold_.load() != Instant(); }

    // Judged by its scans so far.
    bool is_long() const { return is_long_; }
    // How many of the warehouse's threads it could keep busy; at least 1.
    uint64_t threads() const { return threads_; }
    void NoteAtWarehouse() { is_at_warehouse_ = true; }
    // Whether it has asked that warehouse for a scan, through the queue or past it.
    bool IsAt(const std::string& warehouse) const { return is_at_warehouse_ && warehouse == warehouse_; }
    bool has_place() const { return admitted_ && !away_; }
    bool waiting() const { return waiting_; }
    Duration waited() const { return waiting_ ? Now() - arrived_.load() : waited_.load(); }

   private:
    friend class Admission;

    void Judge(const schedule::AdmissionQueue& queue);
    void StopWaiting(Instant now);

    Admission& admission_;
    const std::string warehouse_;
    const schedule::AdmissionQueue::User user_;
    bool is_long_ = false;
    std::atomic<bool> is_write_ = false;
    std::atomic<bool> is_at_warehouse_ = false;
    std::atomic<uint64_t> threads_ = 1;
    std::atomic<Instant> last_cold_ = Instant();
    // These change only under the admission's lock.
    schedule::AdmissionQueue::Id id_ = 0;
    std::atomic<schedule::AdmissionQueue::Id> planning_id_ = 0;
    schedule::ScanSize size_;
    std::atomic<Instant> arrived_ = Instant();
    std::atomic<Duration> waited_{};
    std::atomic<bool> waiting_ = false;
    std::atomic<Duration> waited_for_workers_{};
    std::atomic<bool> admitted_ = false;
    std::atomic<bool> away_ = false;
    std::condition_variable_any decided_;
  };

  // The gate follows that warehouse's queue. This does not take the queues' lock.
  std::shared_ptr<pgwire::Gate> GateOf(const std::string& warehouse);
  // Whether a job that nobody waits for should be put off, since queries crowd the warehouse. `since_last` is how long
  // ago the caller last began one, so that it does not starve.
  bool PausesUpkeep(const std::string& warehouse, Duration since_last);
  void SetSupply(std::map<std::string, Supply> supply);
  std::map<std::string, Use> TakeUse();
  // Call many times a second.
  void Tick();

 private:
  struct Queue {
    schedule::AdmissionQueue rules;
    std::shared_ptr<pgwire::Gate> gate;
  };

  // Runs change(queue, now) and wakes those whose turn has come. Needs the lock.
  void Change(const std::string& warehouse, const std::function<void(schedule::AdmissionQueue&, Instant)>& change);

  std::mutex gates_mutex_;  // Guards only `gates_`, and is taken last.
  std::map<std::string, std::shared_ptr<pgwire::Gate>> gates_;
  mutable std::mutex mutex_;
  std::map<std::string, Supply> supply_;
  std::map<std::string, Queue> queues_;  // Of the warehouses in use.
  std::mutex work_mutex_;
  std::map<std::string, Duration> work_;
  std::map<schedule::AdmissionQueue::Id, Ticket*> waiting_;
  schedule::AdmissionQueue::Id last_id_ = 0;
};

}  // namespace varve::coordinator
