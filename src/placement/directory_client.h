#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "net/address.h"
#include "net/event_loop.h"
#include "placement/member.pb.h"

namespace varve::placement {

struct Roster {
  std::vector<pb::Member> members;  // By name, one each.
  std::vector<catalog::pb::Warehouse> warehouses;
  // False while no replica has been in reach long enough to have heard from every member.
  bool settled = false;
};

// A node's line to the directory, which every metadata replica keeps in memory on its own. A member is listed while any
// reachable replica hears from it. With no replica in reach, the last roster stands.
// Destroy it after `loop` has stopped.
class DirectoryClient {
 public:
  using Watcher = std::function<void(std::shared_ptr<const Roster>)>;

  // `on_change` runs on the loop, first when a replica that has caught up answers. Without it, no roster is sent.
  DirectoryClient(net::EventLoop& loop, std::vector<net::Address> replicas, std::string secret, Watcher on_change = {});
  ~DirectoryClient();

  // Thread-safe. Replaces what this node announced before.
  void Announce(pb::Member self);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::placement
