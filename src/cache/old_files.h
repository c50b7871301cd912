#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bounded_map.h"
#include "base/time.h"
#include "cache/chunk_id.h"
#include "catalog/files/late_checksums.h"

namespace varve::cache {

// Fetches chunks of files that have only late checksums. They are checked here, before they enter the cache, so that a
// warm read never needs the store. Thread-safe.
class OldFiles {
 public:
  // Throws XX001 if the store's bytes are not those that were recorded.
  std::string Fetch(store::ObjectStore& store, const ChunkId& id);

 private:
  struct Known {
    std::optional<catalog::LateChecksums> checksums;
    Instant since = Now();
  };

  std::shared_ptr<const Known> LookUp(store::ObjectStore& store, const ChunkId& id);

  BoundedMap<catalog::FileId, Known> known_{4 << 20};
};

}  // namespace varve::cache
