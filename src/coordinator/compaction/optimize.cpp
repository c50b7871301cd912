#include "coordinator/compaction/optimize.h"

#include "catalog/files/masked_file.h"
#include "coordinator/compaction/merges.h"
#include "coordinator/write/write_tools.h"

namespace varve::coordinator {
namespace {

constexpr int kMostRounds = 32;
constexpr int kMostFreshStarts = 3;
// Less is the small loads that the background merges, or a repair.
constexpr uint64_t kMostRowsLeftToOthers = 100'000;
constexpr size_t kMostChecksumRewrites = 1'000'000;

// It plans again whenever a merge has ended. Rounds only bound its work on a table that others keep changing: a round
// is over once the merges that were under way at its start have ended, and nothing waits for that.
class Optimizer {
 public:
  Optimizer(const Services& services, const OptimizeRequest& request, sql::Exchange& exchange,
            const Cancellation& cancel)
      : services_(services),
        request_(request),
        cancel_(cancel),
        merges_({services, cancel, Effort::kComplete, request.user}, exchange) {}

  catalog::Version Run() {
    for (bool is_plan_due = true;;) {
      if (is_plan_due && !merges_.has_queue() && !error_ && rounds_ < kMostRounds) {
        const bool begins_round = merges_.HaveEnded(end_of_round_);
        StartMerges();
        if (begins_round) BeginRound();
        is_plan_due = false;
      }
      if (merges_.is_idle()) break;
      for (const Merges::Ended& ended : merges_.Await()) {
        Note(ended);
        is_plan_due = true;
      }
    }
    if (error_) std::rethrow_exception(error_);
    return newest_version_;
  }

 private:
  // A first sort takes as many rounds as the table is large, so a round in which it got on does not count.
  void BeginRound() {
    end_of_round_ = merges_.last_number();
    if (!std::exchange(has_sorted_anew_, false)) ++rounds_;
  }

  void StartMerges() {
    const auto snapshot = services_.meta.Pin(request_.pin_holder, meta::PinScope::kTablesRead, cancel_);
    const auto table = snapshot->FindTable(request_.table, snapshot->version());
    if (!table || table->definition().kind != catalog::pb::TABLE) {
      throw Error(sqlstate::kUndefinedTable, "table \"{}\" does not exist", catalog::DisplayName(request_.table));
    }
    newest_version_ = snapshot->version();
    if (!born_by_) born_by_ = newest_version_;
    // The warehouse may be starting or growing.
    const size_t workers =
        std::ranges::count(services_.cluster.roster()->members, request_.warehouse, &placement::pb::Member::warehouse);
    merges_.SetLimits(RewritesAtOnce(services_, request_.warehouse), workers);

    std::vector<catalog::RangedFile> files = FilesToPlan(*table, Effort::kComplete);
    DropNewerFiles(files);
    auto tasks = PlanMerges(table->definition(), std::move(files), Effort::kComplete, workers, merges_.BusyFiles());
    if (tasks.empty() && merges_.is_idle()) tasks = PlanChecksums(*table, kMostChecksumRewrites);
    for (const MergeTask& task : tasks) {
      // A sort that has to wait is better planned later, with the late rows that the others will have left over.
      if (!task.sorts_anew || merges_.HasRoomFor(task)) merges_.Add(snapshot, table->definition(), task);
    }
  }

  // Files that another compaction has made of the old ones look like new loads, so then all count.
  void DropNewerFiles(std::vector<catalog::RangedFile>& files) {
    const auto is_newer = [&](const catalog::RangedFile& ranged) {
      return ranged.live.file.birth_version() > born_by_ && !written_.contains(catalog::DataId(ranged.live.file));
    };
    const auto older_rows = [&] {
      uint64_t rows = 0;
      for (const catalog::RangedFile& ranged : files) rows += is_newer(ranged) ? 0 : ranged.live.file.row_count();
      return rows;
    };
    if (older_rows() + kMostRowsLeftToOthers < rows_considered_ && fresh_starts_++ < kMostFreshStarts)
      born_by_ = newest_version_;
    rows_considered_ = older_rows();
    std::erase_if(files, is_newer);
  }

  void Note(const Merges::Ended& ended) {
    written_.insert_range(ended.outputs);
    newest_version_ = std::max(newest_version_, ended.version.value_or(0));
    has_sorted_anew_ |= ended.sorted_anew && ended.version;
    // The merges that are under way still commit, so that their work is not lost.
    if (ended.error && !error_) {
      error_ = ended.error;
      merges_.DropQueued();
    }
  }

  const Services& services_;
  const OptimizeRequest& request_;
  const Cancellation& cancel_;
  Merges merges_;
  std::exception_ptr error_;
  catalog::Version newest_version_ = 0;

  // Only the files born by `born_by_` and those in `written_` are considered.
  std::optional<catalog::Version> born_by_;
  std::set<catalog::FileId> written_;
  uint64_t rows_considered_ = 0;
  int fresh_starts_ = 0;

  int rounds_ = 0;
  uint64_t end_of_round_ = 0;  // This is the number of the round's last merge.
  bool has_sorted_anew_ = false;
};

}  // namespace

catalog::Version Optimize(const Services& services, const OptimizeRequest& request, sql::Exchange& exchange,
                          const Cancellation& cancel) {
  return Optimizer(services, request, exchange, cancel).Run();
}

}  // namespace varve::coordinator
