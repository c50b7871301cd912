#pragma once

#include "catalog/write.pb.h"

namespace varve::catalog {

// A compaction that has caught up with deletions brings a data file and its mask at once.
inline bool IsBornMasked(const pb::NewFile& file) { return file.file().has_mask() && file.file().birth_version() == 0; }

}  // namespace varve::catalog
