#pragma once

#include <memory>
#include <string>

#include "net/address.h"
#include "net/event_loop.h"
#include "net/link.h"

namespace varve::net {

// Keeps a link open to one service of another node, connecting again whenever it breaks.
// Destroy it on its loop (not inside its own handlers), or after the loop has stopped; no handler runs afterwards.
class Peer {
 public:
  Peer(EventLoop& loop, Address address, std::string secret, std::string service, LinkHandlers handlers);
  ~Peer();

  // Thread-safe. Drops the message while no link is open.
  void Send(std::string message);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace varve::net
