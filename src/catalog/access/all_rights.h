#pragma once

#include <memory>

#include "catalog/snapshot.h"

namespace varve::catalog {

// Returns the snapshot from which SeenBy made this one, or else the same. It is for the cluster's own work at a user's
// version, of which neither rows nor errors may reach her.
std::shared_ptr<Snapshot> WithAllRights(const std::shared_ptr<Snapshot>& snapshot);

}  // namespace varve::catalog
