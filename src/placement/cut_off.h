#pragma once

#include <string>

#include "base/time.h"
#include "placement/directory_client.h"

// A node that reaches the replicas stays listed, though it may be cut off from what its work needs. It gives way only
// to one that is better off, so that a fault which strikes all alike moves nothing.
namespace varve::placement {

// Longer than nodes can differ in noticing that an outage of the store has begun or ended.
inline constexpr Duration kLastingCut = 25s;

// Whether there are coordinators, and none can use that worker.
bool IsUnusable(const std::string& worker, const Roster& roster);

// Whether it lacks the store or all workers, and another coordinator has both.
bool IsCoordinatorCutOff(const pb::Member& coordinator, const Roster& roster);

}  // namespace varve::placement
