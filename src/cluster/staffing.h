#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "cluster/site.h"
#include "placement/directory_client.h"

namespace varve::cluster {

// "worker-WAREHOUSE-INDEX". It is safe as a folder's name: an unusual warehouse name is replaced by a hash.
std::string WorkerName(const std::string& warehouse, uint32_t index);

// The workers that would give every warehouse its size.
Workers WantedWorkers(const std::vector<catalog::pb::Warehouse>& warehouses);

// The workers that `host` should run. Its own entry in the roster is ignored, since that may lag behind.
//
// A worker stays with the host that claims it, where its cache is; of two such hosts, with the older. One that runs
// without a host is left alone while it is of use. The rest are dealt out, each to the host with the smallest share of
// its warehouse for that host's slots. No host has all of a warehouse's several workers while another has room. A
// warehouse without any worker is served first, if need be with a slot of the one that has the most. Hosts that see the
// same roster reach the same result.
Workers AssignWorkers(const placement::Roster& roster, const placement::pb::Member& host);

// The host's workers that another host with room could run to more use: no coordinator can use them, or it has
// the store and this one does not. A warehouse that other hosts serve too can wait, and keeps its caches.
std::set<std::string> CutOffWorkers(const placement::Roster& roster, const placement::pb::Member& host);

// Whether any other host has a free slot.
bool HasRoomElsewhere(const placement::Roster& roster, const placement::pb::Member& host);

}  // namespace varve::cluster
