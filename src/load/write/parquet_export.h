#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

#include "load/write/write_target.h"
#include "store/object_store.h"

namespace varve::load {

struct ExportFiles {
  std::filesystem::path dir;
  uint64_t encoding_bytes = 0;       // As Loader gives it.
  uint64_t bytes_each = UINT64_MAX;  // A file ends with the row group that takes it past this.
  // Takes over each whole file, in the order of the rows. There is at least one.
  std::function<void(const std::filesystem::path&)> take;
};

// Writes rows as Parquet for other programs, and returns their number. Throws nothing but varve::Error: 22003 if a
// value does not fit its column.
uint64_t ExportParquet(const RowSource& rows, const std::vector<catalog::pb::Column>& columns,
                       const ExportFiles& files);

}  // namespace varve::load
