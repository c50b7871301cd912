#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/site.h"
#include "net/address.h"
#include "store/s3_client.h"

namespace varve::cluster {

inline constexpr uint32_t kMaxLocalWorkers = 1024;
inline constexpr uint32_t kMaxLocalCoordinators = 64;

// Values by flag, dashes included.
using Flags = std::map<std::string, std::string>;

std::vector<std::string> ToArguments(const Flags& flags);

// A node that is started by name, not by the supervisor; or the supervisor itself.
struct NodePlan {
  std::string name;
  std::string role;
  std::optional<net::Address> address;
  std::vector<std::string> arguments;
};

// What `varve up` keeps about the cluster that it runs on one host.
struct LocalConfig {
  static constexpr uint16_t kReplicas = 3;
  // The store's, then the replicas'.
  static constexpr uint16_t kInternalPorts = 1 + kReplicas;

  static std::optional<LocalConfig> Load(const Site& site);
  void Save(const Site& site) const;

  bool uses_standin() const { return store_location.empty(); }
  net::Address StandinAddress() const { return {.port = first_internal_port}; }
  std::vector<net::Address> Replicas() const;
  std::vector<net::Address> SqlAddresses() const;
  // Without the keys.
  store::S3Options StoreOptions() const;
  // In the order of starting.
  std::vector<NodePlan> Plan(const Site& site) const;

  bool operator==(const LocalConfig&) const = default;

  uint16_t first_internal_port = 0;
  uint16_t first_sql_port = 0;
  uint32_t coordinators = 1;
  uint32_t initial_workers = 1;
  std::string store_location;
  std::string store_endpoint;
  std::string store_region = store::S3Options().region;
  // Passed on as they were given, by role.
  std::map<std::string, Flags> flags;
};

struct SecretFiles {
  explicit SecretFiles(const Site& site) : dir(site.root() / "secrets") {}

  const std::filesystem::path dir;
  const std::filesystem::path cluster_secret = dir / "cluster-secret";
  const std::filesystem::path admin_password = dir / "admin-password";
  const std::filesystem::path store_keys = dir / "store-keys";
};

}  // namespace varve::cluster
