#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <optional>
#include <set>

#include "base/cancel.h"
#include "base/thread_pool.h"
#include "coordinator/upkeep/build_failures.h"

namespace varve::coordinator {

// The builds that run in the background. Whoever plans them waits only for a free place, and never for the slowest of
// them. Thread-safe.
class RunningBuilds {
 public:
  // Each is a set with one of its sources, or with BuildFailures::kWholeSet.
  using Keys = std::set<std::pair<catalog::DefinitionId, catalog::FileId>>;

  explicit RunningBuilds(size_t most) : threads_(std::in_place, most) {}

  // `work` must not throw. `keys` say what it builds.
  void Begin(catalog::TableId table, Keys keys, std::move_only_function<void()> work) {
    const std::lock_guard lock(mutex_);
    threads_.value().Submit(
        [this, entry = running_.emplace(running_.end(), table, std::move(keys)), work = std::move(work)]() mutable {
          std::exchange(work, nullptr)();
          const std::lock_guard again(mutex_);
          running_.erase(entry);
          ended_.notify_all();
        });
  }

  // Ask this before pinning the registry. Each build is then among these, or has committed all that it will.
  Keys KeysOf(catalog::TableId table) const {
    const std::lock_guard lock(mutex_);
    Keys all;
    for (const auto& [of_table, keys] : running_) {
      if (of_table == table) all.insert_range(keys);
    }
    return all;
  }

  // Waits until the table, or else all tables together, have fewer builds. Returns false if `deadline` comes first.
  bool AwaitFewerThan(size_t builds, std::optional<catalog::TableId> table, Instant deadline,
                      const Cancellation& cancel) {
    const auto counts = [&](const auto& build) { return !table || build.first == *table; };
    std::unique_lock lock(mutex_);
    const bool are_fewer = ended_.wait_until(
        lock, cancel.token(), deadline, [&] { return std::cmp_less(std::ranges::count_if(running_, counts), builds); });
    cancel.ThrowIfCanceled();
    return are_fewer;
  }

  void AwaitAllOf(catalog::TableId table, const Cancellation& cancel) {
    while (!AwaitFewerThan(1, table, Now() + 1h, cancel)) {
    }
  }

  // Waits for the builds, which the caller must have canceled. No further one may be begun meanwhile.
  void Stop() { threads_.reset(); }

 private:
  mutable std::mutex mutex_;  // It guards `running_`.
  std::condition_variable_any ended_;
  std::list<std::pair<catalog::TableId, Keys>> running_;
  std::optional<ThreadPool> threads_;
};

}  // namespace varve::coordinator
