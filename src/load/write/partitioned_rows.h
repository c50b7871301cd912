#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "load/sources/folders.h"
#include "load/write/write_target.h"

namespace varve::load {

// The positions of the columns that PARTITION_BY names. Throws unless they can name folders, and leave some column.
std::vector<size_t> PartitionKeys(const std::vector<catalog::pb::Column>& columns,
                                  const std::vector<std::string>& names);

// Divides rows wherever the values of their keys change, and leaves those columns out.
class PartitionedRows {
 public:
  PartitionedRows(RowSource rows, const std::vector<catalog::pb::Column>& columns, std::vector<size_t> keys);
  ~PartitionedRows();

  const std::vector<catalog::pb::Column>& columns() const { return kept_columns_; }
  // Begins the next partition, once the last has been read to its end. Nothing if there is none.
  std::optional<std::vector<PartitionValue>> NextPartition();
  // Of that partition, as a RowSource does.
  duckdb::DataChunk* NextChunk();

 private:
  bool HasRow();
  bool IsInPartition(size_t row) const;
  std::optional<std::string_view> KeyText(size_t key, size_t row) const;

  const RowSource rows_;
  const std::vector<size_t> keys_;
  std::vector<size_t> kept_;
  std::vector<catalog::pb::Column> kept_columns_;
  std::vector<PartitionValue> partition_;
  duckdb::DataChunk* chunk_ = nullptr;
  size_t next_row_ = 0;
  bool has_ended_ = false;
  const std::unique_ptr<duckdb::DataChunk> key_texts_;
  const std::unique_ptr<duckdb::DataChunk> piece_;
};

}  // namespace varve::load
