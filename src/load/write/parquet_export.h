#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

#include "load/write/readers.h"
#include "load/write/write_target.h"
#include "store/object_store.h"

namespace varve::load {

class ColumnSummary;

struct ExportedFile {
  std::filesystem::path path;
  // Of Parquet only.
  uint64_t rows = 0;
  const std::vector<ColumnSummary>* summaries = nullptr;
};

struct ExportFiles {
  std::filesystem::path dir;
  std::string prefix = "output";     // Of their names there.
  uint64_t encoding_bytes = 0;       // As Loader gives it.
  uint64_t bytes_each = UINT64_MAX;  // A file ends with the row group that takes it past this.
  // Takes over each whole file, in the order of the rows. There is at least one.
  std::function<void(const ExportedFile&)> take;
};

// Writes rows as Parquet for other programs, and returns their number. Throws nothing but varve::Error: 22003 if a
// value does not fit its column. After those columns, the rows have the places of each that `keeps_places`.
uint64_t ExportParquet(const RowSource& rows, const std::vector<catalog::pb::Column>& columns, const ExportFiles& files,
                       Readers readers = Readers::kOthers);

}  // namespace varve::load
