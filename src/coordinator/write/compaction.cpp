#include "coordinator/write/compaction.h"

#include <spdlog/spdlog.h>

#include <mutex>
#include <ranges>

#include "base/in_parallel.h"
#include "base/metrics.h"
#include "catalog/files/masked_file.h"
#include "catalog/find_column.h"
#include "coordinator/transaction/transaction.h"
#include "coordinator/write/catch_up.h"
#include "coordinator/write/period_plan.h"
#include "coordinator/write/rewrites.h"
#include "coordinator/write/write_tools.h"
#include "load/write/mask_writer.h"

namespace varve::coordinator {
namespace {

// Small files are among the newest, and so is whatever a compaction wrote.
constexpr size_t kFilesSeenUnasked = 20'000;
constexpr size_t kFilesSeenByOptimize = 1'000'000;
// A round keeps its version pinned, and one table should not keep the others waiting.
constexpr size_t kMostGroupsUnasked = 8;
constexpr double kUnsortedShare = 0.05;
constexpr int kMostRounds = 32;
constexpr int kMostFreshStarts = 3;
// Less is the small loads that the background merges, or a repair.
constexpr uint64_t kMostRowsLeftToOthers = 100'000;
// One reads while the other writes, and each uses all the threads.
constexpr size_t kSortsPerWorker = 2;
constexpr int kMostCatchUps = 4;
// Rows in no order at all take four or five bytes each.
constexpr size_t kMostOriginBytes = 96 << 20;
constexpr size_t kOriginBytesAtOnce = 384 << 20;

// Its upload is its own, so that the files of a lost race are swept at once.
struct Merge {
  Merge(const Services& services, std::shared_ptr<catalog::Snapshot> snapshot, size_t slices)
      : transaction(services.meta, std::move(snapshot)),
        ticket(services.file_names, transaction.upload()),
        outputs(slices),
        origins(slices),
        unfinished(slices) {}

  Transaction transaction;
  FileNames::Ticket ticket;
  // Of each slice.
  std::vector<NewFiles> outputs;
  std::vector<std::string> origins;
  size_t unfinished;
};

sql::Fragment FragmentOfSlice(const MergeTask& task, size_t slice, const Merge& merge, size_t origin_bytes) {
  exec::pb::WritePlan plan = task.plan;
  *plan.mutable_namer() = merge.ticket.namer();
  for (const catalog::LiveFile& live : task.files) {
    exec::pb::RewriteInput& input = *plan.add_inputs();
    *input.mutable_file() = live.file;
    input.set_end_row(catalog::StoredRows(live.file));
  }
  plan.set_most_origin_bytes(origin_bytes);
  if (slice > 0) plan.mutable_slice()->set_from(task.cuts[slice - 1]);
  if (slice < task.cuts.size()) plan.mutable_slice()->set_below(task.cuts[slice]);
  return FragmentOf(plan, task.cuts.size() + 1);
}

std::vector<DatedFile> Dated(std::vector<catalog::RangedFile> files, const catalog::pb::TableOptions& options) {
  std::vector<DatedFile> dated;
  dated.reserve(files.size());
  for (catalog::RangedFile& file : files) {
    const auto more = std::exchange(file.more_ranges, {});
    dated.emplace_back(std::move(file), more[0], more[1].and_then(std::bind_back(load::SpanOf, std::cref(options))));
  }
  return dated;
}

std::vector<catalog::RangedFile> FilesToPlan(const catalog::Table& table, size_t most) {
  const auto& keys = table.definition().options.cluster_by();
  const catalog::pb::Column* const time = load::PeriodColumn(table.definition());
  return catalog::NewestFiles(
      table, keys.empty() ? 0 : keys[0], most,
      time != nullptr ? std::vector{time->id(), load::kSpanColumn} : std::vector<catalog::ColumnId>());
}

PeriodPlan PlanPeriodsOf(const catalog::TableDefinition& table, std::vector<catalog::RangedFile> files, Effort effort,
                         size_t workers) {
  const auto cuts_across = [&](const std::pair<std::string, std::string>& range) {
    return load::CutsAcross(catalog::ColumnWithId(table.columns, table.options.cluster_by(0)), range);
  };
  return PlanPeriods(Dated(std::move(files), table.options), table.options, effort,
                     kSortsPerWorker * std::max<size_t>(workers, 1), cuts_across);
}

bool LostARace(const Error& error) {
  return error.code() == sqlstate::kWriteConflict || error.code() == sqlstate::kUndefinedTable;
}

}  // namespace

std::set<catalog::FileId> FilesAwaitingSort(const catalog::Table& table) {
  const catalog::TableDefinition& definition = table.definition();
  if (definition.options.manual_compaction() || load::PeriodColumn(definition) == nullptr) return {};
  return PlanPeriodsOf(definition, FilesToPlan(table, kFilesSeenUnasked), Effort::kWorthwhile, 1).awaiting_sort;
}

uint64_t UnsortedRows(const catalog::Table& table) {
  uint64_t rows = 0;
  for (const auto unsorted = FilesAwaitingSort(table); const catalog::LiveFile& live : table.Prune({}))
    rows += unsorted.contains(live.file.id()) ? live.file.row_count() : 0;
  return rows;
}

double ShareSorted(const catalog::Table& table) {
  return 1 - static_cast<double>(UnsortedRows(table)) / static_cast<double>(table.row_count() + 1);
}

bool IsBeingSorted(const catalog::Table& table) { return ShareSorted(table) < 1 - kUnsortedShare; }

// Files that another compaction has made of the old ones look like new loads, so then all count.
void Compaction::DropNewerFiles(std::vector<catalog::RangedFile>& files) {
  const auto is_newer = [&](const catalog::RangedFile& ranged) {
    return ranged.live.file.birth_version() > born_by && !written.contains(catalog::DataId(ranged.live.file));
  };
  const auto older_rows = [&] {
    uint64_t rows = 0;
    for (const catalog::RangedFile& ranged : files) rows += is_newer(ranged) ? 0 : ranged.live.file.row_count();
    return rows;
  };
  if (older_rows() + kMostRowsLeftToOthers < rows_considered && fresh_starts++ < kMostFreshStarts)
    born_by = newest_version;
  rows_considered = older_rows();
  std::erase_if(files, is_newer);
}

std::vector<MergeTask> Compaction::Plan(const catalog::Table& table) {
  const catalog::TableDefinition& definition = table.definition();
  const catalog::pb::TableOptions& options = definition.options;
  const bool asked = effort == Effort::kComplete;
  auto files = FilesToPlan(table, asked ? kFilesSeenByOptimize : kFilesSeenUnasked);
  if (born_by) DropNewerFiles(files);
  const auto first = std::views::take(asked ? kFilesSeenByOptimize : std::max(kMostGroupsUnasked, rewrites_at_once));
  std::vector<MergeTask> tasks;
  exec::pb::WritePlan plan = RewritePlan(definition, /*sorted=*/true);
  plan.set_is_hurried(is_hurried);
  sorts_anew = false;
  if (load::PeriodColumn(definition) == nullptr) {
    plan.mutable_options()->clear_period();
    for (auto& group : PlanCompaction(std::move(files), options, effort) | first)
      tasks.emplace_back(std::move(group), plan);
    return tasks;
  }
  PeriodPlan periods = PlanPeriodsOf(definition, std::move(files), effort, workers);
  sorts_anew = periods.sorts_anew;
  plan.mutable_options()->set_file_rows(periods.file_rows);
  for (PeriodGroup& group : periods.groups | first) {
    // Rows with equal keys then stay in the order of their arrival.
    std::ranges::stable_sort(group.files, {}, [](const catalog::LiveFile& live) { return live.file.birth_version(); });
    exec::pb::PeriodCuts& cuts =
        *tasks.emplace_back(std::move(group.files), plan, std::move(group.cuts)).plan.mutable_period_cuts();
    cuts.set_fewest_rows(group.fewest_rows);
    cuts.set_fewest_joining(group.fewest_joining);
    if (group.fewest_joining != UINT64_MAX)
      cuts.mutable_settled()->Assign(periods.settled.begin(), periods.settled.end());
  }
  return tasks;
}

bool Compaction::RunRound(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::Table& table) {
  std::vector<MergeTask> tasks = Plan(table);
  // Small loads must still be merged meanwhile, since OPTIMIZE leaves newer files alone.
  const auto is_large = [](const MergeTask& task) { return std::ranges::any_of(task.files, IsLarge); };
  leaves_work = effort == Effort::kWorthwhile && std::ranges::any_of(tasks, is_large) &&
                services.optimized_tables.AnyContains(table.definition().id, services.cluster);
  if (leaves_work) std::erase_if(tasks, is_large);
  return Rewrite(snapshot, table.definition(), std::move(tasks));
}

bool Compaction::AddChecksums(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::Table& table) {
  std::vector<MergeTask> tasks;
  const size_t limit = effort == Effort::kComplete ? kFilesSeenByOptimize : kMostGroupsUnasked;
  for (catalog::LiveFile& file : catalog::UncheckedFiles(table, limit))
    tasks.push_back({{std::move(file)}, RewritePlan(table.definition(), /*sorted=*/true)});
  return Rewrite(snapshot, table.definition(), std::move(tasks));
}

bool Compaction::Rewrite(const std::shared_ptr<catalog::Snapshot>& snapshot, const catalog::TableDefinition& definition,
                         std::vector<MergeTask> tasks) {
  std::vector<std::pair<size_t, size_t>> slices;
  size_t most_cuts = 0;
  for (const auto& [number, task] : std::views::enumerate(tasks)) {
    for (size_t slice = 0; slice <= task.cuts.size(); ++slice) slices.emplace_back(number, slice);
    most_cuts = std::max(most_cuts, task.cuts.size());
  }
  // Each large sort spills to its worker's disk.
  const size_t at_once = std::min(
      {slices.size(), rewrites_at_once, sorts_anew ? kSortsPerWorker * std::max<size_t>(workers, 1) : SIZE_MAX});
  std::vector<std::shared_ptr<Merge>> merges(tasks.size());
  std::mutex mutex;
  InParallel(slices.size(), at_once, [&](size_t item, size_t) {
    const auto [number, slice] = slices[item];
    const MergeTask& task = tasks[number];
    std::unique_lock lock(mutex);
    if (!merges[number]) merges[number] = std::make_shared<Merge>(services, snapshot, task.cuts.size() + 1);
    const std::shared_ptr<Merge> merge = merges[number];
    const size_t origin_bytes = std::min(kMostOriginBytes, kOriginBytesAtOnce / (at_once + most_cuts));
    const auto batches = exchange.Start(FragmentOfSlice(task, slice, *merge, origin_bytes));
    lock.unlock();
    exec::pb::Written result = AwaitWritten(*batches);
    lock.lock();
    for (const catalog::pb::NewFile& file : result.files()) written.insert(file.file().id());
    merge->outputs[slice].assign_range(result.files());
    merge->origins[slice] = std::move(*result.mutable_origins());
    if (--merge->unfinished > 0) return;
    merges[number].reset();
    static metrics::Counter wide("wide_merges_total", "Merges of a period that several workers shared by its keys");
    if (!task.cuts.empty()) {
      wide.Add();
      spdlog::info("merged {} files of {} in {} slices", task.files.size(), catalog::DisplayName(definition.name),
                   merge->outputs.size());
    }
    const NewFiles outputs(std::from_range, merge->outputs | std::views::join);
    if (Commit(merge->transaction, definition, task.files, outputs)) return;
    if (!CommitCaughtUp(merge->transaction, definition, task.files, outputs, merge->origins)) sorts_anew = false;
  });
  return !tasks.empty();
}

bool Compaction::Commit(Transaction& transaction, const catalog::TableDefinition& definition,
                        const std::vector<catalog::LiveFile>& inputs, const NewFiles& outputs) {
  catalog::pb::Operation operation =
      RewriteOperation(definition, effort == Effort::kComplete ? "OPTIMIZE" : "COMPACT", inputs, outputs);
  operation.mutable_rewrite()->set_same_rows(true);
  try {
    transaction.Stage({operation});
    newest_version = transaction.Commit(user, {}, cancel).version;
    return true;
  } catch (const Error& error) {
    if (!LostARace(error)) throw;
    return false;
  }
}

// A sort takes longer than the time between two repairs of a busy table, so starting again might never end.
bool Compaction::CommitCaughtUp(Transaction& transaction, const catalog::TableDefinition& definition,
                                const std::vector<catalog::LiveFile>& inputs, const NewFiles& sorted,
                                std::span<const std::string> origins) {
  const std::shared_ptr<const catalog::Table> before =
      transaction.base()->FindTable(definition.name, transaction.version());
  for (int attempt = 0; attempt < kMostCatchUps && std::ranges::none_of(origins, &std::string::empty); ++attempt) {
    transaction.Rebase(services.meta.Pin(user, meta::PinScope::kTablesRead, cancel));
    const auto now = transaction.Find(definition.name);
    if (!now || now->definition().id != definition.id ||
        now->definition().columns_changed != definition.columns_changed)
      return false;
    NewFiles outputs;
    const std::unique_ptr<load::MaskWriter> masks = services.loader.NewMaskWriter();
    auto caught_up = CatchUp(inputs, sorted, origins, catalog::DiffFiles(before.get(), now.get()),
                             std::bind_front(&load::MaskWriter::Read, masks.get()));
    if (!caught_up) return false;
    for (const auto& [file, dead] : std::views::zip(sorted, caught_up->dead)) {
      if (dead.empty()) {
        outputs.push_back(file);
      } else if (dead.size() < file.file().row_count()) {
        masks->Add(file.file(), std::move(dead), transaction.upload().NewFileId(),
                   [&outputs, stats = file.stats()](catalog::pb::NewFile masked) {
                     *outputs.emplace_back(std::move(masked)).mutable_stats() = stats;
                   });
      }
    }
    masks->Finish();
    if (!Commit(transaction, definition, caught_up->inputs, outputs)) continue;
    spdlog::info("a compaction of {} has caught up with changes to its rows", catalog::DisplayName(definition.name));
    return true;
  }
  return false;
}

void Compaction::Complete(const catalog::TableName& name, const std::string& warehouse, const std::string& pin_holder) {
  for (int round = 0; round < kMostRounds; round += sorts_anew ? 0 : 1) {
    const auto snapshot = services.meta.Pin(pin_holder, meta::PinScope::kTablesRead, cancel);
    const auto table = snapshot->FindTable(name, snapshot->version());
    if (!table || table->definition().kind != catalog::pb::TABLE) {
      throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", catalog::DisplayName(name));
    }
    newest_version = snapshot->version();
    // The warehouse may be starting or growing.
    workers = std::ranges::count(services.cluster.roster()->members, warehouse, &placement::pb::Member::warehouse);
    rewrites_at_once = RewritesAtOnce(services, warehouse);
    if (!born_by) born_by = newest_version;
    if (!RunRound(snapshot, *table) && !AddChecksums(snapshot, *table)) return;
  }
}

}  // namespace varve::coordinator
