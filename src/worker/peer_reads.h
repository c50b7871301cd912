#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"
#include "cache/chunk_reader.h"
#include "net/caller.h"
#include "net/server.h"
#include "schedule/stealing.h"
#include "worker/handover/neighbours.h"

namespace varve::worker {

// Where a cache miss looks before the store. Each read is empty if the peer lacks the chunk, fails or is silent; after
// the last two, that peer is left alone for a while. Thread-safe.
class PeerReads {
 public:
  // As cache::DiskCache::Unpack.
  using Unpack = std::function<std::optional<cache::Chunk>(std::string_view name, const cache::EntryBlocks&)>;

  PeerReads(net::Caller& caller, const Neighbours& neighbours, Unpack unpack)
      : caller_(caller), neighbours_(neighbours), unpack_(std::move(unpack)) {}

  // Of another worker's file. The owner fetches it if need be, so a warehouse reads each chunk from the store once.
  std::optional<cache::Found> ReadThrough(const std::string& owner, const cache::ChunkId& chunk);
  // For a key that this worker serves, which is 0 if it is the file's ID. It looks into the caches of the key's owners
  // before or after a resize, and into that of the file's owner. None of them fetches it, or it would be cached twice.
  std::optional<cache::Found> ReadOwn(placement::Key key, const cache::ChunkId& chunk);
  // Of a joined table's file, for which the coordinator names no owner.
  std::optional<cache::Found> ReadJoined(const cache::ChunkId& chunk);
  // Whether this worker is the file's owner or runner-up. If every thief kept what it stole on its disk, a busy
  // warehouse would end up with the same chunks in all of its caches.
  bool KeepsCopyOf(catalog::FileId file) const;

  void Shun(const std::string& peer);
  uint64_t BytesPerSecond();

 private:
  struct Peer {
    Instant last_answer;
    Instant shunned_until;
  };

  struct Asked {
    uint64_t bytes = 0;
    Instant crowded_until;  // Until then, no read waits for room.
  };

  // False if the store is likely to be quicker. Otherwise the caller owes a FreeRoom.
  bool AwaitRoom(const std::string& holder, uint64_t bytes);
  void FreeRoom(const std::string& holder, uint64_t bytes);
  // Empty if the peer is shunned, fails or falls silent. The reply is expected to stand for `bytes` of a file.
  std::optional<std::string> Ask(const std::string& peer, const char* service, std::string request, uint64_t bytes);
  bool AwaitWhileItAnswers(const std::string& peer, const std::future<std::string>& reply);

  net::Caller& caller_;
  const Neighbours& neighbours_;
  const Unpack unpack_;
  std::mutex mutex_;
  std::map<std::string, Peer> peers_;   // Those that were asked lately.
  std::map<std::string, Asked> asked_;  // By the ReadOwn calls that are under way.
  std::condition_variable room_freed_;
  schedule::FetchRate rate_;
};

// The owner's side of ReadThrough.
void ServeChunks(net::Server& server, cache::ChunkReader& reader, PeerReads& peers);

}  // namespace varve::worker
