#include "sql/summary/part_check.h"

#include <algorithm>

#include "base/fallback.h"
#include "catalog/files/masked_file.h"
#include "catalog/find_column.h"
#include "embedded/column_type.h"

namespace varve::sql {
namespace {

using catalog::pb::Column;

constexpr size_t kMostValuesOnFewDays = 8;

bool CanEnclose(const Column& key) { return IsIntegerOrDate(embedded::ParseType(key.type())); }

auto CountedBy(const pb::Summary& summary) {
  return summary.measures() |
         std::views::filter([](const Measure& measure) { return measure.kind() == Measure::DISTINCT_COUNT; }) |
         std::views::transform([](const Measure& measure) { return measure.column_ids(0); });
}

}  // namespace

const std::optional<PartCheck::Digests>& PartCheck::DigestsOf(const pb::Summary& summary) {
  const auto [entry, is_new] = digests_.try_emplace(&summary);
  if (!is_new) return entry->second;
  Digests digests;
  for (const SummaryKey& key : summary.keys()) {
    for (const SummaryLookUp& look_up : key.look_ups()) {
      auto digest = probes_.Digest(ColumnOf(key.column_id()), look_up, find_);
      if (!digest) return entry->second;
      digests.push_back(std::move(digest));
    }
  }
  return entry->second = std::move(digests);
}

std::expected<PartCheck::Gap, std::string> PartCheck::GapOf(const pb::Summary& summary,
                                                            const catalog::DerivedPart& part,
                                                            const std::vector<const File*>& sources,
                                                            const catalog::DerivedSet* counting) {
  constexpr const char* kTableChanged = "a table that it looks up has changed";
  if (MayHaveMiscomparedTexts(summary, part, table_.definition()))
    return std::unexpected("an earlier release built it");
  std::vector<Doubt> doubts;
  size_t moved_members = 0;
  if (!AddMoved(summary, part, doubts, moved_members)) return std::unexpected(kTableChanged);
  uint64_t source_rows = 0;
  for (const File* now : sources) {
    source_rows += now->row_count();
    const File* seen = FindSource(part, catalog::DataId(*now));
    if (seen == nullptr) {
      NoteUnexpectedFallback(
          fmt::format("part {} was offered for file {}, which it lacks", part.stored.id(), now->id()));
      return std::unexpected("it was made from other files");
    }
    if (seen->id() != now->id())
      doubts.emplace_back([this, seen, now](const Column& key) { return probes_.DeletedRows(*seen, *now, key); });
  }
  const bool has_lost_rows = !doubts.empty();
  bool is_known = true;
  for (const catalog::ColumnId counted : CountedBy(summary)) {
    if (counting != nullptr) is_known = is_known && AddSharing(*counting, ColumnOf(counted), part, sources, doubts);
  }
  if (auto gap = is_known ? Enclose(summary, doubts, source_rows) : std::nullopt) {
    gap->moved_members = moved_members;
    return *std::move(gap);
  }
  if (moved_members > 0) return std::unexpected(kTableChanged);
  return std::unexpected(has_lost_rows ? "its rows have changed" : "other files may have values that it counts");
}

// A cell holds unless it has a row of a member that has moved. Its other members are still in one class, and one of
// them stands for it.
bool PartCheck::AddMoved(const pb::Summary& summary, const catalog::DerivedPart& part, std::vector<Doubt>& doubts,
                         size_t& members) {
  const auto& digests = DigestsOf(summary);
  const auto& seen = FactsOf(part).digests();
  if (!digests || std::cmp_not_equal(digests->size(), seen.size())) return false;
  int position = 0;
  for (const SummaryKey& key : summary.keys()) {
    for (const int end = position + key.look_ups_size(); position < end; ++position) {
      const std::string& digest = *(*digests)[position];
      if (digest == seen[position]) continue;
      const Column& column = ColumnOf(key.column_id());
      const auto [entry, is_new] = moved_.try_emplace({column.id(), &digest, seen[position]});
      std::optional<MovedMembers>& moved = entry->second;
      if (is_new) moved = CompareDigests(digest, seen[position], embedded::ParseType(column.type()));
      if (!moved) return false;
      members += moved->members.size();
      doubts.emplace_back([this, &part, &column, &values = moved->members](const Column& by) {
        // Rows under many values of the sort key are on most days of a period too, which is not worth a second probe.
        const catalog::pb::TableOptions& options = table_.definition().options;
        if (by.id() == options.period().column_id() && !options.cluster_by().empty() &&
            options.cluster_by(0) != by.id() && CanEnclose(ColumnOf(options.cluster_by(0)))) {
          const auto touched = probes_.RowsWith(part, column, values, ColumnOf(options.cluster_by(0)));
          if (touched && touched->values.size() > kMostValuesOnFewDays) return std::optional<Probes::Touched>();
        }
        return probes_.RowsWith(part, column, values, by);
      });
    }
  }
  return true;
}

const PartCheck::Sharers& PartCheck::SharersOf(const catalog::DerivedSet& set, const Column& counted) {
  const auto [entry, is_new] = sharers_.try_emplace(counted.id());
  Sharers& sharers = entry->second;
  if (!is_new) return sharers;
  sharers.all = FindSharedValues(probes_, table_, set, counted, files_);
  for (const File* file : files_) {
    const SharedValues::OfFile& shared = sharers.all->files.at(catalog::DataId(*file));
    if (shared.is_crowded || !shared.others.empty()) sharers.listed[catalog::DataId(*file)] = file;
    sharers.crowded += shared.is_crowded ? 1 : 0;
  }
  return sharers;
}

void PartCheck::CompareFiles(const catalog::DerivedSet& set) {
  for (const catalog::ColumnId counted : CountedBy(SummaryOf(set))) SharersOf(set, ColumnOf(counted));
}

void PartCheck::AddComparisons(const catalog::DerivedSet& set, pb::SummaryFacts& facts) {
  for (const catalog::ColumnId counted : CountedBy(SummaryOf(set)))
    *facts.add_comparisons() = CompareWithOthers(probes_, table_, set, ColumnOf(counted), files_);
}

bool PartCheck::AddSharing(const catalog::DerivedSet& set, const Column& counted, const catalog::DerivedPart& part,
                           const std::vector<const File*>& sources, std::vector<Doubt>& doubts) {
  if (sources.size() == files_.size()) return true;
  const Sharers& sharers = SharersOf(set, counted);
  size_t crowded = 0;
  for (const File* source : sources) {
    if (!sharers.listed.contains(catalog::DataId(*source))) continue;
    const SharedValues::OfFile& shared = sharers.all->files.at(catalog::DataId(*source));
    crowded += shared.is_crowded ? 1 : 0;
    for (const catalog::FileId id : shared.others) {
      const auto listed = sharers.listed.find(id);
      if (listed == sharers.listed.end() || FindSource(part, id) != nullptr) continue;
      doubts.emplace_back([this, source, other = listed->second, &counted](const Column& key) {
        return probes_.SharedRows(*source, *other, counted, key);
      });
    }
  }
  return crowded == 0 || crowded == sharers.crowded;
}

std::optional<PartCheck::Gap> PartCheck::Enclose(const pb::Summary& summary, const std::vector<Doubt>& doubts,
                                                 uint64_t source_rows) const {
  // Unless the files are sorted by the key, it is tested in all their rows, each for a part of a row's usual cost.
  // Those that pass then lie scattered. A later sort key has runs, which are tested sooner.
  constexpr uint64_t kTestsPerRow = 4;
  constexpr uint64_t kTestsOfRunsPerRow = 16;
  constexpr uint64_t kCostOfScatteredRow = 2;
  if (doubts.empty()) return Gap();
  const auto& order = table_.definition().options.cluster_by();
  std::vector<std::pair<uint64_t, catalog::ColumnId>> candidates;
  for (const SummaryKey& key : summary.keys()) {
    if (!key.is_whole() || !CanEnclose(ColumnOf(key.column_id()))) continue;
    const auto place = std::ranges::find(order, key.column_id());
    const uint64_t tests = source_rows / (place == order.end() ? kTestsPerRow : kTestsOfRunsPerRow);
    candidates.emplace_back(!order.empty() && place == order.begin() ? 0 : tests, key.column_id());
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
  return catalog::ColumnWithId(table_.definition().columns, id);
}

}  // namespace varve::sql
