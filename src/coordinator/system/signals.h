#pragma once

#include <cstdint>
#include <optional>
#include <shared_mutex>

#include "coordinator/system/cluster_view.h"
#include "pgwire/server.h"

namespace varve::coordinator {

// The prefix of process IDs for the coordinator `self`. It keeps its own, unless it has none or an older one has the
// same.
uint32_t ChoosePidPrefix(const placement::pb::Member& self, const placement::Roster& roster, uint64_t random);
bool IsSoleHolder(const std::string& name, uint32_t prefix, const placement::Roster& roster);

// Takes a cancel or a terminate to the connection that it names, on whichever coordinator that is. Thread-safe.
class Signals {
 public:
  explicit Signals(ClusterView& cluster) : cluster_(cluster) {}

  void Serve(net::Server& server);
  // This coordinator's connections, or null before they go.
  void SetClients(pgwire::Server* clients);
  // Whether there is such a connection. Throws 57P03 if its coordinator does not answer.
  bool Send(const pgwire::Order& order);
  // Only to this coordinator's connections. Does not block.
  bool DeliverHere(const pgwire::Order& order);

 private:
  Instant TimeHere(const std::string& sender, Instant there);

  ClusterView& cluster_;
  std::shared_mutex mutex_;
  pgwire::Server* clients_ = nullptr;
};

}  // namespace varve::coordinator
