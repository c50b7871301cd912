#include "coordinator/compaction/compaction.h"

#include <ranges>

#include "catalog/files/masked_file.h"
#include "catalog/find_column.h"
#include "coordinator/compaction/period_plan.h"
#include "coordinator/write/rewrites.h"

namespace varve::coordinator {
namespace {

// Small files are among the newest, and so is whatever a compaction wrote.
constexpr size_t kFilesSeenUnasked = 20'000;
constexpr size_t kFilesSeenByOptimize = 1'000'000;
constexpr double kUnsortedShare = 0.05;

PeriodPlan PlanPeriodsOf(const catalog::TableDefinition& table, std::vector<catalog::RangedFile> files, Effort effort,
                         size_t workers, const std::set<catalog::FileId>& busy) {
  std::vector<DatedFile> dated;
  dated.reserve(files.size());
  for (catalog::RangedFile& file : files) {
    const auto more = std::exchange(file.more_ranges, {});
    const bool is_busy = busy.contains(catalog::DataId(file.live.file));
    dated.emplace_back(std::move(file), more[0],
                       more[1].and_then(std::bind_back(load::SpanOf, std::cref(table.options))), is_busy);
  }
  const auto cuts_across = [&](const std::pair<std::string, std::string>& range) {
    return load::CutsAcross(catalog::ColumnWithId(table.columns, table.options.cluster_by(0)), range);
  };
  return PlanPeriods(std::move(dated), table.options, effort, std::max<size_t>(workers, 1), cuts_across);
}

PeriodPlan PlanOfBackground(const catalog::Table& table) {
  const catalog::TableDefinition& definition = table.definition();
  if (definition.options.manual_compaction() || load::PeriodColumn(definition) == nullptr) return {};
  return PlanPeriodsOf(definition, FilesToPlan(table, Effort::kWorthwhile), Effort::kWorthwhile, 1, {});
}

uint64_t RowsAwaitingSort(const catalog::Table& table, const PeriodPlan& plan) {
  uint64_t rows = 0;
  for (const catalog::LiveFile& live : table.Prune({}))
    rows += plan.awaiting_sort.contains(live.file.id()) ? live.file.row_count() : 0;
  return rows;
}

}  // namespace

std::set<catalog::FileId> FilesAboutToBeReplaced(const catalog::Table& table) {
  PeriodPlan plan = PlanOfBackground(table);
  for (const PeriodGroup& group : plan.groups) {
    for (const catalog::LiveFile& live : group.files) {
      if (IsLarge(live)) plan.awaiting_sort.insert(live.file.id());
    }
  }
  return std::move(plan.awaiting_sort);
}

uint64_t SortingLeft(const catalog::Table& table) {
  const PeriodPlan plan = PlanOfBackground(table);
  return RowsAwaitingSort(table, plan) + plan.rows_never_sorted;
}

double ShareSorted(const catalog::Table& table) {
  const uint64_t rows = RowsAwaitingSort(table, PlanOfBackground(table));
  return 1 - static_cast<double>(rows) / static_cast<double>(table.row_count() + 1);
}

bool IsBeingSorted(const catalog::Table& table) { return ShareSorted(table) < 1 - kUnsortedShare; }

std::vector<catalog::RangedFile> FilesToPlan(const catalog::Table& table, Effort effort) {
  const auto& keys = table.definition().options.cluster_by();
  const catalog::pb::Column* const time = load::PeriodColumn(table.definition());
  return catalog::NewestFiles(
      table, keys.empty() ? 0 : keys[0], effort == Effort::kComplete ? kFilesSeenByOptimize : kFilesSeenUnasked,
      time != nullptr ? std::vector{time->id(), load::kSpanColumn} : std::vector<catalog::ColumnId>());
}

std::vector<MergeTask> PlanMerges(const catalog::TableDefinition& table, std::vector<catalog::RangedFile> files,
                                  Effort effort, size_t workers, const std::set<catalog::FileId>& busy) {
  std::vector<MergeTask> tasks;
  exec::pb::WritePlan plan = RewritePlan(table, /*sorted=*/true);
  if (load::PeriodColumn(table) == nullptr) {
    plan.mutable_options()->clear_period();
    const auto is_busy = [&](const catalog::LiveFile& live) { return busy.contains(catalog::DataId(live.file)); };
    for (auto& group : PlanCompaction(std::move(files), table.options, effort)) {
      if (std::ranges::none_of(group, is_busy)) tasks.emplace_back(std::move(group), plan);
    }
    return tasks;
  }
  PeriodPlan periods = PlanPeriodsOf(table, std::move(files), effort, workers, busy);
  plan.mutable_options()->set_file_rows(periods.file_rows);
  for (PeriodGroup& group : periods.groups) {
    // Rows with equal keys then stay in the order of their arrival.
    std::ranges::stable_sort(group.files, {}, [](const catalog::LiveFile& live) { return live.file.birth_version(); });
    MergeTask& task =
        tasks.emplace_back(std::move(group.files), plan, std::move(group.cuts), group.sorts_anew, group.pieces);
    task.plan.set_is_interim(group.is_interim);
    exec::pb::PeriodCuts& cuts = *task.plan.mutable_period_cuts();
    cuts.set_fewest_rows(group.fewest_rows);
    cuts.set_fewest_joining(group.fewest_joining);
    if (group.fewest_joining != UINT64_MAX)
      cuts.mutable_settled()->Assign(periods.settled.begin(), periods.settled.end());
  }
  return tasks;
}

std::vector<MergeTask> PlanChecksums(const catalog::Table& table, size_t most) {
  std::vector<MergeTask> tasks;
  for (catalog::LiveFile& file : catalog::UncheckedFiles(table, most))
    tasks.push_back({{std::move(file)}, RewritePlan(table.definition(), /*sorted=*/true)});
  return tasks;
}

}  // namespace varve::coordinator
