#include "cluster/roles.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <regex>

#include "base/crash_log.h"
#include "base/error.h"
#include "base/log.h"
#include "base/memory/keeper.h"
#include "cluster/node_lock.h"
#include "cluster/process.h"
#include "cluster/secrets.h"
#include "placement/directory_server.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kSupervisorStep = 50ms;
constexpr Duration kReplicaEndLimit = 2s;
// A node's threads may be waiting for a disk that hangs, so its end has a deadline. These leave the exit itself time.
constexpr Duration kCoordinatorEndAfterDrain = 4500ms;
constexpr Duration kWorkerEndLimit = kDrainLimit - 1s;

// What the processes of all roles have: a folder, a lock, a log and a way to be stopped.
class NodeProcess {
 public:
  explicit NodeProcess(const ProcessOptions& options)
      : dir_(fs::absolute(options.dir)), lock_(LockPath(options)), monitor_(options.monitor) {
    StartLog(dir_ / "node.log", !options.quiet);
    StartCrashLog(dir_ / "crashes.log");
    spdlog::info("Varve {} starts, pid {}", VARVE_VERSION, getpid());
  }

  fs::path DataDir() const {
    fs::create_directories(dir_ / "data");
    return dir_ / "data";
  }

  [[nodiscard]] Monitor Watch(HealthCheck health = [] { return ""; }, fs::path nodes_dir = {}) const {
    return {monitor_, dir_, std::move(health), std::move(nodes_dir)};
  }

  void Publish(const std::string& address) {
    try {
      lock_.Publish(address);
    } catch (const Error& error) {
      // Only `varve status` and its kin read the address, so a full disk need not keep the node from serving.
      spdlog::warn("cannot record the node's address: {}", error.what());
    }
    spdlog::info("serving on {}", address);
  }

  void ServeUntilStopped(const net::Address& address) {
    Publish(address.ToString());
    while (!IsStoppedWithin(kLockCheckPeriod)) {
    }
    spdlog::info("stopping");
  }

  bool IsStoppedWithin(Duration timeout) {
    if (stop.WaitFor(timeout)) return true;
    try {
      lock_.TakeAgainIfLost();
    } catch (...) {
      const Error error = CurrentError();
      if (error.code() != sqlstate::kDuplicateObject && error.code() != sqlstate::kCanceled) return false;
      spdlog::warn("its lock file was lost, and {}", error.what());
      return true;
    }
    return false;
  }

  StopSignal stop;

 private:
  static fs::path LockPath(const ProcessOptions& options) {
    fs::create_directories(options.dir);
    return options.lock_file.empty() ? options.dir / "node.lock" : options.lock_file;
  }

  const fs::path dir_;
  NodeLock lock_;
  const MonitorOptions monitor_;
  memory::Keeper keeper_;
};

// For the options of a coordinator or a worker.
void Join(const ClusterOptions& cluster, auto& node) {
  if (node.advertised_host.empty() && (node.listen.host == "0.0.0.0" || node.listen.host == "::")) {
    throw Error(sqlstate::kInvalidParameter, "others cannot reach a node at {}; add --advertise HOST",
                node.listen.host);
  }
  node.replicas = cluster.replicas;
  node.secret = ReadClusterSecret(cluster.secret_file);
}

[[noreturn]] void FailForeign() {
  throw Error(
      sqlstate::kNotAllowed,
      "the replicas have another store, or it was restored since this node started: all nodes must use one location");
}

void SetIfZero(auto& size, uint64_t otherwise) {
  if (size == 0) size = otherwise;
}

std::shared_ptr<store::ObjectStore> OpenBucket(ClusterOptions cluster, const std::string& bucket) {
  cluster.store.location = "s3://" + bucket;
  return OpenStore(cluster);
}

}  // namespace

std::shared_ptr<store::ObjectStore> OpenStore(const ClusterOptions& cluster) {
  store::S3Options options = cluster.store;
  options.credentials = ReadStoreKeys(cluster.store_keys_file);
  options.key_source = FollowStoreKeys(cluster.store_keys_file);
  return store::OpenS3(std::move(options));
}

void Run(StoreRole role) {
  if (!role.server.listen.IsLoopback() && !role.unencrypted) {
    throw Error(sqlstate::kInvalidParameter,
                "the stand-in store has no TLS, so --listen beyond loopback needs --unencrypted; "
                "for real data use S3 or MinIO over HTTPS");
  }
  NodeProcess process(role.process);
  role.server.dir = process.DataDir();
  role.server.credentials = ReadStoreKeys(role.keys_file);
  const store::standin::Server server(std::move(role.server));
  const Monitor monitor = process.Watch();
  process.ServeUntilStopped(server.address());
}

void Run(MetaRole role) {
  meta::ServiceOptions& options = role.service;
  options.replicas = role.cluster.replicas;
  if (options.index >= options.replicas.size()) {
    throw Error(sqlstate::kInvalidParameter, "--index counts from 0, and --replicas names only {}",
                options.replicas.size());
  }
  options.secret = ReadClusterSecret(role.cluster.secret_file);
  NodeProcess process(role.process);
  options.folder_id_file = role.process.dir / "folder-id";
  const auto store = OpenStore(role.cluster);

  net::EventLoop loop;
  std::optional<net::Server> server;
  std::optional<placement::DirectoryServer> directory;
  std::optional<meta::Service> service;
  std::promise<std::string> refusal;
  const absl::Cleanup stop_loop = [&] { loop.Stop(); };

  server.emplace(loop, role.listen.port != 0 ? role.listen : options.replicas[options.index], options.secret);
  directory.emplace(loop, *server);
  options.on_warehouses = std::bind_front(&placement::DirectoryServer::SetWarehouses, &*directory);
  options.on_witness = std::bind_front(&placement::DirectoryServer::SetWitness, &*directory);
  options.on_fatal = [&](const std::string& reason) {
    refusal.set_value(reason);
    StopSignal::Raise();
  };
  std::future<std::string> refused = refusal.get_future();
  service.emplace(std::move(options), loop, *server, store);
  const Monitor monitor = process.Watch([&] { return service->Obstacle(); });
  process.ServeUntilStopped(server->address());
  const bool is_refused = refused.wait_for(0s) == std::future_status::ready;
  // Its threads may be waiting for a silent store, and a replica has nothing to finish.
  EndWithin(kReplicaEndLimit, is_refused ? EXIT_FAILURE : EXIT_SUCCESS);
  if (is_refused) throw Error(sqlstate::kNotAllowed, "{}", refused.get());
  loop.Stop();
  service->RecordStop();
}

void Run(CoordinatorRole role) {
  coordinator::NodeOptions& options = role.node;
  Join(role.cluster, options);
  options.admin_password = ReadPassword(role.admin_password_file);
  if (!role.tls_key_file.empty()) options.tls_key = ReadPassword(role.tls_key_file);
  NodeProcess process(role.process);
  options.dir = process.DataDir();
  const HostResources host = MeasureHost(options.dir);
  SetIfZero(options.memory_bytes, DefaultCoordinatorMemory(host, role.coordinators_on_host));
  memory::Keeper::SetLimit(options.memory_bytes, "--coordinator-memory");
  options.load_threads = host.cpus;
  options.copy_locations.database =
      coordinator::Location::Parse(std::regex_replace(role.cluster.store.location, std::regex("([^:/])/+"), "$1/"));
  options.copy_locations.open_bucket = std::bind_front(OpenBucket, role.cluster);
  coordinator::Node node(options, OpenStore(role.cluster));
  const Monitor monitor = process.Watch([&] { return node.Trouble(); });
  process.ServeUntilStopped(options.sql_listen);
  EndWithin(options.drain_limit + kCoordinatorEndAfterDrain, EXIT_SUCCESS);
  node.Drain(options.drain_limit, StopSignal::IsHurried);
}

void Run(WorkerRole role) {
  worker::NodeOptions& options = role.node;
  Join(role.cluster, options);
  NodeProcess process(role.process);
  options.dir = process.DataDir();
  const WorkerSize size = DefaultWorkerSize(MeasureHost(options.dir), role.workers_on_host);
  SetIfZero(options.threads, size.threads);
  SetIfZero(options.memory_bytes, size.memory_bytes);
  SetIfZero(options.cache_bytes, size.cache_bytes);
  memory::Keeper::SetLimit(options.memory_bytes, "--worker-memory");
  spdlog::info("{} threads, {} MB of memory, {} MB of cache", options.threads, options.memory_bytes >> 20,
               options.cache_bytes >> 20);
  options.open_bucket = std::bind_front(OpenBucket, role.cluster);
  // If a new supervisor has adopted it, that starts it again with the right flags.
  std::atomic<bool> is_foreign = false;
  options.on_foreign_store = [&] {
    if (!is_foreign.exchange(true)) StopSignal::Raise();
  };
  worker::Node node(options, OpenStore(role.cluster));
  const Monitor monitor = process.Watch([&] { return node.Trouble(); });
  process.ServeUntilStopped(node.address());
  EndWithin(kWorkerEndLimit, is_foreign ? EXIT_FAILURE : EXIT_SUCCESS);
  if (is_foreign) FailForeign();
  node.Drain();
}

void Run(HostRole role) {
  Join(role.workers.cluster, role.workers.node);
  SupervisorOptions& options = role.supervisor;
  // Or it would claim workers that can never join.
  std::atomic<bool> is_foreign = false;
  options.own_store = {OpenStore(role.workers.cluster), [&] { is_foreign = true; }};
  options.replicas = role.workers.node.replicas;
  options.secret = role.workers.node.secret;
  options.sizes_by_default = role.workers.node.memory_bytes == 0 || role.workers.node.cache_bytes == 0;
  if (options.workers_dir.empty()) options.workers_dir = role.process.dir;
  NodeProcess process(role.process);
  const Monitor monitor = process.Watch([] { return ""; }, options.workers_dir);
  Supervisor supervisor(std::move(options));
  process.Publish(role.workers.node.listen.host);
  do {
    supervisor.Step();
  } while (!is_foreign && !process.IsStoppedWithin(kSupervisorStep));
  supervisor.StopWorkers();
  if (is_foreign) FailForeign();
}

}  // namespace varve::cluster
