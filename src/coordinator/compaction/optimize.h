#pragma once

#include <string>

#include "coordinator/services/services.h"

namespace varve::coordinator {

struct OptimizeRequest {
  catalog::TableName table;
  std::string warehouse;
  std::string user;
  std::string pin_holder;
};

// Merges until nothing is left to do among the files that the table had at first, and their successors. Gives the
// newest version that it has committed or seen.
catalog::Version Optimize(const Services& services, const OptimizeRequest& request, sql::Exchange& exchange,
                          const Cancellation& cancel);

}  // namespace varve::coordinator
