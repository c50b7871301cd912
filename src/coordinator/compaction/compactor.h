#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <thread>

#include "coordinator/services/hurry.h"
#include "coordinator/services/overload_pause.h"

namespace varve::coordinator {

class Merges;

// Compacts, in the background, the tables that hash to this coordinator. If two coordinators
// disagree about that, the catalog refuses the second one's commit. Its thread also drops abandoned temporary tables.
class Compactor {
 public:
  Compactor(const Services& services, std::string coordinator_name, std::function<Hurry(catalog::TableId)> hurry_of);

 private:
  void Work(const std::stop_token& stop);
  // Commits what the workers finish, and returns when it is time to look at the tables again.
  void AwaitNextVisit(Merges& merges);
  // These two start the merges that there is room for.
  void VisitTables(Merges& merges);
  void Visit(Merges& merges, const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::Table& table,
             size_t workers);
  // Call it while the error is being handled.
  void NoteFailure(catalog::TableId id, const catalog::TableName& name);

  const Services& services_;
  const std::string name_;
  const std::function<Hurry(catalog::TableId)> hurry_of_;
  const std::shared_ptr<Cancellation> cancel_ = std::make_shared<Cancellation>();
  std::map<catalog::TableId, catalog::Version> settled_;  // The last change of each table that had nothing to do.
  std::set<catalog::TableId> unchecked_;                  // Those that were found to have files without checksums.
  Instant next_search_;                                   // For such tables, which reads the entries of all files.
  std::set<catalog::TableId> failed_;                     // A merge of each has failed, so it waits for `next_period_`.
  Instant next_period_;
  catalog::TableId last_served_ = 0;  // The next visit begins after this table, so that all get their turn.
  OverloadPause unhurried_;
  bool goes_first_ = false;  // The large merges that start now do, for the sake of some table.
  std::jthread thread_;
};

}  // namespace varve::coordinator
