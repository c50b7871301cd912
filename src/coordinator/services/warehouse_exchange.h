#pragma once

#include <memory>
#include <string>

#include "coordinator/services/services.h"
#include "coordinator/settings/settings.h"

namespace varve::coordinator {

// Throws 42704 unless the snapshot has a warehouse of that name.
void RequireWarehouse(catalog::Snapshot& snapshot, const std::string& name);

// Runs one statement's fragments on its session's warehouse, once it is admitted there, and counts their work for
// sys.queries.
std::shared_ptr<sql::Exchange> WarehouseExchange(const Services& services, std::shared_ptr<catalog::Snapshot> snapshot,
                                                 const Settings& settings, std::shared_ptr<QueryRun> run);

// Each is more urgent than the one before.
enum class Pace {
  kBehindQueries,
  kAsQueries,      // Which give way once they prove long.
  kHurried,        // It never gives way.
  kBeforeQueries,  // Queries give way to it.
};

// For the cluster's own work, which does not compete with the users for their places.
std::shared_ptr<sql::Exchange> UnadmittedExchange(const Services& services, std::shared_ptr<catalog::Snapshot> snapshot,
                                                  const std::string& warehouse, std::shared_ptr<QueryRun> run,
                                                  Pace pace);

}  // namespace varve::coordinator
