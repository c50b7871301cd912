#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>

#include "base/thread_pool.h"
#include "cache/chunk.h"

namespace varve::cache {

// Reads that run ahead of their readers, on threads that mostly wait for the disk. Thread-safe.
class DirectReads {
 public:
  // A read's bytes are kept while one is held. It may outlive this object.
  using Ticket = std::shared_ptr<const void>;

  explicit DirectReads(uint64_t most_bytes) : most_bytes_(most_bytes) {}

  // Joins the read of `key` if there is one. Null if too many bytes are waiting. `read` may throw.
  Ticket Start(uint64_t key, uint64_t bytes, std::function<Chunk()> read);
  // Waits for the read of `key`, or makes it if no thread has yet. Empty if there is none, or it failed.
  std::optional<Chunk> Await(uint64_t key);

 private:
  struct Read;
  struct Waiting {
    std::mutex mutex;
    absl::flat_hash_map<uint64_t, std::weak_ptr<Read>> reads;
    std::atomic<uint64_t> bytes = 0;
  };

  // Enough requests at once to keep a fast disk busy.
  static constexpr size_t kThreads = 16;

  const uint64_t most_bytes_;
  const std::shared_ptr<Waiting> waiting_ = std::make_shared<Waiting>();
  ThreadPool threads_{kThreads};
};

}  // namespace varve::cache
