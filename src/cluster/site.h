#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/node_lock.h"

namespace varve::cluster {

// Each worker's warehouse, by the worker's name.
using Workers = std::map<std::string, std::string>;

// The nodes under one folder of this host. Each has ROOT/NAME to itself. What tells whether it runs is kept in
// ROOT/run, so that a node's folder can be emptied at any time.
class Site {
 public:
  explicit Site(const std::filesystem::path& root) : root_(std::filesystem::weakly_canonical(absolute(root))) {}

  const std::filesystem::path& root() const { return root_; }
  std::filesystem::path DirOf(const std::string& name) const { return root_ / name; }
  std::filesystem::path RunDir() const { return root_ / "run"; }

  // Nothing for a process that was killed, even if it has not quite ended.
  std::optional<LockHolder> FindRunning(const std::string& name) const;
  // Whether a process, dying or not, still holds the node's lock.
  bool HasLockFile(const std::string& name) const { return std::filesystem::exists(LockOf(name)); }
  bool IsHeld(const std::string& name) const { return FindHolder(LockOf(name)).has_value(); }

  // Of the nodes that run here, or have run.
  std::vector<std::string> NamesOfLocks() const;
  // Whether a node that was started here runs without its lock, which it is about to take or to put back.
  bool HasNodeWithoutLock() const;
  // Whether a node holds its lock here only because its folder was moved here. It is about to end.
  bool HasMovedNode() const;

  // Runs `varve ROLE` for the node.
  pid_t Spawn(const std::string& name, const std::string& role, const std::vector<std::string>& flags) const;
  // The end of what the node's processes printed: why one could not start.
  std::string LastWords(const std::string& name) const;
  void Signal(const std::string& name, int signal) const;
  // Asks the nodes to end, even paused ones, kills those left after `grace`, and waits until all are gone.
  // With `grace_when_hurried`, they get SIGUSR1 after `grace`, and are killed only that much later.
  void Terminate(const std::vector<std::string>& names, Duration grace, Duration grace_when_hurried = 0s) const;

  // A barred node does not start.
  void Bar(const std::string& name) const;
  void Unbar(const std::string& name) const;
  bool IsBarred(const std::string& name) const;

  // The supervisor's record of the workers that belong here.
  Workers LoadWorkers() const;
  void SaveWorkers(const Workers& workers) const;
  // Removes every trace of a node that has ended.
  void Erase(const std::string& name) const;

 private:
  std::filesystem::path LockOf(const std::string& name) const { return RunDir() / (name + ".lock"); }
  std::filesystem::path OutputOf(const std::string& name) const { return DirOf(name) / "stderr.log"; }

  std::filesystem::path root_;
};

}  // namespace varve::cluster
