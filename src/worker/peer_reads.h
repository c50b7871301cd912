#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"
#include "cache/chunk_reader.h"
#include "net/caller.h"
#include "net/server.h"
#include "worker/handover/neighbours.h"

namespace varve::worker {

// Where a cache miss looks before the store. Each read is empty if the peer lacks the chunk, fails or is slow; after
// the last two, that peer is left alone for a while. Thread-safe.
class PeerReads {
 public:
  PeerReads(net::Caller& caller, const Neighbours& neighbours) : caller_(caller), neighbours_(neighbours) {}

  // Of another worker's file. The owner fetches it if need be, so a warehouse reads each chunk from the store once.
  std::optional<cache::Found> ReadThrough(const std::string& owner, const cache::ChunkId& chunk);
  // Of this worker's file, from the caches of its owners before or after a resize.
  std::optional<cache::Found> ReadOwn(const cache::ChunkId& chunk);
  // Of a joined table's file, for which the coordinator names no owner.
  std::optional<cache::Found> ReadJoined(const cache::ChunkId& chunk);
  // Whether this worker is the file's owner or runner-up. If every thief kept what it stole on its disk, a busy
  // warehouse would end up with the same chunks in all of its caches.
  bool KeepsCopyOf(catalog::FileId file) const;

 private:
  bool Shunned(const std::string& peer);
  void Shun(const std::string& peer);

  net::Caller& caller_;
  const Neighbours& neighbours_;
  std::mutex mutex_;
  std::map<std::string, Instant> shunned_until_;
};

// The owner's side of ReadThrough.
void ServeChunks(net::Server& server, cache::ChunkReader& reader, PeerReads& peers);

}  // namespace varve::worker
