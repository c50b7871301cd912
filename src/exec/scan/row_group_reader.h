#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "exec/file_scanner.h"
#include "exec/scan/column_decoder.h"
#include "exec/scan/footer_cache.h"
#include "exec/scan/unit_plan.h"

namespace varve::exec {

// Decodes the filtered columns first, the most selective one leading, and the others only where rows are left.
class RowGroupReader : public UnitReader {
 public:
  RowGroupReader(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
                 const ScanRequest& request);

  void Start(const Unit& unit) override;
  bool Next(duckdb::DataChunk& out) override;

 private:
  struct Column {
    // For the current unit.
    ColumnPlan plan;
    duckdb::unique_ptr<duckdb::TableFilterState> filter_state;
    std::unique_ptr<ColumnDecoder> decoder;  // Null until a row is wanted.
    // Across units.
    double rows_tested = 1;
    double rows_passed = 1;
  };

  void Follow(UnitPlan plan);
  void ReadColumn(size_t position, Selection& selection, duckdb::Vector& out);

  duckdb::ClientContext& context_;
  cache::ChunkReader& chunks_;
  FooterCache& footers_;
  const std::shared_ptr<cache::ReadContext> reads_;
  const std::vector<ScanColumn> request_;

  std::optional<FileBytes> bytes_;
  std::shared_ptr<const Footer> footer_;
  uint32_t row_group_ = 0;
  uint64_t row_count_ = 0;
  uint64_t next_row_ = 0;
  std::vector<Column> columns_;
  std::vector<size_t> order_;
};

}  // namespace varve::exec
