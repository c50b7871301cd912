#pragma once

#include <vector>

#include "catalog/write.pb.h"

namespace varve::catalog {

// Applies `operation` to a list sorted by name, or returns false if it is not about warehouses. Names are kept in lower
// case.
bool ChangeWarehouses(std::vector<pb::Warehouse>& warehouses, const pb::Operation& operation);

}  // namespace varve::catalog
