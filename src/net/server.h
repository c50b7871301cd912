#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/address.h"
#include "net/event_loop.h"
#include "net/link.h"

namespace varve::net {

// A node's port. Each incoming link proves that it knows the cluster secret and names one service.
// Destroy it only after its loop has stopped.
class Server {
 public:
  // Binds at once, or throws. Links to a service that is not yet served are refused, and their peers try again.
  Server(EventLoop& loop, const Address& address, std::string secret);
  ~Server();

  void Serve(std::string service, LinkHandlers handlers);
  // A service for net::Caller. `answer` runs on a pool thread and may block; an Error reaches the caller.
  void ServeCalls(std::string service, std::function<std::string(std::string request)> answer);

  // With the port that was bound.
  const Address& address() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace varve::net
