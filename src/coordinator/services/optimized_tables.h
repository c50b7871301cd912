#pragma once

#include <memory>
#include <mutex>
#include <set>

#include "catalog/ids.h"

namespace varve::net {
class Server;
}

namespace varve::coordinator {

class ClusterView;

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

  // Lets the other coordinators ask this one.
  void Serve(net::Server& server) const;
  // Whether this coordinator has it, or another that answers.
  bool AnyContains(catalog::TableId table, ClusterView& cluster) const;

 private:
  bool Contains(catalog::TableId table) const;

  mutable std::mutex mutex_;
  std::multiset<catalog::TableId> tables_;
};

}  // namespace varve::coordinator
