#pragma once

#include <future>
#include <memory>
#include <string>

#include "base/time.h"
#include "net/address.h"

namespace varve::net {

// Requests to services made with Server::ServeCalls, over links that it keeps and shares. Thread-safe.
class Caller {
 public:
  explicit Caller(std::string secret);
  ~Caller();

  // The future throws the service's Error, or 57P03: at once if the node refuses the link, else after `timeout`.
  std::future<std::string> Call(const Address& address, const std::string& service, std::string request,
                                Duration timeout);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::net
