#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/thread_pool.h"
#include "meta/node.h"
#include "net/address.h"
#include "net/event_loop.h"

namespace varve::meta {

// The names under which a replica serves other replicas, and coordinators.
inline constexpr const char* kReplicaService = "meta-replica";
inline constexpr const char* kFollowerService = "meta-follower";

// Throws 22023 unless the addresses are distinct and there is at least one.
void CheckReplicaSet(const std::vector<net::Address>& replicas);

// Runs a Node on an event loop, with real clocks and a real store. A subclass adds the links.
// Destroy it after the loop has stopped.
class Driver : public Effects {
 public:
  Driver(net::EventLoop& loop, std::shared_ptr<store::ObjectStore> store);

  void CallStore(uint64_t id, StoreCall call) override;

 protected:
  // All but Start are for the loop's thread.
  void Start(Duration tick_period);
  // Gives the node an input, unless an earlier one has made it fail.
  template <typename Input>
  void Feed(Input input) {
    if (failure_) return;
    try {
      input(ReadClocks());
      AfterInput();
    } catch (...) {
      Fail(CurrentError());
    }
  }
  // For work beside the node's own. `done` is fed like an input.
  void CallUntilDone(StoreCall call, std::function<void()> done);
  void Deliver(NodeId from, const pb::Message& message);
  static pb::Message Parse(std::string_view bytes);

  virtual Node& node() = 0;
  virtual void AfterInput() {}
  // Gives what a call that starts now must pass before each of its writes.
  virtual StoreCall CheckBeforeWrites() const {
    return [](store::ObjectStore&) {};
  }
  virtual void OnFailure(const Error& error) = 0;

 private:
  void Fail(Error error);
  // Tells `ended` whether the call succeeded.
  void Call(StoreCall call, std::function<void(Clocks, bool)> ended);
  void NoteStoreError(Instant now, const Error& error);

  net::EventLoop& loop_;
  const std::shared_ptr<store::ObjectStore> store_;
  std::optional<Error> failure_;
  Instant next_warning_;
  ThreadPool store_threads_;
};

}  // namespace varve::meta
