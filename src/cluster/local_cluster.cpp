#include "cluster/local_cluster.h"

#include <sys/file.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/error.h"
#include "base/units.h"
#include "catalog/access/users.h"
#include "cluster/ports.h"
#include "cluster/process.h"
#include "cluster/secrets.h"
#include "cluster/supervisor.h"
#include "coordinator/node.h"

namespace varve::cluster {
namespace {

constexpr Duration kPollPeriod = 10ms;
constexpr Duration kStartLimit = 120s;
constexpr Duration kPortReleaseLimit = 2s;
constexpr Duration kRelockLimit = 20 * kLockCheckPeriod;
constexpr Duration kCountersTimeout = 2s;
// Every node survives being killed, so an orderly end is worth only a short wait.
constexpr Duration kStopGrace = 5s;
constexpr const char* kSupervisor = "host";

File OpenControlFile(const Site& site) {
  std::filesystem::create_directories(site.RunDir());
  return {site.RunDir() / "control", O_RDWR | O_CREAT};
}

LocalConfig RequireConfig(const Site& site) {
  if (std::optional<LocalConfig> config = LocalConfig::Load(site)) return *config;
  throw Error(sqlstate::kUndefinedObject, "{0} holds no cluster; make one with: varve up --dir {0}",
              site.root().string());
}

// A password is kept as it is in its file, where a user may have put any characters.
std::string PercentEncode(std::string_view text) {
  std::string encoded;
  for (const unsigned char c : text) encoded += std::isalnum(c) ? std::string(1, c) : fmt::format("%{:02X}", c);
  return encoded;
}

Duration CoordinatorsDrainLimit(LocalConfig config) {
  const std::string& given = config.flags["coordinator"]["--drain-limit"];
  return given.empty() ? coordinator::NodeOptions().drain_limit : ParseDuration(given);
}

bool WaitUntil(Duration limit, const std::function<bool()>& condition) {
  for (const Instant deadline = Now() + limit; !condition(); std::this_thread::sleep_for(kPollPeriod)) {
    if (Now() > deadline) return false;
  }
  return true;
}

}  // namespace

ControlLock::ControlLock(const Site& site) : file_(OpenControlFile(site)) {
  if (TEMP_FAILURE_RETRY(flock(file_.descriptor(), LOCK_EX)) != 0) {
    throw Error(sqlstate::kIoError, "cannot lock files in {}", site.RunDir().string());
  }
  WaitUntil(kRelockLimit, [&] { return !site.HasNodeWithoutLock(); });
}

bool HasRunningNodes(const Site& site) {
  return site.HasNodeWithoutLock() || std::ranges::any_of(site.NamesOfLocks(), std::bind_front(&Site::IsHeld, &site));
}

void RequireNodesOfThisProtocol(const Site& site) {
  for (const std::string& name : site.NamesOfLocks()) {
    const auto holder = site.FindRunning(name);
    if (!holder || !holder->has_other_protocol) continue;
    throw Error(sqlstate::kNotSupported,
                "{} runs a release with another node protocol; to upgrade, take a backup with that release, and then "
                "run: varve down --dir {}",
                name, site.root().string());
  }
}

void StopNodes(const Site& site, std::set<std::string> names) {
  // The supervisor goes first and leaves its workers behind, so that no new ones appear.
  site.Bar(kSupervisor);
  site.Signal(kSupervisor, SIGKILL);
  site.Terminate({kSupervisor}, 0s);
  names.insert_range(site.NamesOfLocks() | std::views::filter(std::bind_front(&Site::IsHeld, &site)));
  names.insert_range(std::views::keys(site.LoadWorkers()));
  for (const std::string& name : names) {
    site.Bar(name);
    site.Signal(name, SIGCONT);
  }
  // Each role needs those after it to end in good order. A node's name starts with its role.
  for (const char* role : {"coordinator", "worker", "meta", "store"}) {
    auto of_role = names | std::views::filter([role](const std::string& name) { return name.starts_with(role); });
    // Once its clients are cut off, a coordinator still has their statements to save and its lease to close.
    site.Terminate({std::from_range, of_role}, kStopGrace, std::string_view(role) == "coordinator" ? kStopGrace : 0s);
  }
}

LocalCluster::LocalCluster(Site site)
    : site_(std::move(site)), config_(RequireConfig(site_)), plan_(config_.Plan(site_)) {}

std::vector<std::string> LocalCluster::Dsns() const {
  const std::string password = PercentEncode(ReadPassword(SecretFiles(site_).admin_password));
  std::vector<std::string> dsns;
  for (const net::Address& address : config_.SqlAddresses()) {
    dsns.push_back(fmt::format("postgresql://{}:{}@{}/varve", catalog::kAdminUser, password, address.ToString()));
  }
  return dsns;
}

std::string LocalCluster::WorkingDsn() const {
  const std::vector<std::string> coordinators = NamesOf("coordinator");
  for (size_t i = 0; i < coordinators.size(); ++i) {
    const auto holder = site_.FindRunning(coordinators[i]);
    if (holder && holder->address && !IsPaused(holder->pid)) return Dsns()[i];
  }
  throw Error(sqlstate::kConnectionFailure, "no coordinator runs; try: varve up --dir {}", site_.root().string());
}

bool LocalCluster::RunsReplica() const {
  return std::ranges::any_of(NamesOf("meta"), [&](const std::string& name) { return site_.IsHeld(name); });
}

ClusterOptions LocalCluster::Options() const {
  if (!RunsReplica() || (config_.uses_standin() && !site_.IsHeld("store")))
    throw Error(sqlstate::kConnectionFailure, "the cluster is down; try: varve up --dir {}", site_.root().string());
  const SecretFiles secrets(site_);
  return {config_.Replicas(), secrets.cluster_secret, config_.StoreOptions(), secrets.store_keys};
}

std::vector<NodeStatus> LocalCluster::Nodes() const {
  std::vector<NodeStatus> nodes;
  const auto add = [&](const std::string& name, const std::string& role, const std::optional<net::Address>& address) {
    NodeStatus& node = nodes.emplace_back(name, role, std::nullopt, site_.DirOf(name));
    if (const auto holder = site_.FindRunning(name)) {
      node.pid = holder->pid;
      node.address = holder->address;
    }
    if (address) node.address = address->ToString();
  };
  for (const NodePlan& node : plan_) add(node.name, node.role, node.address);
  std::vector<std::string> workers = NamesOf("worker");
  std::ranges::sort(workers, [](const auto& a, const auto& b) { return strverscmp(a.c_str(), b.c_str()) < 0; });
  for (const std::string& name : workers) add(name, "worker", std::nullopt);
  return nodes;
}

std::optional<store::standin::Counters> LocalCluster::StoreCounters() const {
  // Its port may be a stranger's while it is down.
  if (!site_.FindRunning("store")) return std::nullopt;
  const store::Credentials keys = ReadStoreKeys(SecretFiles(site_).store_keys);
  try {
    return store::standin::FetchCounters(config_.StandinAddress(), keys, kCountersTimeout);
  } catch (const Error&) {
    return std::nullopt;
  }
}

bool LocalCluster::IsDown() const { return site_.IsBarred(kSupervisor); }

void LocalCluster::CheckAlive() const {
  for (const NodePlan& node : plan_) {
    if (!site_.IsHeld(node.name)) {
      throw Error(sqlstate::kUnavailable, "{} has ended: {}", node.name, site_.LastWords(node.name));
    }
  }
}

void LocalCluster::BarWorkers() const {
  for (const std::string& name : NamesOf("worker")) site_.Bar(name);
}

void LocalCluster::UnbarWorkers() const {
  for (const std::string& name : NamesOf("worker")) site_.Unbar(name);
}

void LocalCluster::StartAll(bool take_over, bool old_replicas_stopped) const {
  std::vector<NodePlan> nodes = plan_;
  for (NodePlan& node : nodes) {
    if (!take_over || node.role != "meta") continue;
    node.arguments.emplace_back("--take-over");
    // The replicas of the folder's own store ran in this folder, where no two processes have one name.
    if (old_replicas_stopped || config_.uses_standin()) node.arguments.emplace_back("--old-replicas-stopped");
  }
  Start(nodes);
}

void LocalCluster::StopAll() const {
  StopNodes(site_, {std::from_range, plan_ | std::views::transform(&NodePlan::name)});
}

void LocalCluster::StartNode(const std::string& name) const {
  const bool is_worker = RoleOf(name) == "worker";
  RequireNodesOfThisProtocol(site_);
  if (!RunsReplica()) {
    for (const NodePlan& node : plan_) {
      if (node.role == "meta") AwaitVacancy(node);
    }
  }
  site_.Unbar(name);
  // Whichever node comes back first after a crash of them all brings the supervisor with it.
  std::vector<NodePlan> nodes = plan_;
  std::erase_if(nodes, [&](const NodePlan& node) { return node.name != name && node.name != kSupervisor; });
  Start(nodes);
  if (is_worker) AwaitServing(name, std::nullopt);
}

void LocalCluster::StopNode(const std::string& name) const {
  const std::string role = RoleOf(name);
  if (role == kSupervisor) throw Error(sqlstate::kNotSupported, "the supervisor ends only with varve down");
  site_.Bar(name);
  site_.Terminate({name}, role == "worker"        ? kDrainLimit
                          : role == "coordinator" ? CoordinatorsDrainLimit(config_) + kStopGrace
                                                  : kStopGrace);
}

void LocalCluster::Start(const std::vector<NodePlan>& nodes) const {
  std::vector<std::optional<pid_t>> children;
  for (const NodePlan& node : nodes) {
    site_.Unbar(node.name);
    children.emplace_back();
    if (site_.FindRunning(node.name)) continue;
    AwaitVacancy(node);
    children.back() = site_.Spawn(node.name, node.role, node.arguments);
  }
  for (size_t i = 0; i < nodes.size(); ++i) AwaitServing(nodes[i].name, children[i]);
}

// A killed process gives up its lock, and then its port, a moment after the signal.
void LocalCluster::AwaitVacancy(const NodePlan& node) const {
  WaitUntil(kStartLimit, [&] { return !site_.IsHeld(node.name); });
  if (node.address && !WaitUntil(kPortReleaseLimit, [&] { return CanListen(node.address->port); })) {
    throw Error(sqlstate::kConnectionFailure, "{} cannot start: another program has {}", node.name,
                node.address->ToString());
  }
}

void LocalCluster::AwaitServing(const std::string& name, std::optional<pid_t> child) const {
  bool serving = false;
  WaitUntil(kStartLimit, [&] {
    const auto holder = site_.FindRunning(name);
    serving = holder && (holder->address || IsPaused(holder->pid));
    RoleOf(name);  // Throws once the supervisor has learned that a resize removed this worker.
    return serving || (child && waitpid(*child, nullptr, WNOHANG) != 0);
  });
  if (!serving) throw Error(sqlstate::kUnavailable, "{} did not start: {}", name, site_.LastWords(name));
}

std::string LocalCluster::RoleOf(const std::string& name) const {
  if (const auto node = std::ranges::find(plan_, name, &NodePlan::name); node != plan_.end()) return node->role;
  if (site_.LoadWorkers().contains(name)) return "worker";
  throw Error(sqlstate::kUndefinedObject, "this cluster has no node \"{}\"; varve status lists them", name);
}

std::vector<std::string> LocalCluster::NamesOf(const std::string& role) const {
  if (role == "worker") return {std::from_range, std::views::keys(site_.LoadWorkers())};
  std::vector<std::string> names;
  for (const NodePlan& node : plan_) {
    if (node.role == role) names.push_back(node.name);
  }
  return names;
}

}  // namespace varve::cluster
