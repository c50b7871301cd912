#pragma once

#include <mutex>
#include <optional>

#include "meta/effects.h"

namespace varve::meta {

// Remembers when a check of the store last held. Its answer may have waited through a pause of this process, so it
// counts from when it was asked. Thread-safe.
class RecentCheck {
 public:
  void Run(const StoreCall& check, store::ObjectStore& store);
  // Runs it unless it has held within the last seconds.
  void Renew(const StoreCall& check, store::ObjectStore& store);

 private:
  bool IsRecent() const;

  mutable std::mutex mutex_;
  std::optional<Clocks> asked_;
};

}  // namespace varve::meta
