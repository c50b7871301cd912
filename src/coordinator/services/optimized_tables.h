#pragma once

#include <memory>
#include <mutex>
#include <set>

#include "catalog/ids.h"

namespace varve::coordinator {

// The tables on which this coordinator is running OPTIMIZE, whose work the background should not repeat. Thread-safe.
class OptimizedTables {
 public:
  // The table is among them while the result lives.
  std::shared_ptr<void> Add(catalog::TableId table) {
    const std::lock_guard lock(mutex_);
    return {this, [entry = tables_.insert(table)](OptimizedTables* self) {
              const std::lock_guard again(self->mutex_);
              self->tables_.erase(entry);
            }};
  }

  bool Contains(catalog::TableId table) const {
    const std::lock_guard lock(mutex_);
    return tables_.contains(table);
  }

 private:
  mutable std::mutex mutex_;
  std::multiset<catalog::TableId> tables_;
};

}  // namespace varve::coordinator
