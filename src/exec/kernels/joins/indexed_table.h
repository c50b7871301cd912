#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/cancel.h"
#include "catalog/ids.h"
#include "columns/column_source.h"
#include "exec/kernels/joins/equal_rows.h"
#include "exec/kernels/joins/key_index.h"
#include "exec/kernels/joins/value_index.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

class Kept;

// For each entry of a dictionary, the first row of a table that has it as its key, or -1.
struct EntryRows {
  size_t bytes() const { return rows.size() * sizeof(int32_t); }

  std::vector<int32_t> rows;  // Padded.
  bool has_all = true;
};

// Names some rows of one row group for good.
struct UnitOrigin {
  catalog::FileId file = 0;  // Its DataId, since the columns also hold the rows that a mask or a region leaves out.
  uint32_t row_group = 0;
  columns::UnitPart part;
};

// The columns by which the rows of a unit look a table up.
struct UnitKey {
  struct Part {
    const catalog::pb::Column* name = nullptr;
    const columns::Column* values = nullptr;
    const duckdb::LogicalType* type = nullptr;
  };

  UnitOrigin origin;
  uint32_t rows = 0;
  std::vector<Part> parts;
};

// A joined table in memory, for one query. Its parts may be shared with others.
struct IndexedTable {
  const columns::Column& column(uint32_t position) const {
    return columns[position] ? *columns[position] : counting_key();
  }
  std::vector<KeyColumn> KeyOf(const sql::kernels::Relation& relation) const {
    std::vector<KeyColumn> key;
    key.reserve(relation.key_columns.size());
    for (const uint32_t position : relation.key_columns) key.push_back({columns[position], relation.types[position]});
    return key;
  }

  uint32_t rows = 0;
  // They have no runs, and at least one row even if the table has none. Null for a column that only counts rows, and
  // perhaps for a key that counts up, which few queries read.
  std::vector<std::shared_ptr<const columns::Column>> columns;
  std::shared_ptr<const KeyIndex> index;

  // The rest is only for a table that is kept from query to query.
  std::string name;  // Of its files and key.
  Kept* derived = nullptr;
  const Cancellation* cancel = nullptr;
  std::function<const columns::Column&()> counting_key;
  // These give nothing if there is no room, the last two also if they would first have to look all keys up and that
  // is not repaid by `rows`.
  std::function<std::shared_ptr<const ValueIndex>(uint32_t position)> value_index;
  std::function<std::shared_ptr<const EqualRows>(uint32_t position)> equal_rows;
  std::function<std::shared_ptr<const EntryRows>(const columns::Column& dictionary, const UnitOrigin&,
                                                 uint32_t column_id, size_t rows)>
      entry_rows;
  std::function<std::optional<columns::Column>(const UnitKey&, size_t rows)> partner_rows;
};

}  // namespace varve::exec::kernels
