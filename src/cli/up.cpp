#include "cli/up.h"

#include <libpq-fe.h>

#include <algorithm>
#include <atomic>
#include <ranges>

#include "base/error.h"
#include "catalog/ids.h"
#include "cluster/local_cluster.h"
#include "cluster/process.h"
#include "cluster/secrets.h"
#include "cluster/staffing.h"

namespace varve::cli {
namespace {

namespace fs = std::filesystem;
using cluster::LocalCluster;

constexpr Duration kPollPeriod = 25ms;
constexpr Duration kWatchPeriod = 200ms;
// Since the last sign of progress.
constexpr Duration kStallLimit = 120s;
constexpr std::string_view kConnectLimit = "?connect_timeout=10";

// The first column of a statement's result, over a connection that is kept until something fails.
class Query {
 public:
  Query(const std::string& dsn) : dsn_(fmt::format("{}{}", dsn, kConnectLimit)) {}

  std::vector<std::string> Run(const std::string& sql) {
    if (PQstatus(connection_.get()) != CONNECTION_OK) connection_.reset(PQconnectdb(dsn_.c_str()));
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(
        PQstatus(connection_.get()) == CONNECTION_OK ? PQexec(connection_.get(), sql.c_str()) : nullptr, PQclear);
    const ExecStatusType status = PQresultStatus(result.get());
    if (status != PGRES_TUPLES_OK && status != PGRES_COMMAND_OK) {
      const std::string_view message = PQerrorMessage(connection_.get());
      throw Error(sqlstate::kUnavailable, "{}", message.substr(0, message.find('\n')));
    }
    std::vector<std::string> values(PQntuples(result.get()));
    for (const auto& [row, value] : std::views::enumerate(values)) value = PQgetvalue(result.get(), row, 0);
    return values;
  }

 private:
  std::string dsn_;
  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_{nullptr, PQfinish};
};

// Looks at a starting cluster as its users will.
class Readiness {
 public:
  Readiness(const LocalCluster& cluster, std::optional<uint32_t> workers)
      : cluster_(cluster),
        workers_(workers),
        coordinators_(std::from_range, cluster.Dsns()),
        directory_(loop_, cluster.config().Replicas(),
                   cluster::ReadClusterSecret(cluster::SecretFiles(cluster.site()).cluster_secret),
                   [this](auto roster) { roster_ = std::move(roster); }) {}
  ~Readiness() { loop_.Stop(); }

  // What queries still wait for, if anything.
  std::optional<std::string> Obstacle() try {
    const auto roster = roster_.load();
    if (!roster) return "no metadata replica has read its log from the store";
    const auto main = std::ranges::find(roster->warehouses, catalog::kDefaultWarehouse, &catalog::pb::Warehouse::name);
    if (workers_ && main != roster->warehouses.end() && main->size() != *workers_) {
      if (!resized_) coordinators_[0].Run(fmt::format("ALTER WAREHOUSE {} SET SIZE = {}", main->name(), *workers_));
      resized_ = true;
      return "the new size has not taken effect";
    }
    for (Query& coordinator : coordinators_) {
      if (auto obstacle = MissingWorkers(coordinator, cluster::WantedWorkers(roster->warehouses))) return obstacle;
    }
    return std::nullopt;
  } catch (const Error& error) {
    return error.what();
  }

 private:
  std::optional<std::string> MissingWorkers(Query& coordinator, cluster::Workers wanted) const {
    const size_t without_room = wanted.size() - std::min<size_t>(wanted.size(), cluster::kMaxLocalWorkers);
    for (const std::string& name : coordinator.Run("SELECT name FROM sys.workers WHERE state = 'ready'")) {
      wanted.erase(name);
    }
    if (wanted.size() <= without_room) return std::nullopt;
    const std::string& example = wanted.begin()->first;
    return fmt::format("{} workers are not ready ({}: {})", wanted.size(), example, cluster_.site().LastWords(example));
  }

  const LocalCluster& cluster_;
  const std::optional<uint32_t> workers_;
  bool resized_ = false;
  std::vector<Query> coordinators_;
  std::atomic<std::shared_ptr<const placement::Roster>> roster_;
  net::EventLoop loop_;
  placement::DirectoryClient directory_;
};

void AwaitReady(const LocalCluster& cluster, std::optional<uint32_t> workers, cluster::StopSignal& stop) {
  Readiness readiness(cluster, workers);
  std::string last_obstacle;
  Instant last_progress = Now();
  while (const std::optional<std::string> obstacle = readiness.Obstacle()) {
    if (stop.WaitFor(kPollPeriod)) throw Error(sqlstate::kCanceled, "interrupted");
    cluster.CheckAlive();
    if (std::exchange(last_obstacle, *obstacle) != *obstacle) last_progress = Now();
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
  const cluster::LocalSetup setup(site, request);
  if (setup.changes_nodes()) LocalCluster(site).StopAll();
  setup.Save();

  const LocalCluster cluster(site);
  const bool was_running = std::ranges::any_of(cluster.Nodes(), [](const auto& node) { return node.pid.has_value(); });
  try {
    cluster.StartAll(request.take_over);
    AwaitReady(cluster, request.workers, stop);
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
