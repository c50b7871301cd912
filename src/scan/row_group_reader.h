#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "scan/file_scanner.h"
#include "scan/unit_columns.h"

namespace varve::scan {

// Makes DuckDB's vectors of the rows that pass the filters, from each column's scan-ready form or else from Parquet.
class RowGroupReader : public UnitReader {
 public:
  RowGroupReader(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
                 const ScanRequest& request);

  void Start(const columns::Unit& unit) override;
  bool Next(duckdb::DataChunk& out) override;

 private:
  // What the current unit has needed so far.
  struct Column {
    duckdb::unique_ptr<duckdb::TableFilter> filter;
    duckdb::unique_ptr<duckdb::TableFilterState> filter_state;
    std::unique_ptr<ColumnDecoder> decoder;
    std::optional<duckdb::Vector> dictionary;
    std::string dictionary_id;
  };

  // Applies the filters of the columns that have no form, and leaves all their rows in `out`.
  void FilterParquet(uint32_t first, Selection& selection, duckdb::DataChunk& out);
  ColumnDecoder& DecoderAt(size_t position, uint32_t row);
  void Emit(size_t position, uint32_t first, const Selection& selection, duckdb::Vector& out);
  void EmitForm(size_t position, const columns::Column& form, columns::Rows rows, duckdb::Vector& out);

  duckdb::ClientContext& context_;
  UnitColumns source_;
  catalog::FileId file_ = 0;
  uint32_t row_group_ = 0;
  uint32_t row_count_ = 0;
  std::vector<Column> columns_;
  std::vector<duckdb::SelectionVector> codes_;
};

}  // namespace varve::scan
