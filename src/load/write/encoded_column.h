#pragma once

#include <parquet_types.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "load/write/column_summary.h"

namespace varve::load {

// One column of one row group as Parquet's pages, ready to be appended to any file of its table.
struct EncodedColumn {
  // There is one for each scalar in the column's type. Its offsets may all be off by the same distance, and the writer
  // puts the column's present name at the start of its path.
  struct Leaf {
    duckdb_parquet::ColumnChunk metadata;
    std::string_view bytes;
  };

  std::vector<Leaf> leaves;
  std::shared_ptr<const void> owner;  // It keeps the leaves' bytes.
  ColumnSummary summary;
};

struct EncodedRowGroup {
  uint64_t rows = 0;
  std::vector<EncodedColumn> columns;
};

// The first rows of a flat vector.
struct ColumnPiece {
  duckdb::Vector& values;
  size_t rows = 0;
};

}  // namespace varve::load
