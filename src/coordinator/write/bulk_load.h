#pragma once

#include <span>
#include <string>
#include <vector>

#include "coordinator/services/copy_locations.h"
#include "coordinator/services/services.h"
#include "coordinator/write/rewrites.h"

namespace varve::coordinator {

struct Loaded {
  NewFiles files;
  // One for each input file.
  std::vector<std::string> input_names;
  std::vector<uint64_t> fingerprints;
};

std::vector<std::string> ReadyWorkers(const Services& services, const std::string& warehouse);
// The ready ones, or those that a scan would wake.
size_t CountLoadingWorkers(const Services& services, const std::string& warehouse);

// Has that many workers load the objects, in shares of neighbouring keys. Each share is a scan of one unit, so its
// files are those of the one batch that the ledger accepts, whoever dies or repeats it.
Loaded LoadOnWorkers(sql::Exchange& exchange, size_t workers, const Listing& listing, exec::pb::WritePlan plan,
                     const load::InputOptions& options, const load::Notify& notify);

}  // namespace varve::coordinator
