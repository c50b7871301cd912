#include "scan/region_rows.h"

#include "columns/code_filter.h"
#include "embedded/column_type.h"
#include "embedded/key_set_filter.h"
#include "sql/region.pb.h"

namespace varve::scan {

RegionRequest::RegionRequest(const std::string& region, std::shared_ptr<cache::ReadContext> reads) {
  sql::pb::Region parsed;
  if (!parsed.ParseFromString(region) || parsed.values().empty())
    throw Error(sqlstate::kCorrupt, "a scan has a damaged region");
  is_outside = parsed.is_outside();
  for (const int64_t value : parsed.values()) values->Add({value, value});
  filters.filters[0] = embedded::KeySetFilter(values, embedded::ParseType(parsed.column().type()));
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
  const uint32_t found = keys_.Start(whole);
  const uint32_t first = keys_.part().first_row;
  // Both ranges begin with a zone.
  const columns::RowRange both{std::max(first, rows.first), std::min(first + found, rows.end)};
  if (both.first >= both.end) return listed_.is_outside;
  const columns::Column& keys = keys_.Get(0);
  const columns::CodeFilter filter(keys, columns::CodesOf(*listed_.values, keys));
  const uint64_t flip = listed_.is_outside ? 0 : ~uint64_t{0};
  std::vector<uint64_t> others((rows.count() + 63) / 64, flip);
  for (uint32_t row = both.first; row < both.end; row += STANDARD_VECTOR_SIZE) {
    const uint32_t count = std::min<uint32_t>(STANDARD_VECTOR_SIZE, both.end - row);
    const columns::RowBits listed = filter.Passing(row - first, count);
    for (uint32_t word = 0; word * 64 < count; ++word) others[(row - rows.first) / 64 + word] = listed[word] ^ flip;
  }
  excluded.AddWords(std::move(others));
  return columns::CountSetBits(excluded.words().data(), excluded.words().size()) < rows.count();
}

}  // namespace varve::scan
