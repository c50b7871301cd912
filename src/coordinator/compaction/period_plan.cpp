#include "coordinator/compaction/period_plan.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <span>

#include "catalog/files/masked_file.h"
#include "load/write/write_target.h"

// A file is unsorted, or holds one period, which is then settled, or is shared by periods that have few rows in it.
// journal/periods.md has the measurements behind the figures.
namespace varve::coordinator {
namespace {

constexpr uint64_t kMostFileRows = 2 << 20;
// A settled period is rewritten unasked only for this share of a full one. The second holds once a merge's late rows
// are the third, so that they do not pile up for good.
constexpr uint64_t kLeastShare = 64;
constexpr uint64_t kLeastShareInTheEnd = 1024;
constexpr uint64_t kMostLateShare = 8;
constexpr uint64_t kFewestRows = 16'384;
constexpr uint64_t kLargeRows = 8 * kFewestRows;
// A period is quiet once this share of its rows has been written elsewhere since its last change.
constexpr uint64_t kQuietShare = 4;
constexpr size_t kSmallFilesOfOpenPeriod = 4;
// A sort takes shared files along, up to this share of its rows.
constexpr uint64_t kCarriedShare = 8;
// A first sort is done in steps that commit by themselves, so a fault loses at most one step of each worker. A step has
// a worker's share of the table, within these bounds. Smaller ones would leave more periods to be merged again.
constexpr uint64_t kFewestRowsOfStep = 1'000'000;
constexpr uint64_t kMostRowsOfStep = 6 * kMostFileRows;
// While this share of a table is unsorted, its periods are not merged before all their rows have come.
constexpr uint64_t kFirstSortShare = 8;
// Each piece writes its file's whole mask again.
constexpr uint64_t kMostPieces = 16;

using Step = std::span<const DatedFile>;

uint64_t RowsOf(const DatedFile& file) { return file.keyed.live.file.row_count(); }

uint64_t RowsOf(std::span<const DatedFile> files) {
  uint64_t rows = 0;
  for (const DatedFile& file : files) rows += RowsOf(file);
  return rows;
}

bool Meet(const catalog::RangedFile::Range& a, const catalog::RangedFile::Range& b) {
  return a && b && a->first <= b->second && b->first <= a->second;
}

bool MeetsAny(std::span<const DatedFile> files, const DatedFile& other) {
  return std::ranges::any_of(files, [&](const DatedFile& file) { return Meet(file.times, other.times); });
}

std::string_view NewestTime(const DatedFile& file) { return file.times ? std::string_view(file.times->second) : ""; }

std::vector<catalog::RangedFile> Keyed(std::span<const DatedFile> files) {
  return std::ranges::to<std::vector>(files | std::views::transform(&DatedFile::keyed));
}

// A little under a full file, so that the writer seldom cuts one by its bytes.
uint64_t FileRows(std::span<const DatedFile> files, const catalog::pb::TableOptions& options) {
  double bytes = 1;
  double rows = 0;
  for (const DatedFile& file : files) {
    bytes += static_cast<double>(file.keyed.live.file.bytes());
    rows += static_cast<double>(catalog::StoredRows(file.keyed.live.file));
  }
  const double fitting = 0.8 * load::kFileBytes * rows / bytes;
  const uint64_t most = options.file_rows() != 0 ? options.file_rows() : kMostFileRows;
  return std::clamp<uint64_t>(static_cast<uint64_t>(fitting), 1, most);
}

class Planner {
 public:
  Planner(std::vector<DatedFile> files, const catalog::pb::TableOptions& options, Effort effort, size_t workers,
          const KeysAcross& keys_across)
      : effort_(effort),
        lanes_(kSortsPerWorker * workers),
        table_rows_(RowsOf(files)),
        step_rows_(std::clamp(table_rows_ / workers, kFewestRowsOfStep, kMostRowsOfStep)),
        keys_across_(keys_across) {
    plan_.file_rows = FileRows(files, options);
    sizes_.set_file_rows(plan_.file_rows);
    for (DatedFile& file : files) {
      rows_born_[file.keyed.live.file.birth_version()] += RowsOf(file);
      is_moving_rows_ |= file.is_busy && (!file.span || file.span->is_shared);
      is_rewriting_much_ |= file.is_busy && IsLarge(file.keyed.live) && !(file.span && file.span->is_shared);
      (!file.span ? unsorted_ : file.span->is_shared ? shared_ : settled_[file.span->first]).push_back(std::move(file));
    }
    std::erase_if(shared_, std::mem_fn(&DatedFile::is_busy));
    for (uint64_t later = 0; uint64_t& rows : rows_born_ | std::views::values | std::views::reverse)
      rows = later += rows;
    for (const auto& [period, own] : settled_) {
      plan_.settled.push_back(period);
      full_period_ = std::max(full_period_, RowsOf(own));
    }
  }

  PeriodPlan Plan() && {
    SortUnsorted();
    if (effort_ == Effort::kWorthwhile) {
      const auto sorts = std::ssize(plan_.groups);
      MergePeriods();
      const auto merges = std::ssize(plan_.groups);
      MergeLoose();
      // The small merges must not queue behind the periods'.
      std::rotate(plan_.groups.begin() + sorts, plan_.groups.begin() + merges, plan_.groups.end());
    } else {
      // While rows are on their way into the periods, merging those would be wasted.
      if (!is_moving_rows_ && plan_.groups.empty()) SplitShared();
      if (!is_moving_rows_ && plan_.groups.empty()) MergePeriods();
    }
    return std::move(plan_);
  }

 private:
  bool IsWide(uint64_t rows) const {
    return static_cast<double>(rows) > kSortLoad * static_cast<double>(plan_.file_rows);
  }

  void AddMixed(std::vector<catalog::LiveFile> files, uint64_t fewest_joining = UINT64_MAX) {
    plan_.groups.push_back({std::move(files), std::max(kFewestRows, full_period_ / kLeastShare), fewest_joining});
  }

  static std::vector<catalog::LiveFile> Live(std::span<const DatedFile> files) {
    return std::ranges::to<std::vector>(Keyed(files) | std::views::transform(&catalog::RangedFile::live));
  }

  void SortUnsorted() {
    const auto waits = [&](const DatedFile& file) {
      return effort_ == Effort::kWorthwhile && !IsLarge(file.keyed.live) && IsSmall(file.keyed, sizes_);
    };
    const auto waiting_end = std::ranges::stable_partition(unsorted_, waits).begin();
    std::vector<DatedFile> large(std::make_move_iterator(waiting_end), std::make_move_iterator(unsorted_.end()));
    unsorted_.erase(waiting_end, unsorted_.end());
    for (const DatedFile& file : large) {
      plan_.awaiting_sort.insert(file.keyed.live.file.id());
      unsorted_times_.push_back(file.times);
    }
    plan_.rows_never_sorted = RowsOf(large);
    is_first_sort_ = plan_.rows_never_sorted * kFirstSortShare >= table_rows_;
    for (auto* files : {&unsorted_, &large}) std::erase_if(*files, std::mem_fn(&DatedFile::is_busy));
    std::ranges::stable_sort(large, {}, NewestTime);
    for (const Step step : FirstSteps(CutIntoSteps(large))) {
      const size_t pieces = PiecesOf(step[0]);
      AddMixed(pieces > 1 ? Live(step) : WithCarried(step));
      plan_.groups.back().sorts_anew = true;
      plan_.groups.back().pieces = pieces;
      plan_.groups.back().is_interim = is_first_sort_ && IsWide(full_period_);
    }
  }

  size_t PiecesOf(const DatedFile& file) const {
    const catalog::pb::DataFile& entry = file.keyed.live.file;
    // The rows of a piece leave their file by a mask, whose positions have 32 bits.
    if (catalog::StoredRows(entry) > UINT32_MAX) return 1;
    return std::clamp<uint64_t>((entry.row_count() + (step_rows_ / 4)) / step_rows_, 1, kMostPieces);
  }

  // Cutting from the oldest file on, the steps stay the same as others are done, and as new files arrive.
  std::vector<Step> CutIntoSteps(std::span<const DatedFile> files) const {
    std::vector<Step> steps;
    while (!files.empty()) {
      size_t count = 0;
      double load = 0;
      for (uint64_t rows = 0; count < std::min(files.size(), kMostInputs) && load < kSortLoad && rows < step_rows_;) {
        if (count > 0 && PiecesOf(files[count]) > 1) break;
        load += Load(files[count].keyed);
        rows += RowsOf(files[count++]);
      }
      steps.push_back(files.first(count));
      files = files.subspan(count);
    }
    return steps;
  }

  // Each lane goes back in time, so that the late rows which one step leaves over join their periods in the next. So
  // the steps that such rows wait for come first, and the other lanes begin evenly spread.
  std::vector<Step> FirstSteps(const std::vector<Step>& steps) const {
    std::vector<Step> first;
    std::set<const DatedFile*> taken;
    const auto take = [&](Step step) {
      if (first.size() < lanes_ && taken.insert(step.data()).second) first.push_back(step);
    };
    for (const DatedFile& late : shared_) {
      const auto step =
          std::ranges::lower_bound(steps, NewestTime(late), {}, [](Step s) { return NewestTime(s.back()); });
      if (step != steps.end() && MeetsAny(*step, late)) take(*step);
    }
    const size_t lanes = std::min(lanes_, steps.size());
    for (size_t lane = lanes; lane > 0; --lane) take(steps[(steps.size() * lane / lanes) - 1]);
    return first;
  }

  std::vector<catalog::LiveFile> WithCarried(std::span<const DatedFile> files) {
    std::vector<catalog::LiveFile> group = Live(files);
    uint64_t room = RowsOf(files) / kCarriedShare;
    std::erase_if(shared_, [&](const DatedFile& late) {
      if (RowsOf(late) > room || !MeetsAny(files, late)) return false;
      room -= RowsOf(late);
      group.push_back(late.keyed.live);
      return true;
    });
    return group;
  }

  // A first sort leaves a few late rows of every period. If they joined their periods then, the table would be written
  // a second time. So they stay in shared files while periods are still being sorted or merged.
  bool MayLateRowsJoin() const {
    const auto rewrites_much = [](const PeriodGroup& group) { return std::ranges::any_of(group.files, IsLarge); };
    return !is_rewriting_much_ && std::ranges::none_of(plan_.groups, rewrites_much);
  }

  void MergeLoose() {
    const bool may_join = MayLateRowsJoin();
    std::set<catalog::FileId> late;
    for (const DatedFile& file : shared_) late.insert(file.keyed.live.file.id());
    std::vector<catalog::RangedFile> loose;
    for (const auto* files : {&shared_, &unsorted_}) {
      for (const DatedFile& file : *files) loose.push_back({file.keyed.live, file.times});
    }
    for (auto& group : PlanCompaction(std::move(loose), sizes_, Effort::kWorthwhile)) {
      uint64_t late_rows = 0;
      for (const catalog::LiveFile& live : group)
        late_rows += late.contains(live.file.id()) ? live.file.row_count() : 0;
      const bool are_many = may_join && late_rows >= full_period_ / kMostLateShare;
      AddMixed(std::move(group), are_many ? std::max<uint64_t>(2, full_period_ / kLeastShareInTheEnd) : UINT64_MAX);
    }
  }

  // Until no period is in two shared files, or in a shared one and its own, and none of them is masked.
  void SplitShared() {
    std::ranges::sort(shared_, {}, [](const DatedFile& file) { return file.span->first; });
    for (std::span<const DatedFile> rest = shared_; !rest.empty();) {
      const auto next_settled = settled_.lower_bound(rest[0].span->first);
      const auto passes_settled = [&](int64_t last) {
        return next_settled != settled_.end() && next_settled->first <= last;
      };
      int64_t last = rest[0].span->last;
      size_t count = 1;
      for (double load = Load(rest[0].keyed); count < std::min(rest.size(), kMostInputs) && load < kSortLoad; ++count) {
        const DatedFile& next = rest[count];
        const bool would_join =
            2 * RowsOf(rest.first(count + 1)) < plan_.file_rows && !passes_settled(next.span->first);
        if (next.span->first > last && !would_join) break;
        last = std::max(last, next.span->last);
        load += Load(next.keyed);
      }
      if (count > 1 || passes_settled(last) || WantsFolding(rest[0].keyed.live.file, effort_))
        AddMixed(Live(rest.first(count)), 1);
      rest = rest.subspan(count);
    }
  }

  bool IsQuiet(std::span<const DatedFile> files) const {
    catalog::Version changed = 0;
    for (const DatedFile& file : files) changed = std::max(changed, file.keyed.live.file.birth_version());
    const auto later = rows_born_.upper_bound(changed);
    return later != rows_born_.end() && later->second >= RowsOf(files) / kQuietShare;
  }

  void MergePeriods() {
    for (const std::vector<DatedFile>& files : settled_ | std::views::values | std::views::reverse) {
      const bool awaits_rows = std::ranges::any_of(unsorted_times_, std::bind_front(Meet, files[0].times));
      if (IsWide(full_period_) && awaits_rows) {
        for (const DatedFile& file : files) plan_.awaiting_sort.insert(file.keyed.live.file.id());
        continue;
      }
      if ((is_first_sort_ && awaits_rows) || std::ranges::any_of(files, &DatedFile::is_busy)) continue;
      std::vector<catalog::RangedFile> keyed = Keyed(files);
      const bool is_wide = IsWide(RowsOf(files));
      if (is_wide) AddWide(PlanWideMerges(keyed, {plan_.file_rows, effort_, IsQuiet(files), keys_across_}));
      const Effort effort = IsQuiet(files) && !is_wide ? Effort::kComplete : effort_;
      for (auto& group : PlanCompaction(std::move(keyed), sizes_, effort, kSmallFilesOfOpenPeriod)) {
        // Quiet is no reason to fold a small mask.
        if (group.size() > 1 || WantsFolding(group[0].file, effort_)) plan_.groups.push_back({std::move(group)});
      }
    }
  }

  void AddWide(std::vector<WideMerge> merges) {
    for (auto& [files, cuts] : merges) {
      for (const catalog::LiveFile& live : files) plan_.awaiting_sort.insert(live.file.id());
      if (!cuts.empty()) {
        if (slices_ >= lanes_) continue;
        slices_ += cuts.size() + 1;
      }
      const bool sorts_anew = !cuts.empty();
      plan_.groups.push_back({.files = std::move(files), .cuts = std::move(cuts), .sorts_anew = sorts_anew});
    }
  }

  const Effort effort_;
  const size_t lanes_;  // The workers can do so many large sorts at once.
  const uint64_t table_rows_;
  const uint64_t step_rows_;
  const KeysAcross& keys_across_;
  catalog::pb::TableOptions sizes_;
  std::vector<DatedFile> unsorted_;
  std::vector<DatedFile> shared_;
  std::map<int64_t, std::vector<DatedFile>> settled_;
  std::map<catalog::Version, uint64_t> rows_born_;          // In the files of that version and of later ones.
  std::vector<catalog::RangedFile::Range> unsorted_times_;  // Of the large files.
  uint64_t full_period_ = 0;
  size_t slices_ = 0;
  bool is_first_sort_ = false;
  bool is_moving_rows_ = false;     // Unsorted or shared files are busy.
  bool is_rewriting_much_ = false;  // Large files that are not shared are busy.
  PeriodPlan plan_;
};

}  // namespace

bool IsLarge(const catalog::LiveFile& live) { return live.file.row_count() >= kLargeRows; }

PeriodPlan PlanPeriods(std::vector<DatedFile> files, const catalog::pb::TableOptions& options, Effort effort,
                       size_t workers, const KeysAcross& keys_across) {
  return Planner(std::move(files), options, effort, workers, keys_across).Plan();
}

}  // namespace varve::coordinator
