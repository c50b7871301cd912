#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "placement/scan_keys.h"
#include "placement/warehouse_view.h"

namespace varve::worker {

// What a worker knows of the others in its warehouse. Thread-safe.
class Neighbours {
 public:
  using View = std::shared_ptr<const placement::WarehouseView>;

  Neighbours(std::string self, std::string warehouse) : self_(std::move(self)), warehouse_(std::move(warehouse)) {}

  void OnRoster(const placement::Roster& roster);

  const std::string& self() const { return self_; }
  View view() const;
  // The view once it is `enough`, or as it is at `deadline` or a stop.
  View Await(const std::function<bool(const placement::WarehouseView&)>& enough, Instant deadline,
             const std::stop_token& stop = {}) const;

  // The address of one of them, if the roster has any.
  std::optional<std::string> AnyCoordinator() const;

  // For a while, misses ask the earlier owners among these.
  void SetPredecessors(const placement::WorkerSet& predecessors);
  std::vector<std::string> OtherHolders(placement::Key key) const;

 private:
  const std::string self_;
  const std::string warehouse_;
  mutable std::mutex mutex_;
  mutable std::condition_variable_any changed_;
  View view_ = std::make_shared<placement::WarehouseView>();
  std::vector<std::string> coordinators_;
  placement::WorkerSet predecessors_;
  Instant joined_;
};

}  // namespace varve::worker
