#include "cli/up.h"

#include <algorithm>
#include <atomic>
#include <ranges>
#include <utility>

#include "base/error.h"
#include "catalog/ids.h"
#include "cli/client/pg_client.h"
#include "cluster/local_cluster.h"
#include "cluster/process.h"
#include "cluster/secrets.h"
#include "cluster/staffing.h"
#include "meta/service.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;
using cluster::LocalCluster;

constexpr Duration kPollPeriod = 25ms;
constexpr Duration kWatchPeriod = 200ms;
// Since the last sign of progress.
constexpr Duration kStallLimit = 120s;

std::vector<std::string> FirstColumn(const std::string& dsn, const std::string& sql) {
  PgClient client(dsn);
  client.Send(sql);
  std::vector<std::string> values;
  while (const PgResult rows = client.Next()) {
    for (int row = 0; row < PQntuples(rows.get()); ++row) values.emplace_back(PQgetvalue(rows.get(), row, 0));
  }
  return values;
}

bool HasClaimed(const placement::Roster& roster, const cluster::Workers& wanted) {
  const size_t count = std::min<size_t>(wanted.size(), cluster::kMaxLocalWorkers);
  return std::ranges::any_of(roster.members, [&](const placement::pb::Member& member) {
    return member.role() == placement::pb::Member::HOST && std::cmp_equal(member.claimed_workers_size(), count);
  });
}

bool AsksForAnotherSize(const cluster::Site& site, const cluster::UpRequest& request) {
  const cluster::Workers last = site.LoadWorkers();
  const auto size = std::ranges::count(std::views::values(last), catalog::kDefaultWarehouse);
  return request.workers && !last.empty() && std::cmp_not_equal(*request.workers, size);
}

// Looks at a starting cluster as its users will, and gives it the size that was asked for.
class Readiness {
 public:
  Readiness(const LocalCluster& cluster, std::optional<uint32_t> workers, bool has_barred_workers)
      : cluster_(cluster),
        workers_(workers),
        has_barred_workers_(has_barred_workers),
        dsns_(cluster.Dsns()),
        directory_(loop_, cluster.config().Replicas(),
                   cluster::ReadClusterSecret(cluster::SecretFiles(cluster.site()).cluster_secret),
                   [this](auto roster) { roster_ = std::move(roster); }) {}
  ~Readiness() { loop_.Stop(); }

  // What queries still wait for, if anything.
  std::optional<std::string> Obstacle() try {
    const auto roster = roster_.load();
    if (!roster) {
      const std::string said = cluster_.site().LastWords("meta-0");
      return said.contains(meta::kAwaitingOldReplicas) ? said : "no metadata replica has read its log from the store";
    }
    const auto main = std::ranges::find(roster->warehouses, catalog::kDefaultWarehouse, &catalog::pb::Warehouse::name);
    if (workers_ && main != roster->warehouses.end() && main->size() != *workers_) {
      if (!resized_) FirstColumn(dsns_[0], fmt::format("ALTER WAREHOUSE {} SET SIZE = {}", main->name(), *workers_));
      resized_ = true;
      return "the new size has not taken effect";
    }
    const cluster::Workers wanted = cluster::WantedWorkers(roster->warehouses);
    if (has_barred_workers_) {
      if (!HasClaimed(*roster, wanted)) return "the supervisor has not heard of the new size";
      cluster_.UnbarWorkers();
      has_barred_workers_ = false;
    }
    for (const std::string& dsn : dsns_) {
      if (auto obstacle = MissingWorkers(dsn, wanted)) return obstacle;
    }
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }

 private:
  std::optional<std::string> MissingWorkers(const std::string& dsn, cluster::Workers wanted) const {
    const size_t without_room = wanted.size() - std::min<size_t>(wanted.size(), cluster::kMaxLocalWorkers);
    for (const std::string& name : FirstColumn(dsn, "SELECT name FROM sys.workers WHERE state = 'ready'")) {
      wanted.erase(name);
    }
    if (wanted.size() <= without_room) return std::nullopt;
    const std::string& example = wanted.begin()->first;
    return fmt::format("{} workers are not ready ({}: {})", wanted.size(), example, cluster_.site().LastWords(example));
  }

  const LocalCluster& cluster_;
  const std::optional<uint32_t> workers_;
  bool has_barred_workers_;
  const std::vector<std::string> dsns_;
  bool resized_ = false;
  std::atomic<std::shared_ptr<const placement::Roster>> roster_;
  net::EventLoop loop_;
  placement::DirectoryClient directory_;
};

void AwaitReady(const LocalCluster& cluster, std::optional<uint32_t> workers, bool has_barred_workers,
                cluster::StopSignal& stop) {
  Readiness readiness(cluster, workers, has_barred_workers);
  std::string last_obstacle;
  Instant last_progress = Now();
  while (const std::optional<std::string> obstacle = readiness.Obstacle()) {
    if (stop.WaitFor(kPollPeriod)) throw Error(sqlstate::kCanceled, "interrupted");
    cluster.CheckAlive();
    if (std::exchange(last_obstacle, *obstacle) != *obstacle) {
      last_progress = Now();
      if (obstacle->contains(meta::kAwaitingOldReplicas)) fmt::print(stderr, "{}\n", *obstacle);
    }
    if (Now() - last_progress > kStallLimit) {
      throw Error(sqlstate::kUnavailable, "the cluster did not become ready: {}", *obstacle);
    }
  }
}

// Table data is in there, so other users stay out.
void CreatePrivately(const fs::path& dir) {
  if (fs::create_directories(dir)) fs::permissions(dir, fs::perms::owner_all);
}

LocalCluster BringUp(const cluster::Site& site, const cluster::UpRequest& request, cluster::StopSignal& stop) {
  CreatePrivately(site.root());
  const cluster::ControlLock turn(site);
  cluster::RequireNodesOfThisProtocol(site);
  // Nodes that have lost their configuration may hold the port that is asked for.
  const bool has_strays = !cluster::LocalConfig::Load(site) && cluster::HasRunningNodes(site);
  if (has_strays || site.HasMovedNode()) cluster::StopNodes(site);
  const cluster::LocalSetup setup(site, request);
  if (setup.changes_nodes()) LocalCluster(site).StopAll();
  setup.Save();

  const LocalCluster cluster(site);
  const bool was_running = std::ranges::any_of(cluster.Nodes(), [](const auto& node) { return node.pid.has_value(); });
  // A worker takes its share of the host as it starts, so none may start before the supervisor knows their new number.
  const bool bars_workers = !was_running && AsksForAnotherSize(site, request);
  try {
    bars_workers ? cluster.BarWorkers() : cluster.UnbarWorkers();
    cluster.StartAll(request.take_over, request.old_replicas_stopped);
    AwaitReady(cluster, request.workers, bars_workers, stop);
  } catch (...) {
    if (!was_running) cluster.StopAll();
    throw;
  }
  return cluster;
}

}  // namespace

void RunUp(const cluster::Site& site, const cluster::UpRequest& request, bool detach) {
  cluster::StopSignal stop;
  const LocalCluster cluster = BringUp(site, request, stop);
  fmt::print(stderr, "Varve is ready. To stop it{}: varve down --dir {}\n", detach ? "" : ", press Ctrl-C or run",
             site.root().string());
  for (const std::string& dsn : cluster.Dsns()) fmt::print("{}\n", dsn);
  std::fflush(stdout);
  if (detach) return;

  while (!stop.WaitFor(kWatchPeriod)) {
    while (cluster::ReapChild()) {
    }
    if (!cluster.IsDown()) continue;
    // Another `up` may only be restarting it.
    const cluster::ControlLock turn(site);
    if (cluster.IsDown()) return;
  }
  const cluster::ControlLock turn(site);
  LocalCluster(site).StopAll();
}

}  // namespace varve::cli
