#pragma once

#include <functional>
#include <string>

#include "load/iceberg/snapshot.pb.h"

namespace varve::load::iceberg {

// Gives the whole of a file by the path that the table names, or throws. Thread-safe.
using ReadObject = std::function<std::string(const std::string& path)>;

// The current snapshot of a metadata file, under its current schema. The entries still lack keys and ETags, and are in
// no order. Throws 0A000 for what cannot be read exactly, and 22P04 for a damaged file.
pb::Snapshot ReadSnapshot(const std::string& metadata_path, const ReadObject& read);

}  // namespace varve::load::iceberg
