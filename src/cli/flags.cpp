#include "cli/flags.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <functional>

#include "base/error.h"
#include "base/units.h"

namespace varve::cli {
namespace {

constexpr size_t kMaxThreads = 4096;
constexpr double kMaxStoreLatencyMs = 60'000;

// An Error from `take` becomes a usage error that names the flag.
CLI::Option* AddParsed(CLI::App& command, const std::string& flag, const std::string& help,
                       std::function<void(const std::string&)> take) {
  const auto checked = [flag, take = std::move(take)](const std::string& text) {
    try {
      take(text);
    } catch (const Error& error) {
      throw CLI::ValidationError(flag, error.what());
    }
  };
  return command.add_option_function<std::string>(flag, checked, help);
}

template <typename Amount>
Amount AboveZero(Amount amount) {
  if (amount <= Amount{}) throw Error(sqlstate::kInvalidParameter, "it must be more than zero");
  return amount;
}

void AddDuration(CLI::App& command, const std::string& flag, Duration& duration, const std::string& help,
                 void (*check)(Duration) = nullptr) {
  const auto take = [&duration, check](const std::string& text) {
    duration = AboveZero(ParseDuration(text));
    if (check != nullptr) check(duration);
  };
  AddParsed(command, flag, help, take)->type_name("DURATION")->default_str(FormatDuration(duration));
}

void AddBytes(CLI::App& command, const std::string& flag, uint64_t& bytes, const std::string& help) {
  AddParsed(command, flag, help, [&bytes](const std::string& text) {
    bytes = AboveZero(ParseBytes(text));
  })->type_name("SIZE");
}

std::vector<net::Address> ParseReplicas(const std::string& text) {
  std::vector<net::Address> replicas;
  for (const std::string_view item : absl::StrSplit(text, ',')) {
    const net::Address address = net::Address::Parse(item);
    if (address.port == 0 || std::ranges::contains(replicas, address)) {
      throw Error(sqlstate::kInvalidParameter, "each replica needs a fixed address of its own, unlike {}", item);
    }
    replicas.push_back(address);
  }
  return replicas;
}

std::vector<coordinator::Location> ParseFolders(const std::string& text) {
  std::vector<coordinator::Location> folders;
  if (text == "none") return folders;
  for (const std::string_view item : absl::StrSplit(text, ',')) folders.push_back(coordinator::Location::Parse(item));
  return folders;
}

}  // namespace

CLI::Option* AddAddress(CLI::App& command, const std::string& flag, net::Address& address, const std::string& help) {
  return AddParsed(command, flag, help, [&address](const std::string& text) { address = net::Address::Parse(text); })
      ->type_name("HOST:PORT");
}

void AddProcessFlags(CLI::App& command, cluster::ProcessOptions& options) {
  command.add_option("--dir", options.dir, "The node's own folder, for its log and data")->required()->type_name("DIR");
  command.add_option("--lock-file", options.lock_file, "Held while the node runs [default: DIR/node.lock]")
      ->type_name("FILE");
  command.add_flag("--quiet", options.quiet, "Log to DIR/node.log only, not to stderr as well");
  AddAddress(command, "--metrics-listen", options.monitor.listen, "Where it serves /metrics and /health")
      ->default_str(options.monitor.listen.ToString());
  command
      .add_option("--metrics-token-file", options.monitor.token_file,
                  "Holds the bearer token that those need; required beyond loopback")
      ->type_name("FILE");
}

void AddClusterFlags(CLI::App& command, cluster::ClusterOptions& options) {
  AddParsed(command, "--replicas", "All metadata replicas, the same and in the same order on every node",
            [&options](const std::string& text) { options.replicas = ParseReplicas(text); })
      ->required()
      ->type_name("HOST:PORT,...");
  command
      .add_option("--secret-file", options.secret_file,
                  "Holds the cluster secret: 32 random characters or more. A second line is accepted too")
      ->required()
      ->type_name("FILE");
  AddStoreFlags(command, options);
}

void AddStoreFlags(CLI::App& command, cluster::ClusterOptions& options) {
  command.add_option("--store", options.store.location, "Where the database lives")
      ->required()
      ->type_name("s3://BUCKET/PREFIX");
  command.add_option("--store-endpoint", options.store.endpoint, "The object store's server")
      ->required()
      ->type_name("URL");
  command.add_option("--store-region", options.store.region, "The region to sign requests for")->capture_default_str();
  command
      .add_option("--store-keys-file", options.store_keys_file,
                  "Lines that set AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and maybe AWS_SESSION_TOKEN "
                  "[default: those environment variables]")
      ->type_name("FILE");
}

void AddAdvertiseFlag(CLI::App& command, std::string& host) {
  command.add_option("--advertise", host, "The name or address that other nodes use [default: the host of --listen]")
      ->type_name("HOST");
}

CLI::App* AddStandinTuning(CLI::App& command, store::standin::Options& options) {
  CLI::App* group = command.add_option_group("Stand-in store");
  const auto set_latency = [&options](double ms) { options.latency = std::chrono::round<Duration>(ms * 1ms); };
  group->add_option_function<double>("--store-latency-ms", set_latency, "The median delay of a GET; S3's is about 27")
      ->check(CLI::Range(0.0, kMaxStoreLatencyMs))
      ->default_str("0");
  group->add_option("--store-error-rate", options.error_rate, "The share of requests that meet a fault")
      ->check(CLI::Range(0.0, 1.0))
      ->capture_default_str();
  return group;
}

void AddTakeOverFlags(CLI::App& command, bool& take_over, bool& old_replicas_stopped) {
  CLI::Option* flag = command.add_flag("--take-over", take_over,
                                       "Replace the replicas that the store records. Unless they stopped in good "
                                       "order, this waits out their --read-lease");
  command
      .add_flag("--old-replicas-stopped", old_replicas_stopped,
                "Do not wait: they are surely gone. If they still run, they can serve stale reads")
      ->needs(flag);
}

CLI::App* AddMetaTuning(CLI::App& command, meta::ServiceOptions& options) {
  CLI::App* group = command.add_option_group("Metadata");
  AddDuration(*group, "--retention", options.retention, "How long a replaced version stays readable");
  AddDuration(*group, "--gc-interval", options.gc_interval, "The time between rounds of garbage collection");
  AddDuration(*group, "--lease-timeout", options.lease_timeout, "How long a silent coordinator keeps its pins");
  AddDuration(*group, "--read-lease", options.read_lease,
              "How long reads go on without the store, and a take-over may wait", meta::CheckReadLease);
  return group;
}

CLI::App* AddCoordinatorTuning(CLI::App& command, coordinator::NodeOptions& options) {
  CLI::App* group = command.add_option_group("Coordinators");
  AddBytes(*group, "--coordinator-memory", options.memory_bytes,
           "Each one's memory [default: they share a quarter of the host's]");
  AddDuration(*group, "--idle-pin-limit", options.idle_pin_limit,
              "A client that leaves a transaction or result open for this long is disconnected");
  AddParsed(*group, "--query-history", "How long sys.query_history keeps a statement",
            [&options](const std::string& text) {
              options.query_history = text == "off" ? 0s : AboveZero(ParseDuration(text));
            })
      ->type_name("DURATION|off")
      ->default_str(FormatDuration(options.query_history));
  AddDuration(*group, "--drain-limit", options.drain_limit, "How long statements may go on after SIGTERM");
  AddParsed(*group, "--copy-from", "The folders in the object store that COPY may read [default: none]",
            [&options](const std::string& text) { options.copy_locations.allowed = ParseFolders(text); })
      ->type_name("s3://BUCKET/FOLDER,...|none");
  AddParsed(*group, "--copy-to", "The folders in the object store that COPY may write [default: none]",
            [&options](const std::string& text) { options.copy_locations.for_exports = ParseFolders(text); })
      ->type_name("s3://BUCKET/FOLDER,...|none");
  coordinator::OidcOptions& oidc = options.oidc;
  AddParsed(*group, "--oidc-issuer", "The OpenID Connect issuer whose tokens serve as passwords [default: none]",
            [&oidc](const std::string& text) { oidc.issuer = text == "none" ? "" : text; })
      ->type_name("URL|none");
  group->add_option("--oidc-audience", oidc.audience, "What those tokens must be meant for, mostly a client ID");
  group->add_option("--oidc-user-claim", oidc.user_claim, "The claim that names the user")->capture_default_str();
  group->add_option("--oidc-groups-claim", oidc.groups_claim, "The claim that lists the groups")->capture_default_str();
  return group;
}

CLI::App* AddWorkerTuning(CLI::App& command, worker::NodeOptions& options) {
  CLI::App* group = command.add_option_group("Workers");
  group->add_option("--worker-threads", options.threads, "Each one's threads [default: they share the usable CPUs]")
      ->check(CLI::Range(size_t{1}, kMaxThreads));
  AddBytes(*group, "--worker-memory", options.memory_bytes,
           "Each one's memory [default: they share half of the host's]");
  AddBytes(*group, "--cache-size", options.cache_bytes,
           "Each one's disk cache [default: they share half of the free disk, up to 10GB a thread]");
  return group;
}

cluster::Flags GivenFlags(const CLI::App& group) {
  cluster::Flags flags;
  for (const CLI::Option* option : group.get_options()) {
    if (option->count() > 0) flags[option->get_name()] = option->results().back();
  }
  return flags;
}

}  // namespace varve::cli
