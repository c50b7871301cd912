#pragma once

#include <span>
#include <vector>

#include "load/iceberg/share.h"
#include "load/iceberg/stored_file.h"
#include "load/sources/dead_rows.h"
#include "load/sources/source_file.h"

namespace varve::load::iceberg {

struct DataFile {
  const pb::Entry& entry;
  const SourceFile& source;
  StoredFile stored;
  DeadRows dead;
};

// Marks the rows that the share's deletes remove. Each delete file is read once, however many files it applies to.
void MarkDeadRows(LoadSession& session, const Share& share, std::span<DataFile> files);

}  // namespace varve::load::iceberg
