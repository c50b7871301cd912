#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "cache/entry_folder.h"

namespace varve::cache {

// Reads past the page cache that the system makes ahead of their readers, so that no thread waits for one unless it
// needs it. Thread-safe.
class DirectReads {
 public:
  // A read's bytes are kept while one is held. It may outlive this object.
  using Ticket = std::shared_ptr<const void>;

  explicit DirectReads(uint64_t most_bytes);

  // Joins a read of `key` that covers `span`, if there is one. Null if too much is waiting, or the system cannot make
  // such reads. `site` is written. Throws if its file cannot be opened.
  Ticket Start(uint64_t key, StoredSpan span, const Site& site);
  // Waits for a read of `key` that covers `span`. Empty if there is none, or it failed.
  std::optional<StoredBytes> Await(uint64_t key, StoredSpan span);
  // Frees the finished reads that nobody waits for.
  void Tidy();

 private:
  struct Read;
  class Queue;

  const std::shared_ptr<Queue> queue_;
};

}  // namespace varve::cache
