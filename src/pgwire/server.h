#pragma once

#include <cstddef>
#include <memory>

#include "base/scratch_pool.h"
#include "base/time.h"
#include "net/address.h"
#include "pgwire/backend.h"
#include "pgwire/tls.h"

namespace varve::pgwire {

struct ServerOptions {
  net::Address listen;
  // Offered to every client. One that is not on loopback is refused without it.
  std::shared_ptr<const TlsIdentity> tls;
  size_t max_connections = 10'000;
  // Each has a thread. Further statements wait their turn, and only a quarter of these may be COPY.
  size_t max_running_statements = 512;
  // For the long messages that all connections together are receiving.
  size_t max_input_bytes = size_t{1} << 30;
  Duration login_timeout = 30s;
  // A client that keeps a transaction, portal or unread result open without progress for this long is disconnected,
  // which frees its pin.
  Duration idle_pin_limit = 1h;
  // For the answers of large FETCHes.
  ScratchPool* spool_folders = nullptr;
};

// The PostgreSQL port. An idle connection holds no thread. Serves from construction, and raises the process's limit on
// open files and its threads' stack size to what it needs.
class Server {
 public:
  Server(ServerOptions options, Backend& backend);
  // Cancels running statements and closes every session.
  ~Server();

  // Stops listening, and closes each connection once it is between transactions. Waits at most `patience` for that.
  void Drain(Duration patience, const std::function<bool()>& is_cut_short = [] { return false; });

  const net::Address& address() const;
  // Whether it names a connection of this server. Thread-safe, and does not block.
  bool Deliver(const Order& order);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::pgwire
