#include "scan/candidates.h"

#include "cache/entry_name.h"
#include "columns/bucket_runs.h"

namespace varve::scan {
namespace {

using columns::RowRange;

std::string NameOf(const RowOrder& order, size_t key, const columns::Unit& unit) {
  const std::array<uint64_t, 2> part = {(uint64_t{unit.row_group} << 32) | key, order.id};
  return cache::EntryName(cache::EntryKind::kBucketRuns, unit.file.id(),
                          {reinterpret_cast<const char*>(&part), sizeof part});
}

ResidentForms::Key ResidentKey(const RowOrder& order, size_t key, const Footer& footer, const columns::Unit& unit) {
  return {.row_group = unit.row_group, .leaf = footer.schema->leaf_count() + key, .order = order.id};
}

std::optional<cache::Chunk> FindBucketRuns(const RowOrder& order, size_t key, const Footer& footer,
                                           const columns::Unit& unit, cache::DiskCache& cache, Instant now) {
  std::optional<ResidentForms::Found> resident = footer.resident->Find(ResidentKey(order, key, footer, unit), now);
  if (resident && !resident->use_is_due) return std::move(*resident);
  const std::string name = NameOf(order, key, unit);
  std::optional<cache::Chunk> runs = cache.Get(name);
  if (!runs) return std::nullopt;
  cache.Touch(name);
  footer.resident->Remember(ResidentKey(order, key, footer, unit), *runs, now);
  return runs;
}

// Empty unless a filter names a few values.
std::optional<columns::Verdicts> JudgeValues(const ScanColumn& column, const columns::KeyMap& map) {
  if (column.needles.empty()) return std::nullopt;
  columns::Verdicts verdicts;
  for (const int64_t key : column.needles) verdicts.of[map.BucketOf(key)] = catalog::Match::kSome;
  return verdicts;
}

}  // namespace

bool FindCandidates(std::span<const ScanColumn> columns, const Footer& footer, const columns::Unit& unit,
                    cache::DiskCache& cache, Instant now, UnitPlan& plan) {
  plan.rows = {0, plan.group_rows};
  plan.candidates.clear();
  plan.lacking_runs.clear();
  for (ColumnPlan& step : plan.columns) step.is_settled = step.narrows_rows = false;
  bool found_any = false;
  for (size_t key = 0; plan.order && key < plan.order->keys.size(); ++key) {
    const auto& [sorted, map] = plan.order->keys[key];
    const auto asked = std::ranges::find(columns, sorted.id(), &ScanColumn::id);
    if (!map || asked == columns.end() || asked->type_text != sorted.type()) continue;
    ColumnPlan& step = plan.columns[asked - columns.begin()];
    if (step.source == nullptr) continue;
    const auto by_values = asked->key_filter == nullptr ? JudgeValues(*asked, *map) : std::nullopt;
    if (asked->key_filter == nullptr && !by_values) continue;
    const std::optional<cache::Chunk> runs = FindBucketRuns(*plan.order, key, footer, unit, cache, now);
    if (!runs) {
      plan.lacking_runs.emplace_back(key, asked - columns.begin());
      continue;
    }
    columns::Sifted sifted = columns::Sift(*runs, by_values ? *by_values : asked->key_filter->Judge(*map));
    step.narrows_rows = true;
    step.is_settled |= !by_values && sifted.all_pass;
    step.unknown_keys = sifted.unknown_rows;
    plan.candidates =
        std::exchange(found_any, true) ? Intersection(plan.candidates, sifted.rows) : std::move(sifted.rows);
    if (!plan.candidates.empty()) continue;
    plan.rows = {};
    return true;
  }
  // Listing bucket runs takes the whole key.
  if (found_any && plan.lacking_runs.empty()) {
    const uint32_t zones = (plan.candidates.back().end - 1) / columns::kZoneRows + 1;
    plan.rows = {plan.candidates.front().first / columns::kZoneRows * columns::kZoneRows,
                 std::min(zones * columns::kZoneRows, plan.group_rows)};
  }
  return found_any;
}

bool FitCandidates(UnitPlan& plan) {
  if (plan.candidates.empty()) return true;
  if (plan.candidates.front().first < plan.rows.first || plan.candidates.back().end > plan.rows.end) {
    plan.candidates = Intersection(plan.candidates, std::array{plan.rows});
  }
  for (RowRange& rows : plan.candidates) rows = {rows.first - plan.rows.first, rows.end - plan.rows.first};
  return !plan.candidates.empty();
}

void KeepBucketRuns(std::span<const uint8_t> buckets, const RowOrder& order, size_t key, const columns::Unit& unit,
                    cache::DiskCache& cache) {
  const memory::WorkingFor shared(memory::kNobody);
  cache.Put(NameOf(order, key, unit), columns::ListBucketRuns(buckets), {.uses = cache::Heat::kHotUses});
}

}  // namespace varve::scan
