#pragma once

#include <string>
#include <vector>

#include "coordinator/services/services.h"
#include "coordinator/write/copy_spool.h"

namespace varve::coordinator {

// Lets a large load into `table` begin while its files arrive. The statement's own snapshot is taken later, so the
// table that this finds is only a guess. `services` and `cancel` must outlive the result.
CopySpool::EarlyStart EarlyLoad(const Services& services, catalog::TableName table,
                                std::vector<std::string> search_path, const Cancellation& cancel);

}  // namespace varve::coordinator
