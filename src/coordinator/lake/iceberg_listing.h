#pragma once

#include "coordinator/services/copy_locations.h"

namespace varve::coordinator {

// The data files of the snapshot that a metadata file names. Whoever wrote the table chose its paths, so each must be
// one that the user could have named. Throws as CopyLocations::List and iceberg::ReadSnapshot do.
Listing ListIcebergTable(const CopyLocations& locations, const std::string& metadata_file, const Cancellation& cancel);

}  // namespace varve::coordinator
