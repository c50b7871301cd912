#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "base/bounded_map.h"
#include "base/turns.h"
#include "embedded/integer_set.h"
#include "sql/keys/row_index.h"
#include "sql/watched_table.h"

namespace varve::sql {

// Some columns of all rows of a table. Never changed once it is shared.
struct HeldRows {
  std::deque<duckdb::DataChunk> chunks;  // Flat. None unless the table IsSmall, or they were asked for.
  // Equal for the same rows in any order, so it outlasts a write to other columns. Empty if they were too wide to hold.
  std::string content;
  bool is_unique = false;        // No two rows without a NULL have the same bytes.
  std::deque<RowIndex> indexes;  // One for each column, if the rows are many.
};

// The keys of the rows of a small table that pass some filters.
struct KeySet {
  embedded::IntegerSet keys;
  duckdb::vector<duckdb::Value> listed;  // UUIDs and texts are here instead, in order, unless they are too many.
  uint64_t count = 0;
  bool is_unique = false;  // No two of those rows share a key.
  std::string name;        // Equal for equal keys.
};

// What a coordinator keeps of small tables. All is named by files or content, so nothing goes stale. Callers must have
// checked the user's grants, as binding does. Thread-safe.
class SmallTables {
 public:
  // Of a table that is only tested for repeated keys.
  static constexpr uint64_t kMostTestedRows = 1 << 23;

  explicit SmallTables(size_t capacity_bytes);

  // Those of the connection's statement. Null if it may use none.
  static SmallTables* Of(duckdb::ClientContext& connection);

  // The statement's workers send the rows if they are not here yet. Null if they are too many, too wide or nested.
  std::shared_ptr<const HeldRows> Hold(duckdb::ClientContext& connection, std::shared_ptr<const catalog::Table> table,
                                       const TableColumns& columns, bool needs_chunks = false);

  BoundedMap<std::string, KeySet>& key_sets() { return key_sets_; }

 private:
  BoundedMap<std::string, HeldRows> rows_;
  BoundedMap<std::string, KeySet> key_sets_;
  Turns turns_;
};

}  // namespace varve::sql
