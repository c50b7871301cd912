#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "net/address.h"

namespace varve::cluster {

struct MonitorOptions {
  net::Address listen;
  std::filesystem::path token_file;  // Needed beyond loopback.
};

// Why the node should get no traffic now; empty if it is fit. May block for a moment.
using HealthCheck = std::function<std::string()>;

// A node's HTTP port: /metrics for Prometheus, /health, and on a host /targets, which lists the ports of the nodes
// whose folders are in `nodes_dir`. Beyond loopback it is HTTPS. It records its address in `dir`.
class Monitor {
 public:
  Monitor(const MonitorOptions& options, const std::filesystem::path& dir, HealthCheck health,
          std::filesystem::path nodes_dir = {});
  ~Monitor();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Of the node that has, or last had, this folder.
std::optional<std::string> MonitorAddress(const std::filesystem::path& dir);

}  // namespace varve::cluster
