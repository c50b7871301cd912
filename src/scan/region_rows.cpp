#include "scan/region_rows.h"

#include "columns/code_filter.h"
#include "embedded/column_type.h"
#include "embedded/key_set_filter.h"
#include "sql/region.pb.h"

namespace varve::scan {

RegionRequests::RegionRequests(const std::string& region, const std::shared_ptr<cache::ReadContext>& reads) {
  const auto has_ranges = [](const sql::pb::Region::Set& set) {
    return !set.ends().empty() && set.ends_size() % 2 == 0;
  };
  sql::pb::Region parsed;
  if (!parsed.ParseFromString(region) || parsed.sets().empty() || !std::ranges::all_of(parsed.sets(), has_ranges))
    throw Error(sqlstate::kCorrupt, "a scan has a damaged region");
  is_outside = parsed.is_outside();
  for (const sql::pb::Region::Set& listed : parsed.sets()) {
    Set& set = sets.emplace_back();
    for (const auto ends : listed.ends() | std::views::chunk(2)) set.values->Add({ends[0], ends[1]});
    set.filters.filters[0] = embedded::KeySetFilter(set.values, embedded::ParseType(listed.column().type()));
    set.request = {.columns = {listed.column()}, .filters = &set.filters, .reads = reads};
  }
}

void FlagUnitsOutsideRegion(const Footer& footer, std::span<const columns::Unit> units, std::span<uint8_t> flags) {
  if (units.front().file.region().empty()) return;
  const RegionRequests listed(units.front().file.region());
  if (listed.is_outside) return;
  std::vector<size_t> sets_lacking(units.size());
  for (const RegionRequests::Set& set : listed.sets) {
    std::vector<uint8_t> lacks(units.size());
    FlagEmptyUnits(ScanColumnsOf(set.request), footer, units, lacks);
    for (auto [count, flag] : std::views::zip(sets_lacking, lacks)) count += flag;
  }
  for (auto [flag, count] : std::views::zip(flags, sets_lacking)) flag = flag != 0 || count == listed.sets.size();
}

RegionRows::RegionRows(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
                       const std::shared_ptr<cache::ReadContext>& reads, std::string region)
    : region_(std::move(region)), listed_(region_, reads) {
  for (const RegionRequests::Set& set : listed_.sets)
    keys_.emplace_back(context, chunks, footers, set.request, UnitColumns::Convert::kAlways);
}

bool RegionRows::ExcludeOthers(const columns::Unit& unit, columns::RowRange rows, ExcludedRows& excluded) {
  columns::Unit whole = unit;
  whole.file.clear_region();
  std::vector<uint64_t> words;  // At first they mark the rows inside.
  for (auto [set, reader] : std::views::zip(listed_.sets, keys_)) {
    const uint32_t found = reader.Start(whole);
    const uint32_t first = reader.part().first_row;
    // Both ranges begin with a zone.
    const columns::RowRange both{std::max(first, rows.first), std::min(first + found, rows.end)};
    if (both.first >= both.end) continue;
    words.resize((rows.count() + 63) / 64);
    const columns::Column& keys = reader.Get(0);
    const columns::CodeFilter filter(keys, columns::CodesOf(*set.values, keys));
    for (uint32_t row = both.first; row < both.end; row += STANDARD_VECTOR_SIZE) {
      const uint32_t count = std::min<uint32_t>(STANDARD_VECTOR_SIZE, both.end - row);
      const columns::RowBits listed = filter.Passing(row - first, count);
      for (uint32_t word = 0; word * 64 < count; ++word) words[(row - rows.first) / 64 + word] |= listed[word];
    }
  }
  if (words.empty()) return listed_.is_outside;
  if (!listed_.is_outside) std::ranges::transform(words, words.begin(), std::bit_not());
  excluded.AddWords(std::move(words));
  return columns::CountSetBits(excluded.words().data(), excluded.words().size()) < rows.count();
}

}  // namespace varve::scan
