#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/time.h"
#include "cache/chunk_reader.h"
#include "net/caller.h"
#include "net/server.h"

namespace varve::worker {

// Lets a thief read through a file's owner, so that stealing adds no store reads: the owner fetches each chunk once.
// Thread-safe.
class PeerReads {
 public:
  explicit PeerReads(std::string secret) : caller_(std::move(secret)) {}

  // Empty if the owner fails or is slow; it is then left alone for a while.
  std::optional<std::string> Ask(const std::string& owner, const cache::ChunkId& chunk);

 private:
  net::Caller caller_;
  std::mutex mutex_;
  std::map<std::string, Instant> shunned_until_;
};

// The owner's side.
void ServeChunks(net::Server& server, cache::ChunkReader& reader);

}  // namespace varve::worker
