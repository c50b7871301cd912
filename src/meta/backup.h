#pragma once

#include <cstdint>
#include <string_view>

#include "meta/client.h"

namespace varve::meta {

// A backup is kept in this folder of its location, so that a cluster started there by mistake cannot touch it.
inline constexpr std::string_view kBackupFolder = "backup";

struct Copied {
  catalog::Version version = 0;
  uint64_t files = 0;
  uint64_t bytes = 0;
};

// Both refuse a target that holds anything but an interrupted copy from the same source, which they continue. A
// restore also accepts its own finished copy, if that is whole and unused.

// Pins the newest version and makes `target` a backup of it, without its past.
Copied BackUp(Client& client, store::ObjectStore& database, store::ObjectStore& target);
// Makes `target` a new database with the backup's content.
Copied Restore(store::ObjectStore& backup, store::ObjectStore& target);

}  // namespace varve::meta
