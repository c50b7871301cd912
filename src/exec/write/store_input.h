#pragma once

#include <filesystem>

#include "exec/write/write_plan.pb.h"
#include "load/loader.h"

// A worker's share of a bulk load, or of a query over objects in place.
namespace varve::exec {

// Still without objects.
pb::StoreInput StoreInputOf(const load::InputOptions& options);

struct FetchedInput {
  std::vector<load::InputFile> files;
  load::InputOptions options;
};

// Fetches the objects into `dir`. Throws 55000 for one that has changed since it was listed.
FetchedInput FetchForQuery(const pb::StoreInput& input, store::ObjectStore& bucket, const std::filesystem::path& dir,
                           const Cancellation& cancel);

// Fetches the objects into a folder of its own under `scratch_dir`, and writes their rows as table files.
pb::Written LoadFromStore(const pb::StoreInput& input, store::ObjectStore& bucket,
                          const std::filesystem::path& scratch_dir, load::Loader& loader,
                          const load::WriteTarget& target, const Cancellation& cancel);

}  // namespace varve::exec
