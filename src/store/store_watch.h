#pragma once

#include <atomic>
#include <memory>
#include <thread>

#include "base/time.h"
#include "store/object_store.h"

namespace varve::store {

// Asks the store every few seconds, to tell whether this host reaches it. Thread-safe.
class StoreWatch {
 public:
  explicit StoreWatch(std::shared_ptr<ObjectStore> store);

  bool IsSilent() const;

 private:
  std::atomic<Instant> last_answer_ = Now();
  std::jthread thread_;  // Last, since it uses the rest.
};

}  // namespace varve::store
