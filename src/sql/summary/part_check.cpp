#include "sql/summary/part_check.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "catalog/files/file_bounds.h"
#include "catalog/files/masked_file.h"
#include "embedded/column_type.h"
#include "sql/kernels/pipeline.h"

namespace varve::sql {
namespace {

using catalog::Bounds;
using catalog::pb::Column;

// Values that lie all over the table would have each file compared with every other.
constexpr uint64_t kMostRowsToCompare = 1 << 27;

bool MayShare(const Bounds& one, const Bounds& other) {
  const auto is_below = [](const Bounds& low, const Bounds& high) {
    return low.Has(Bounds::kOnlyNulls) ||
           (low.Has(Bounds::kHasMax) && high.Has(Bounds::kHasMin) && low.max.view() < high.min.view());
  };
  return !is_below(one, other) && !is_below(other, one);
}

bool CanBoundRegion(const Column& column) {
  const duckdb::LogicalType type = embedded::ParseType(column.type());
  return type == duckdb::LogicalType::DATE || (type.IsIntegral() && kernels::IsNarrowInteger(type));
}

}  // namespace

const std::optional<std::vector<std::string>>& PartCheck::DigestsOf(const pb::Summary& summary) {
  const auto [entry, is_new] = digests_.try_emplace(&summary);
  if (!is_new) return entry->second;
  std::vector<std::string> digests;
  for (const SummaryKey& key : summary.keys()) {
    for (const SummaryLookUp& look_up : key.look_ups()) {
      auto digest = probes_.Digest(look_up, find_);
      if (!digest) return entry->second;
      digests.push_back(*std::move(digest));
    }
  }
  return entry->second = std::move(digests);
}

std::expected<PartCheck::Gap, std::string> PartCheck::GapOf(const pb::Summary& summary,
                                                            const catalog::DerivedPart& part,
                                                            const std::vector<const File*>& sources) {
  const auto& digests = DigestsOf(summary);
  if (!digests || !std::ranges::equal(*digests, FactsOf(part).digests()))
    return std::unexpected("a table that it looks up has changed");

  std::vector<Doubt> doubts;
  uint64_t source_rows = 0;
  for (const File* now : sources) {
    source_rows += now->row_count();
    const auto seen = std::ranges::find(part.stored.sources(), catalog::DataId(*now), catalog::DataId);
    if (seen == part.stored.sources().end()) {
      spdlog::error("part {} of a summary was offered for file {}, which it lacks", part.stored.id(), now->id());
      return std::unexpected("it was made from other files");
    }
    if (seen->id() != now->id())
      doubts.emplace_back([this, seen, now](const Column& key) { return probes_.DeletedRows(*seen, *now, key); });
  }
  const bool has_lost_rows = !doubts.empty();
  bool is_known = true;
  for (const Measure& measure : summary.measures()) {
    if (measure.kind() == Measure::DISTINCT_COUNT)
      is_known = is_known && AddSharing(ColumnOf(measure.column_ids(0)), sources, doubts);
  }
  if (auto gap = is_known ? Enclose(summary, doubts, source_rows) : std::nullopt) return *std::move(gap);
  return std::unexpected(has_lost_rows ? "its rows have changed" : "other files may have values that it counts");
}

bool PartCheck::AddSharing(const Column& counted, const std::vector<const File*>& sources, std::vector<Doubt>& doubts) {
  auto& bounds = bounds_[counted.id()];
  if (bounds.empty()) {
    auto by_id = catalog::BoundsOfFiles(table_, {}, counted.id());
    for (const File* file : files_) bounds[file] = by_id[file->id()];
  }
  for (const File* source : sources) {
    const Bounds& own = bounds.at(source);
    std::vector<const File*> others;
    uint64_t rows = 0;
    for (const auto& [other, range] : bounds) {
      if (!MayShare(own, range) || std::ranges::contains(sources, other)) continue;
      others.push_back(other);
      rows += other->row_count();
    }
    if (others.empty()) continue;
    const auto sharing = rows <= kMostRowsToCompare ? probes_.Sharing(*source, others, counted) : std::nullopt;
    if (!sharing) return false;
    for (const File* other : *sharing) {
      doubts.emplace_back([this, source, other, &counted](const Column& key) {
        return probes_.SharedRows(*source, *other, counted, key);
      });
    }
  }
  return true;
}

std::optional<PartCheck::Gap> PartCheck::Enclose(const pb::Summary& summary, const std::vector<Doubt>& doubts,
                                                 uint64_t source_rows) const {
  // Unless the files are sorted by the key, it is tested in all their rows, each for a part of a row's usual cost.
  // Those that pass then lie scattered.
  constexpr uint64_t kTestsPerRow = 4;
  constexpr uint64_t kCostOfScatteredRow = 2;
  if (doubts.empty()) return Gap();
  const auto& order = table_.definition().options.cluster_by();
  std::vector<std::pair<uint64_t, catalog::ColumnId>> candidates;
  for (const SummaryKey& key : summary.keys()) {
    if (!key.is_whole() || !CanBoundRegion(ColumnOf(key.column_id()))) continue;
    candidates.emplace_back(!order.empty() && order[0] == key.column_id() ? 0 : source_rows / kTestsPerRow,
                            key.column_id());
  }
  std::ranges::sort(candidates);
  std::optional<Gap> best;
  for (const auto& [least_rows, key] : candidates) {
    if (best && best->rows <= least_rows) break;
    Gap gap{.rows = least_rows};
    std::set<int64_t> values;
    const bool encloses = std::ranges::all_of(doubts, [&](const Doubt& doubt) {
      const auto touched = doubt(ColumnOf(key));
      if (!touched || touched->values.empty()) return touched.has_value();
      const size_t known = values.size();
      values.insert_range(touched->values);
      gap.rows += (least_rows == 0 ? 1 : kCostOfScatteredRow) * touched->rows * (values.size() - known) /
                  touched->values.size();
      return gap.rows < source_rows;
    });
    if (!encloses || (best && best->rows <= gap.rows)) continue;
    *gap.region.mutable_column() = ColumnOf(key);
    gap.region.mutable_values()->Assign(values.begin(), values.end());
    best = std::move(gap);
  }
  return best;
}

const Column& PartCheck::ColumnOf(catalog::ColumnId id) const {
  return *std::ranges::find(table_.definition().columns, id, &Column::id);
}

}  // namespace varve::sql
