#pragma once

#include <map>
#include <mutex>

#include "coordinator/services/services.h"

namespace varve::coordinator {

// Holds one kind of background work back while queries crowd the default warehouse. It still lets each table's through
// now and then, so that none starves. Work that would end an overload should not ask it. Thread-safe.
class OverloadPause {
 public:
  // If it returns true, the work counts as begun.
  bool MayBegin(const Services& services, catalog::TableId table) { return MayBegin(services.queries, table, Now()); }
  bool MayBegin(const QueryLog& queries, catalog::TableId table, Instant now) {
    const std::lock_guard lock(mutex_);
    if (!queries.PausesUpkeep(catalog::kDefaultWarehouse, {})) {
      waiting_since_.clear();
      return true;
    }
    const Instant since = waiting_since_.try_emplace(table, now).first->second;
    if (queries.PausesUpkeep(catalog::kDefaultWarehouse, now - since)) return false;
    waiting_since_.erase(table);
    return true;
  }

 private:
  std::mutex mutex_;
  std::map<catalog::TableId, Instant> waiting_since_;
};

}  // namespace varve::coordinator
