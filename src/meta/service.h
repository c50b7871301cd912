#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/write.pb.h"
#include "net/event_loop.h"
#include "net/server.h"
#include "store/object_store.h"

namespace varve::meta {

// A replica logs this now and then while it waits to take a store over.
inline constexpr const char* kAwaitingOldReplicas = "waiting for the old replicas' read lease to end";

struct ServiceOptions {
  std::vector<net::Address> replicas;
  size_t index = 0;  // This replica's place among them.
  std::string secret;
  std::filesystem::path
      folder_id_file;                 // In a folder that this process has locked. Without it, the folder counts as new.
  bool take_over = false;             // Replace the replica set that the log records.
  bool old_replicas_stopped = false;  // The operator's word, which spares that the wait for their read leases.
  Duration retention = 168h;
  Duration gc_interval = 1min;
  Duration lease_timeout = 10min;
  Duration read_lease = 10min;
  uint32_t initial_warehouse_size = 1;  // Of the default warehouse, in a new database.
  // Called on the loop once the replica has caught up, and whenever they change. The higher revision is the newer.
  std::function<void(uint64_t revision, std::vector<catalog::pb::Warehouse>)> on_warehouses;
  // Called once if the replica must not run, as when the log records another replica set.
  std::function<void(const std::string& reason)> on_fatal;
  // On the loop, once the replica's witness is in the store.
  std::function<void(const std::string& key)> on_witness;
};

// One metadata replica, served on `server`. It needs nothing that is on its disk. It waits for the store in the
// background, and answers nobody before it has read the log to its end. Destroy it after `loop` has stopped.
class Service {
 public:
  Service(ServiceOptions options, net::EventLoop& loop, net::Server& server, std::shared_ptr<store::ObjectStore> store);
  ~Service();

  // These two are thread-safe. The second says what it waits for, if anything: before it serves, or because
  // its calls to the store get no answer.
  bool is_active() const;
  std::string Obstacle() const;

  // Tells a later take-over that this replica answers no more. The loop must have stopped. It may wait for the store.
  void RecordStop();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Throws 22023 if it is out of range.
void CheckReadLease(Duration lease);

}  // namespace varve::meta
