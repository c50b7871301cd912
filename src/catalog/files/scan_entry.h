#pragma once

#include "catalog/write.pb.h"

// A scan lists entries of the type that tables list their files by. But an entry of a scan may stand for only some
// rows of its file: a region, pieces of a sorted copy, or the difference of two masks. Its ID then does not name its
// rows, which sql::ContentName does, and its row_count is only an estimate.
namespace varve::catalog {

// Whether it stands for all live rows of its file, so that its ID names them and its row_count is exact.
// tests/unit/catalog/scan_entry_test.cpp fails for a new field until this has been decided for it.
inline bool IsWhole(const pb::DataFile& entry) {
  return entry.copy_reading().empty() && entry.region().empty() && !entry.has_except() && entry.objects().empty();
}

}  // namespace varve::catalog
