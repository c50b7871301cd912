#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <thread>

#include "coordinator/services/services.h"

namespace varve::coordinator {

// Compacts, in the background, the tables that hash to this coordinator. If two coordinators
// disagree about that, the catalog refuses the second one's commit. Its thread also drops abandoned temporary tables.
class Compactor {
 public:
  Compactor(const Services& services, std::string coordinator_name, std::function<bool(catalog::TableId)> is_hurried);

 private:
  void Work(const std::stop_token& stop);
  // Returns whether there may be more to do at once.
  bool VisitTables();
  bool Visit(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::TableName& name);

  const Services& services_;
  const std::string name_;
  const std::function<bool(catalog::TableId)> is_hurried_;
  const std::shared_ptr<Cancellation> cancel_ = std::make_shared<Cancellation>();
  std::map<catalog::TableId, catalog::Version> settled_;  // The last change of each table that had nothing to do.
  std::set<catalog::TableId> unchecked_;                  // Those that were found to have files without checksums.
  Instant next_search_;                                   // For such tables, which reads the entries of all files.
  std::jthread thread_;
};

}  // namespace varve::coordinator
