#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "meta/effects.h"
#include "meta/pauses.h"

namespace varve::meta {

// Remembers when a check of the store last held. Its answer may have waited through a pause of this process, so it
// counts from when it was asked. If two in a row were too old as they ended, and no pause was the cause, another would
// be no fresher. Then the store's latency is allowed for. Thread-safe.
class RecentCheck {
 public:
  explicit RecentCheck(std::shared_ptr<Pauses> pauses) : pauses_(std::move(pauses)) {}

  void Run(const StoreCall& check, store::ObjectStore& store);
  // Runs it unless it has held within the last seconds.
  void Renew(const StoreCall& check, store::ObjectStore& store);

 private:
  bool IsRecent() const;

  const std::shared_ptr<Pauses> pauses_;
  mutable std::mutex mutex_;
  std::optional<Clocks> asked_;
  Instant last_answered_;
  Duration last_latency_{};
  Duration slowness_{};
  uint64_t pauses_at_slowness_ = 0;
};

}  // namespace varve::meta
