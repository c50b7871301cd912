#pragma once

#include <future>
#include <memory>
#include <string>

#include "base/time.h"
#include "net/address.h"

namespace varve::net {

// Requests to services made with Server::ServeCalls, over links that it opens when they are needed and shares.
// Thread-safe.
class Caller {
 public:
  // A link is closed once it has had no call for `idle_limit`, or all workers would stay linked to each other.
  explicit Caller(std::string secret, Duration idle_limit = 1min);
  ~Caller();

  // The future throws the service's Error, or 57P03: at once if the node refuses the link, else after `timeout`.
  std::future<std::string> Call(const Address& address, const std::string& service, std::string request,
                                Duration timeout);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::net
