#pragma once

#include <functional>
#include <future>
#include <vector>

#include "base/files.h"
#include "catalog/ids.h"
#include "catalog/write.pb.h"
#include "store/object_store.h"

namespace varve::load {

// A table file that is complete on the local disk, and may or may not come to be committed.
struct WrittenFile {
  catalog::pb::DataFile entry;
  File content;
  std::vector<store::ByteRange> chunks;  // As scans ask the cache for them.
  // Those that queries will read, if the writer can tell: a derived file has no others.
  std::vector<catalog::pb::Column> expected_columns;
  std::promise<void> in_use;  // Its end tells the writer that the watcher has finished.
};

// Must not block or throw.
using WrittenFileWatcher = std::function<void(WrittenFile)>;

}  // namespace varve::load
