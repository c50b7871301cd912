#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/fallback.h"
#include "coordinator/upkeep/visit.h"

namespace varve::coordinator {

// Runs the queries that statements have left for later, one errand at a time. Nobody hears of a failure, so an errand
// may only do what spares later statements work. Thread-safe.
class Errands {
 public:
  using Work = std::function<void(sql::StatementContext)>;
  struct Errand {
    catalog::TableId table = 0;
    std::string warehouse;
    Work work;
  };

  Errands(const Services& services, store::ObjectStore& store) : services_(services), store_(store) {}

  void Start() { thread_ = std::jthread(std::bind_front(&Errands::RunAll, this)); }
  void Stop() { thread_ = {}; }

  void Add(Errand errand) {
    const std::lock_guard lock(mutex_);
    if (waiting_.size() < kMostWaiting) waiting_.push_back(std::move(errand));
    added_.notify_one();
  }

 private:
  static constexpr size_t kMostWaiting = 64;

  void RunAll(const std::stop_token& stop) {
    Cancellation cancel;
    const std::stop_callback on_stop(stop, [&] { cancel.Cancel(Error(sqlstate::kShutdown, "shutting down")); });
    for (;;) {
      std::unique_lock lock(mutex_);
      if (!added_.wait(lock, stop, [&] { return !waiting_.empty(); }) || stop.stop_requested()) return;
      const Errand errand = std::move(waiting_.front());
      waiting_.pop_front();
      lock.unlock();
      try {
        Visit visit = Visit::Of(services_, store_, errand.table, cancel);
        visit.warehouse = errand.warehouse;
        visit.WithTools(Pace::kAsQueries, [&](const BuildTools& tools) { errand.work(tools.Context()); });
      } catch (...) {
        NoteFallback("an errand", CurrentError(), Expected::kFaultsAndRefusals);
      }
    }
  }

  const Services& services_;
  store::ObjectStore& store_;
  std::mutex mutex_;
  std::condition_variable_any added_;
  std::deque<Errand> waiting_;
  std::jthread thread_;
};

}  // namespace varve::coordinator
