#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/services/services.h"
#include "pgwire/backend.h"

namespace varve::coordinator {

// Runs a COPY ... TO. `locations` are those of its user. `start` begins its query, and may be called a second time.
pgwire::Outcome Export(const Services& services, const CopyLocations& locations, const sql::Statement& copy,
                       const std::function<std::unique_ptr<sql::Cursor>()>& start, std::vector<std::string>& notices);

}  // namespace varve::coordinator
