#pragma once

#include <memory>
#include <string>

#include "scan/excluded_rows.h"
#include "scan/unit_columns.h"

namespace varve::scan {

// Tells which rows of a row group lie in one DataFile.region. For one thread.
class RegionRows {
 public:
  RegionRows(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
             std::shared_ptr<cache::ReadContext> reads, std::string region);

  const std::string& region() const { return region_; }
  // Adds the others to `excluded`, which is about `rows`, in the order of the file. False if none is left.
  bool ExcludeOthers(const columns::Unit& unit, columns::RowRange rows, ExcludedRows& excluded);

 private:
  const std::string region_;
  bool is_outside_ = false;
  duckdb::TableFilterSet filters_;
  std::optional<UnitColumns> keys_;
};

}  // namespace varve::scan
