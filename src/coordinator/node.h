#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/services/copy_locations.h"
#include "net/address.h"
#include "store/object_store.h"

namespace varve::coordinator {

struct NodeOptions {
  std::string name;
  std::filesystem::path dir;
  net::Address sql_listen;      // For clients.
  net::Address listen;          // For other nodes.
  std::string advertised_host;  // How other nodes reach this one; by default, the host that it listens on.
  std::vector<net::Address> replicas;
  std::string secret;
  std::string admin_password;
  std::filesystem::path tls_certificate_file;  // Without one, a port beyond loopback signs its own.
  std::string tls_key;
  uint64_t memory_bytes = 0;
  size_t load_threads = 1;
  Duration idle_pin_limit = 1h;
  Duration drain_limit = 25s;
  Duration query_history = 30 * 24h;  // With 0, none is kept.
  CopyLocations copy_locations;
};

// A coordinator process's content. Serves from construction, whether or not other nodes are up yet.
class Node {
 public:
  Node(NodeOptions options, std::shared_ptr<store::ObjectStore> store);
  ~Node();

  // Why it cannot answer queries now; empty if it can. May block for a second.
  std::string Trouble();
  // Takes no new work, and gives running statements and transactions up to `patience`. The destructor may use what
  // they leave of it to save the query history.
  void Drain(Duration patience, const std::function<bool()>& is_cut_short);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace varve::coordinator
