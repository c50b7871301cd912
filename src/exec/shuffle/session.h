#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/cancel.h"
#include "exec/shuffle/store.h"

namespace varve::exec {

// One fragment's access to shuffles on one worker. Thread-safe.
class ShuffleSession {
 public:
  // Has ShuffleStore::Read called at that address. The future must end within a bounded time.
  using Fetch = std::function<std::future<std::string>(const std::string& address, const pb::SliceRequest& request)>;

  ShuffleSession(ShuffleStore& store, Fetch fetch, pb::ShuffleTask task);

  // Some outputs have moved.
  void Relocate(pb::InputLocations locations);
  // Reads from `holder` fail from now on, also those under way, unless their outputs have moved.
  void GiveUpOn(uint64_t holder);
  // The worker whose outputs could not be read, if that has failed a run.
  std::optional<uint64_t> unreadable() const;

  ShuffleStore& store() const { return store_; }
  // Without the locations.
  const pb::ShuffleTask& task() const { return task_; }

 private:
  friend class SliceFetcher;
  using Locations = std::shared_ptr<const pb::InputLocations>;

  Locations locations() const;
  bool IsLost(uint64_t holder) const;
  // Null if they stay as `known` for a while, or until `holder` is lost; that is then noted as unreadable.
  Locations AwaitMove(const Locations& known, uint64_t holder, const Cancellation& cancel);

  ShuffleStore& store_;
  const Fetch fetch_;
  pb::ShuffleTask task_;

  mutable std::mutex mutex_;
  std::condition_variable_any moved_;
  Locations locations_;
  std::optional<uint64_t> unreadable_;
  std::set<uint64_t> lost_holders_;
};

// Gets some columns of one partition of an input from all its holders, a bounded number of replies ahead.
class SliceFetcher {
 public:
  SliceFetcher(ShuffleSession& session, uint32_t input, const pb::Partition& partition,
               const std::vector<uint32_t>& columns, const Cancellation& cancel);

  // A reply of ShuffleStore::Read; empty at the end. Throws 57P03 if a holder cannot be read.
  std::optional<std::string> Next();

 private:
  // What is left to read at one holder.
  struct Errand {
    std::vector<int> outputs;  // Positions in the input's list.
    uint32_t first_segment = 0;
    // Once it is under way.
    ShuffleSession::Locations locations;
    size_t asked = 0;
    uint64_t holder = 0;
    std::future<std::string> reply;
  };

  void Send(Errand errand);
  void SendMore();

  ShuffleSession& session_;
  const int input_;
  const Cancellation& cancel_;
  pb::SliceRequest request_;  // Without outputs.
  std::deque<Errand> waiting_;
  std::deque<Errand> under_way_;
};

}  // namespace varve::exec
