#pragma once

#include <duckdb.hpp>
#include <parquet_reader.hpp>

#include <memory>
#include <mutex>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/bounded_map.h"
#include "catalog/ids.h"
#include "scan/hot_columns.h"
#include "scan/order_advisor.h"

namespace varve::scan {

// A top-level column of a file. A nested one has several leaves, each with its own chunk in a row group.
struct FileColumn {
  const duckdb::ParquetColumnSchema* schema = nullptr;
  size_t first_leaf = 0;
  size_t leaf_count = 0;
};

// The columns of all files that have one Parquet schema. Thread-safe.
class FileSchema {
 public:
  FileSchema(duckdb::ClientContext& context, const duckdb::vector<duckdb_parquet::SchemaElement>& elements);

  // Null if the files lack the column.
  const FileColumn* Find(catalog::ColumnId id) const;
  size_t leaf_count() const { return leaf_count_; }
  // DuckDB's column readers take their allocator and options from this. It has no data to read.
  duckdb::ParquetReader& host() const { return *host_; }
  // The same in every process.
  uint64_t kind() const { return kind_; }
  // The columns that are hot for readers that take any order.
  HotColumns& columns_to_reorder() const { return columns_to_reorder_; }
  OrderAdvisor& order_advisor() const { return order_advisor_; }

 private:
  std::unique_ptr<duckdb::ParquetReader> host_;
  std::unordered_map<catalog::ColumnId, FileColumn> columns_;
  size_t leaf_count_ = 0;
  const uint64_t kind_;
  mutable HotColumns columns_to_reorder_;
  mutable OrderAdvisor order_advisor_;
};

// Interprets each distinct schema once: that costs more than scanning a small file. Thread-safe.
class FileSchemas {
 public:
  explicit FileSchemas(duckdb::DatabaseInstance& database);

  std::shared_ptr<const FileSchema> Get(const duckdb::vector<duckdb_parquet::SchemaElement>& elements);

 private:
  std::mutex connection_mutex_;
  duckdb::Connection connection_;
  BoundedMap<std::string, FileSchema> by_encoding_;
};

}  // namespace varve::scan
