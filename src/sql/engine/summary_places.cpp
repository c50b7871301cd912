#include "sql/engine/summary_places.h"

#include "catalog/find_column.h"
#include "embedded/order_key.h"
#include "sql/summary/integer_text.h"
#include "sql/summary/regions.h"

namespace varve::sql {
namespace {

using catalog::Predicate;

// The microseconds of such a day fit into an integer.
constexpr int64_t kMostDays = 10'000'000;

Predicate Between(catalog::ColumnId column, int64_t least, int64_t greatest) {
  const auto bound = [](int64_t end) { return Predicate::Bound{embedded::OrderKey(duckdb::Value::BIGINT(end))}; };
  return {.kind = Predicate::Kind::kRange, .column = column, .lower = bound(least), .upper = bound(greatest)};
}

struct FileAndKeys {
  catalog::pb::DataFile file;
  std::set<int64_t> keys;
};

}  // namespace

std::optional<Places> Places::Of(const SummaryTarget& target) {
  const catalog::pb::TableOptions& options = target.definition().options;
  if (!options.has_period() || options.cluster_by().empty()) return std::nullopt;
  const catalog::ColumnId time = options.period().column_id();
  const catalog::ColumnId key = options.cluster_by(0);
  if (!HasIntegers(target.TypeOf(time)) || !IsIntegerOrDate(target.TypeOf(key))) return std::nullopt;
  return Places(target, time, key);
}

std::optional<Probe> Places::RowsAround(const Probe& rows, const Columns& columns) const {
  const std::string text = fmt::format("SELECT DISTINCT {}, {} FROM ({}) AS facts", CodeOfKey(target_, time_),
                                       CodeOfKey(target_, key_), rows.text);
  return RowsAround(*target_.Ask({text, rows.inputs, rows.held}), columns);
}

std::optional<Probe> Places::RowsAround(const Integers& pairs, const Columns& columns) const {
  if (pairs.empty() || std::ranges::contains(pairs, kNoInteger)) return std::nullopt;
  std::map<int64_t, std::set<int64_t>> keys_by_day;
  for (const auto pair : pairs | std::views::chunk(2)) keys_by_day[pair[0]].insert(pair[1]);

  const bool has_micros = IsTimestamp(target_.TypeOf(time_));
  std::map<catalog::FileId, FileAndKeys> found;
  for (const auto& [day, keys] : keys_by_day) {
    if (has_micros && std::abs(day) > kMostDays) return std::nullopt;
    Predicate any_key{.kind = Predicate::Kind::kOr};
    for (const int64_t key : keys) any_key.children.push_back(Between(key_, key, key));
    Predicate both{.kind = Predicate::Kind::kAnd};
    both.children.push_back(has_micros ? Between(time_, day * kMicrosOfDay, (day + 1) * kMicrosOfDay - 1)
                                       : Between(time_, day, day));
    both.children.push_back(std::move(any_key));
    for (catalog::LiveFile& live : target_.table().Prune(both)) {
      FileAndKeys& entry = found[live.file.id()];
      entry.file = std::move(live.file);
      entry.keys.insert_range(keys);
    }
  }

  const auto column_with = [&](catalog::ColumnId id) {
    return catalog::ColumnWithId(target_.definition().columns, id);
  };
  std::vector<catalog::pb::DataFile> files;
  for (auto& [file, keys] : found | std::views::values) {
    IntegerSet set;
    for (const int64_t key : keys) set.Add({key, key});
    pb::Region region;
    AddSet(region, column_with(key_), set);
    files.emplace_back(std::move(file)).set_region(region.SerializeAsString());
  }
  if (files.empty()) return std::nullopt;
  const std::vector<catalog::pb::Column> read(std::from_range, columns | std::views::transform(column_with));
  return Probe{fmt::format("(FROM varve_changed_files(0)) AS facts({})", NamesOf(read)), {ProbeInput(files, read)}};
}

}  // namespace varve::sql
