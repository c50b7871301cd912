#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/files.h"
#include "cluster/local_config.h"
#include "cluster/roles.h"
#include "cluster/site.h"
#include "store/standin/server.h"

namespace varve::cluster {

struct NodeStatus {
  std::string name;
  std::string role;
  std::optional<pid_t> pid;
  std::filesystem::path dir;
  std::optional<std::string> address;
};

// Makes commands that start and stop one cluster's nodes take turns. Waits for its turn, and for running nodes to put
// back locks that have just been lost.
class ControlLock {
 public:
  explicit ControlLock(const Site& site);

 private:
  File file_;
};

// These two go by the nodes' locks, so they work although cluster.json is lost. Hold the ControlLock for the second,
// which also stops the nodes in `names` that are just starting.
bool HasRunningNodes(const Site& site);
// Throws if a node runs that could not talk to those that this program starts.
void RequireNodesOfThisProtocol(const Site& site);
void StopNodes(const Site& site, std::set<std::string> names = {});

// The processes of a cluster that `varve up` made.
class LocalCluster {
 public:
  // Throws if the site holds no cluster.
  explicit LocalCluster(Site site);

  const Site& site() const { return site_; }
  const LocalConfig& config() const { return config_; }
  // One for each coordinator, with the password.
  std::vector<std::string> Dsns() const;
  // The first whose coordinator runs and is not paused.
  std::string WorkingDsn() const;
  // These reach the running cluster. It throws if that is down.
  ClusterOptions Options() const;
  // The supervisor, whose role is "host", is among them.
  std::vector<NodeStatus> Nodes() const;
  // Nothing if the stand-in is not used or does not answer.
  std::optional<store::standin::Counters> StoreCounters() const;
  // Whether StopAll came last.
  bool IsDown() const;
  // Throws, with its last words, if a node that is not restarted by itself has ended.
  void CheckAlive() const;

  // For these, hold the ControlLock. Starting returns once the process serves, whether or not the others do.
  void StartAll(bool take_over, bool old_replicas_stopped) const;
  // The supervisor starts none of the workers that it knows while they are barred, as they are after StopAll.
  void BarWorkers() const;
  void UnbarWorkers() const;
  void StopAll() const;
  void StartNode(const std::string& name) const;
  void StopNode(const std::string& name) const;

 private:
  // A copy of the folder has the same ports and secrets, so only the folder's locks tell whose replicas answer.
  bool RunsReplica() const;
  void Start(const std::vector<NodePlan>& nodes) const;
  void AwaitVacancy(const NodePlan& node) const;
  // `child` is the process just started for the node, if this command started one.
  void AwaitServing(const std::string& name, std::optional<pid_t> child) const;
  std::string RoleOf(const std::string& name) const;
  std::vector<std::string> NamesOf(const std::string& role) const;

  Site site_;
  LocalConfig config_;
  std::vector<NodePlan> plan_;
};

}  // namespace varve::cluster
