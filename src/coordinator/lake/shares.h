#pragma once

#include <span>
#include <vector>

#include "coordinator/services/copy_locations.h"
#include "exec/write/write_plan.pb.h"

// How workers divide the objects of a listing, for a load or for a query.
namespace varve::coordinator {

using Share = std::span<const store::ObjectInfo>;

// They shrink towards the end, so that the lanes finish together. None divides an object.
std::vector<Share> CutIntoShares(const Listing& listing, size_t lanes, uint64_t least_bytes, uint64_t most_bytes);

void AddObjects(exec::pb::StoreInput& input, const Listing& listing, Share share);

// What stands for the share in a fragment. Its row count is what the share costs, in bytes.
catalog::pb::DataFile UnitOf(Share share);

}  // namespace varve::coordinator
