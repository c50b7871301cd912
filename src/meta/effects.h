#pragma once

#include <algorithm>
#include <cstdint>
#include <ctime>
#include <functional>

#include "base/time.h"
#include "meta/meta.pb.h"
#include "store/object_store.h"

namespace varve::meta {

// A replica is known by its place in the replica set. Followers get higher numbers, one for each connection.
using NodeId = uint64_t;

struct Clocks {
  Instant now;
  Timestamp wall;
};

// Unlike Now(), its monotonic clock goes on while the host is suspended.
inline Clocks ReadClocks() {
  timespec time{};
  clock_gettime(CLOCK_BOOTTIME, &time);
  return {Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000)), WallNow()};
}

// Only the wall clock may show that a virtual machine was paused.
inline Duration Elapsed(Clocks from, Clocks to) { return std::max<Duration>(to.now - from.now, to.wall - from.wall); }

// Makes one request of the store. It touches nothing else that is shared, so any thread may run it.
using StoreCall = std::function<void(store::ObjectStore&)>;

// Everything that a state machine does to the world. Neither method may call back into it.
class Effects {
 public:
  virtual ~Effects() = default;

  virtual void Send(NodeId to, const pb::Message& message) = 0;
  // To be followed by Node::StoreCallEnded with the same `id`.
  virtual void CallStore(uint64_t id, StoreCall call) = 0;
};

}  // namespace varve::meta
