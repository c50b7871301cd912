#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

#include "base/files.h"
#include "base/time.h"

namespace varve::cluster {

// How often a node looks whether its lock file is still there.
inline constexpr Duration kLockCheckPeriod = 500ms;

// Held by a node's process for as long as it lives. The kernel tells who holds it, so no stale pid is ever believed.
// The holder must not open the file a second time: closing any descriptor of it gives up the lock.
class NodeLock {
 public:
  // Throws if another process holds it, or if the node is barred.
  explicit NodeLock(const std::filesystem::path& path);

  // Says that the node now serves.
  void Publish(const std::string& address);
  // If the file has been removed, nobody could find the node. Throws as the constructor does, and if it was moved.
  void TakeAgainIfLost();

 private:
  void Take();

  const std::filesystem::path path_;
  std::optional<File> file_;
  std::optional<Instant> moved_since_;
  std::string record_;
};

struct LockHolder {
  pid_t pid = 0;
  bool dying = false;
  std::optional<std::string> address;  // Once it serves.
  bool has_other_protocol = false;     // Likewise.
};

std::optional<LockHolder> FindHolder(const std::filesystem::path& lock);

// While this file exists, nobody gets the lock. Stopping a node makes it first, which also stops a process that was
// just being started.
std::filesystem::path BarOf(const std::filesystem::path& lock);

}  // namespace varve::cluster
