#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "store/object_store.h"

namespace varve::coordinator {

// It is an object that several processes change without losing a change of each other's, in a store that has only
// create-only writes. Each content is created under the next number, and the one before it is then emptied. Its key
// stays taken until its *block* of numbers is dropped, which leaves a permanent marker, as the log's truncation does.
// So a number counts only if its block has no marker afterwards, and no answer rests on a listing. Thread-safe.
class NumberedObject {
 public:
  static constexpr uint64_t kBlock = 1000;

  struct Content {
    uint64_t number = 0;
    std::string bytes;  // They are empty if there has been no content, or if the newest is lost.
  };

  NumberedObject(std::shared_ptr<store::ObjectStore> store, std::string prefix)
      : store_(std::move(store)), prefix_(std::move(prefix)) {}

  // It is at least as new as any content whose writing had returned before the call.
  Content Read() const;
  // It makes one attempt to follow the content with that number. False leaves the outcome open.
  bool WriteAfter(uint64_t number, const std::string& bytes) const;
  // Drops the blocks before that of a number which has been read.
  void DropBefore(uint64_t number) const;

 private:
  std::string KeyOf(uint64_t number) const;
  std::string MarkerOf(uint64_t block) const;
  bool IsDropped(uint64_t block) const { return store_->Get(MarkerOf(block)).has_value(); }
  uint64_t FirstKeptBlockFrom(uint64_t block) const;
  uint64_t HighestListed() const;

  const std::shared_ptr<store::ObjectStore> store_;
  const std::string prefix_;
  mutable std::atomic<uint64_t> last_seen_ = 0;
};

}  // namespace varve::coordinator
