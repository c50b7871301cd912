#include "scan/region_rows.h"

#include <duckdb/planner/filter/in_filter.hpp>

#include "embedded/column_type.h"
#include "sql/region.pb.h"

namespace varve::scan {

RegionRequest::RegionRequest(const std::string& region, std::shared_ptr<cache::ReadContext> reads) {
  sql::pb::Region parsed;
  if (!parsed.ParseFromString(region) || parsed.values().empty())
    throw Error(sqlstate::kCorrupt, "a scan has a damaged region");
  is_outside = parsed.is_outside();
  const duckdb::LogicalType type = embedded::ParseType(parsed.column().type());
  duckdb::vector<duckdb::Value> values;
  for (const int64_t value : parsed.values()) values.push_back(duckdb::Value::Numeric(type, value));
  filters.filters[0] = duckdb::make_uniq<duckdb::InFilter>(std::move(values));
  request = {.columns = {parsed.column()}, .filters = &filters, .reads = std::move(reads)};
}

void FlagUnitsOutsideRegion(const Footer& footer, std::span<const columns::Unit> units, std::span<uint8_t> flags) {
  if (units.front().file.region().empty()) return;
  const RegionRequest listed(units.front().file.region());
  if (!listed.is_outside) FlagEmptyUnits(ScanColumnsOf(listed.request), footer, units, flags);
}

RegionRows::RegionRows(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
                       std::shared_ptr<cache::ReadContext> reads, std::string region)
    : region_(std::move(region)),
      listed_(region_, std::move(reads)),
      keys_(context, chunks, footers, listed_.request, UnitColumns::Convert::kAlways) {}

bool RegionRows::ExcludeOthers(const columns::Unit& unit, columns::RowRange rows, ExcludedRows& excluded) {
  columns::Unit whole = unit;
  whole.file.clear_region();
  keys_.Start(whole);
  const uint32_t first = keys_.part().first_row;
  std::vector<uint32_t> listed;
  for (columns::Rows found = keys_.NextRows(); found.count != 0; found = keys_.NextRows()) {
    for (uint32_t i = 0; i < found.count; ++i) {
      if (const uint32_t row = first + found[i]; row >= rows.first && row < rows.end) listed.push_back(row);
    }
  }
  if (listed_.is_outside) {
    excluded.AddAll(listed, rows.first);
  } else if (!listed.empty()) {
    excluded.AddAllBut(listed, rows.first);
  }
  return listed_.is_outside || !listed.empty();
}

}  // namespace varve::scan
