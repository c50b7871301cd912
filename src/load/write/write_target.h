#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "catalog/snapshot.h"

namespace duckdb {
class DataChunk;
}

namespace varve::load {

// A table file ends with the row group that takes it past this.
inline constexpr uint64_t kFileBytes = 100 << 20;

struct WriteTarget {
  catalog::TableDefinition table;
  std::function<catalog::FileId()> new_file_id;  // Thread-safe.
  // No user waits for these files, and they replace warm ones. So the write ends only once their owners have them.
  bool warms_first = false;
  // These files will soon be merged again, so they are not worth sending to their owners.
  bool is_interim = false;
  // Its threads do not run behind queries. Nor must the caller's, since they inherit its priority.
  bool is_hurried = false;
  // If the rows are known to be at most so many, they can be sorted far faster.
  std::optional<uint64_t> most_rows;
  // The rows arrive in the order of so many of the last columns of cluster_by.
  size_t keys_in_order = 0;
};

// Gives rows that are valid until its next call, and null at the end.
using RowSource = std::function<duckdb::DataChunk*()>;

}  // namespace varve::load
