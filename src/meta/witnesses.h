#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/thread_pool.h"
#include "meta/effects.h"
#include "meta/format.h"
#include "net/address.h"
#include "net/event_loop.h"
#include "net/server.h"
#include "store/object_store.h"

// Each process of a replica leaves an object with a random name in its store, and tells others that name. Whoever finds
// it in their own store has the same one, or a copy. To tell which, they leave a probe for the replica to find.
// It deletes the object when it stops, which spares a take-over the wait for its read lease.
//
// While the store takes no writes, neither can be left. So that reads go on, a replica that reaches its store by the
// very same URL is then presumed to have the same one. No slot is proposed on the strength of that.
namespace varve::meta {

// What a replica names while it cannot leave its witness.
std::string UnwrittenWitness(const std::string& key);

// Also seals the last slot, whose proposer may have died first. Throws 0A000 if the store lets the key be created
// twice, and as RequireHistory does.
//
// Gives the keys that the replica's other processes have left. They may be a successor's, if this one was paused. So
// delete them only once a probe has come, which shows that this one had the address after they were listed.
std::vector<std::string> LeaveWitness(store::ObjectStore& store, const std::string& key, LogPosition last, Slot term);

// Throws XX001 if another process answers there. Silence means nothing: behind NAT, a host may not reach itself.
void ProbeOwnAddress(const net::Address& address, const std::string& secret, const std::string& key);

// A replica's last slot, for other threads than the loop's.
class SharedPosition {
 public:
  void Set(LogPosition position) {
    const std::lock_guard lock(mutex_);
    position_ = position;
  }
  LogPosition Get() const {
    const std::lock_guard lock(mutex_);
    return position_;
  }

 private:
  mutable std::mutex mutex_;
  LogPosition position_;
};

// Looks for other nodes' probes. An empty one asks for the store's URL. Refuses either if the store lacks the `last`
// slot: a copy that was put back has the witness too. Sets `is_probed` at the first of another node's that was meant
// for this process.
void ServeProbes(net::Server& server, std::shared_ptr<store::ObjectStore> store, std::string witness,
                 std::shared_ptr<const SharedPosition> last, std::shared_ptr<std::atomic<bool>> is_probed);

// Throws XX001 unless the store still has it.
void RequireWitness(store::ObjectStore& store, const std::string& key);

// Throws XX001 unless the store has that slot, or a checkpoint that comes from it. A restore leaves neither.
void RequireHistory(store::ObjectStore& store, LogPosition position);
// The same, but the slot's seal is enough. That is smaller, and outlasts the slot's loss.
void RequireSealOrHistory(store::ObjectStore& store, LogPosition position);

// For the loop's thread. Destroy it after the loop has stopped.
class Witnesses {
 public:
  struct Options {
    std::vector<net::Address> replicas;
    std::string secret;
    // Runs on the loop whenever the store has been asked.
    std::function<void()> on_verdict = [] {};
    // Gives a call that throws XX001 if the store no longer has what this node knows. Then every replica is foreign.
    std::function<StoreCall()> check_self = [] { return [](store::ObjectStore&) {}; };
  };

  Witnesses(net::EventLoop& loop, std::shared_ptr<store::ObjectStore> store, Options options)
      : loop_(loop), store_(std::move(store)), options_(std::move(options)) {}

  // Whether a majority of the replicas is foreign, by their last witnesses.
  bool IsOutsider() const;
  // Throws XX001 if so.
  void RequireInsider() const;
  // By the witness that a message in that replica's name has, if any. False until that is proved or presumed; asks the
  // store if that is due. Each key has a verdict of its own, since a replaced replica may go on using the name.
  bool IsOurs(size_t replica, const std::string& key);
  // How many are ours, and not only presumed to be.
  size_t CountProved() const;
  // Whether the store is being asked just now.
  bool IsLooking() const { return looks_ > 0; }

 private:
  // A stranger is not the process at the replica's address, so its store says nothing about the replica's.
  enum class Verdict { kUnknown, kStranger, kForeign, kPresumed, kProved };
  struct Case {
    Instant last_named;
    Verdict verdict = Verdict::kUnknown;
    int misses = 0;
    Instant next_look;
  };

  Verdict Look(size_t replica, const std::string& key, const StoreCall& check_self) const;
  bool IsAtAddress(size_t replica, const std::string& key) const;
  size_t CountReplicas(bool (*has)(const Case&)) const;
  void Note(size_t replica, const std::string& key, Verdict verdict);

  net::EventLoop& loop_;
  const std::shared_ptr<store::ObjectStore> store_;
  const Options options_;
  std::map<size_t, std::map<std::string, Case>> cases_;  // By replica and key.
  int looks_ = 0;
  ThreadPool threads_{4};
};

}  // namespace varve::meta
