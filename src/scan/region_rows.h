#pragma once

#include <deque>
#include <memory>
#include <string>

#include "scan/excluded_rows.h"
#include "scan/unit_columns.h"

namespace varve::scan {

// A DataFile.region, with each of its sets as a request for the rows that have those values.
struct RegionRequests {
  struct Set {
    const std::shared_ptr<columns::IntegerSet> values = std::make_shared<columns::IntegerSet>();
    duckdb::TableFilterSet filters;
    ScanRequest request;
  };

  explicit RegionRequests(const std::string& region, const std::shared_ptr<cache::ReadContext>& reads = nullptr);
  RegionRequests(const RegionRequests&) = delete;

  bool is_outside = false;
  std::deque<Set> sets;
};

// Of some units of one entry, flags those that statistics show to have no row of its region.
void FlagUnitsOutsideRegion(const Footer& footer, std::span<const columns::Unit> units, std::span<uint8_t> flags);

// Tells which rows of a row group lie in one DataFile.region. For one thread.
class RegionRows {
 public:
  RegionRows(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
             const std::shared_ptr<cache::ReadContext>& reads, std::string region);

  const std::string& region() const { return region_; }
  // Adds the others to `excluded`, which is about `rows`, in the order of the file. False if none is left.
  bool ExcludeOthers(const columns::Unit& unit, columns::RowRange rows, ExcludedRows& excluded);

 private:
  const std::string region_;
  const RegionRequests listed_;
  std::deque<UnitColumns> keys_;  // There is one for each set.
};

}  // namespace varve::scan
