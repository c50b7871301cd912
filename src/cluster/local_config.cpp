#include "cluster/local_config.h"

#include <fmt/ranges.h>

#include <ranges>

#include "cluster/json_file.h"

namespace varve::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalConfig, first_internal_port, first_sql_port, coordinators, initial_workers,
                                   store_location, store_endpoint, store_region, flags)

namespace {

constexpr const char* kConfigFile = "cluster.json";
constexpr const char* kStandinLocation = "s3://varve/db";

std::vector<net::Address> Consecutive(uint16_t first_port, size_t count) {
  std::vector<net::Address> addresses(count);
  for (net::Address& address : addresses) address.port = first_port++;
  return addresses;
}

Flags ClusterFlags(const LocalConfig& config, const SecretFiles& secrets) {
  const store::S3Options store = config.StoreOptions();
  const auto replicas = config.Replicas();
  return {{"--replicas", fmt::to_string(fmt::join(replicas | std::views::transform(&net::Address::ToString), ","))},
          {"--secret-file", secrets.cluster_secret},
          {"--store", store.location},
          {"--store-endpoint", store.endpoint},
          {"--store-region", store.region},
          {"--store-keys-file", secrets.store_keys}};
}

// Release 0.1.0 took a bare number for seconds, and saved it so.
void AddUnits(Flags& flags) {
  for (const char* name : {"--retention", "--gc-interval", "--lease-timeout", "--idle-pin-limit"}) {
    const auto flag = flags.find(name);
    if (flag != flags.end() && flag->second.find_first_not_of("0123456789. ") == std::string::npos) flag->second += "s";
  }
}

}  // namespace

std::vector<std::string> ToArguments(const Flags& flags) {
  std::vector<std::string> arguments;
  for (const auto& [flag, value] : flags) arguments.push_back(flag + "=" + value);
  return arguments;
}

std::optional<LocalConfig> LocalConfig::Load(const Site& site) {
  const std::filesystem::path path = site.root() / kConfigFile;
  if (!exists(path)) return std::nullopt;
  auto config = ReadJsonFile<LocalConfig>(path);
  for (Flags& of_role : config.flags | std::views::values) AddUnits(of_role);
  return config;
}

void LocalConfig::Save(const Site& site) const { WriteJsonFile(site.root() / kConfigFile, *this); }

std::vector<net::Address> LocalConfig::Replicas() const { return Consecutive(first_internal_port + 1, kReplicas); }

std::vector<net::Address> LocalConfig::SqlAddresses() const { return Consecutive(first_sql_port, coordinators); }

store::S3Options LocalConfig::StoreOptions() const {
  if (uses_standin()) return {.endpoint = "http://" + StandinAddress().ToString(), .location = kStandinLocation};
  return {.endpoint = store_endpoint, .location = store_location, .region = store_region};
}

std::vector<NodePlan> LocalConfig::Plan(const Site& site) const {
  const SecretFiles secrets(site);
  std::vector<NodePlan> nodes;
  const auto add = [&](std::string name, const std::string& role, std::optional<net::Address> address, Flags own) {
    if (role != "store") own.merge(ClusterFlags(*this, secrets));
    if (flags.contains(role)) own.insert_range(flags.at(role));
    nodes.push_back({std::move(name), role, std::move(address), ToArguments(own)});
  };

  if (uses_standin()) {
    add("store", "store", StandinAddress(),
        {{"--listen", StandinAddress().ToString()}, {"--store-keys-file", secrets.store_keys}});
  }
  for (const auto& [index, address] : std::views::enumerate(Replicas())) {
    add(fmt::format("meta-{}", index), "meta", address,
        {{"--index", std::to_string(index)}, {"--initial-workers", std::to_string(initial_workers)}});
  }
  for (const auto& [index, address] : std::views::enumerate(SqlAddresses())) {
    const std::string name = fmt::format("coordinator-{}", index);
    add(name, "coordinator", address,
        {{"--name", name},
         {"--sql-listen", address.ToString()},
         {"--admin-password-file", secrets.admin_password},
         {"--coordinators-on-host", std::to_string(coordinators)}});
  }
  add("host", "host", std::nullopt,
      {{"--name", "host"},
       {"--workers-dir", site.root()},
       {"--worker-slots", std::to_string(kMaxLocalWorkers)},
       {"--alone", "true"}});
  return nodes;
}

}  // namespace varve::cluster
