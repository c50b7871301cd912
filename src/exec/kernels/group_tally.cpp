#include "exec/kernels/group_tally.h"

#include <duckdb/storage/buffer_manager.hpp>

#include "embedded/instance.h"
#include "exec/kernels/groups/aggregation.h"

namespace varve::exec::kernels {
namespace {

// A run takes no further unit past this, which keeps its batch small. One that may cover its scan takes more.
constexpr size_t kFullBytes = 64 << 20;
constexpr size_t kFullBytesOfWholeScan = 256 << 20;
// Of a small worker's memory. Growing arrays take more than is counted, and other threads do the same.
constexpr size_t kFullShare = 16;
// Groups that are more than this hardly recur in other runs, and each thread had better send its own.
constexpr uint64_t kMostUnitedGroups = 4'000'000;
constexpr size_t kAlwaysUnitedGroups = 50'000;

// Groups are numbered by their keys' words if those are few, or if enough of them are expected to have rows.
constexpr uint64_t kAlwaysDirectWords = 1 << 12;
constexpr uint64_t kDirectWordsPerGroup = 2;
constexpr uint64_t kMostDirectWords = 1 << 16;
constexpr uint64_t kMostDirectWordsOfWholeScan = 1 << 21;
constexpr uint64_t kBytesPerDirectWord = 128;

// A thread that joins in must make each group again and then unite it, which takes about a quarter of the first
// figure. The last bounds the wait for a scan that is left to fewer threads.
constexpr auto kWorkPerGroup = 120ns;
constexpr auto kWorkPerDistinctValue = 4ns;
constexpr uint64_t kUsualDistinctValues = 1 << 20;
constexpr Duration kMostWorkForOneThread = 20ms;

class GroupTally : public Tally {
 public:
  GroupTally(const TallySetup& setup, std::unique_ptr<Cursor> cursor)
      : setup_(setup),
        full_bytes_(std::min(setup.plan.has_whole_scan() ? kFullBytesOfWholeScan : kFullBytes,
                             duckdb::BufferManager::GetBufferManager(setup.context).GetMaxMemory() / kFullShare)) {
    runs_.push_back(std::make_unique<Run>(std::move(cursor), setup.numberings));
    // Of other scans, a worker may have any share.
    const bool has_all = setup.plan.has_whole_scan();
    const uint64_t most =
        std::min(has_all ? kMostDirectWordsOfWholeScan : kMostDirectWords, full_bytes_ / kBytesPerDirectWord);
    runs_.front()->groups.Expect(
        has_all ? setup.estimated_groups : 0,
        std::max(kAlwaysDirectWords, std::min(kDirectWordsPerGroup * setup.estimated_groups, most)));
  }

  void Add(columns::UnitSource& units) override {
    embedded::IntoDuckDb([&] {
      Run& run = *runs_.front();
      while (run.cursor->Start(units.Next())) {
        run.cursor->selector().Finish([&](const Batch& batch) { run.groups.Add(batch); });
        if (is_full()) break;
      }
    });
  }

  void Absorb(std::unique_ptr<Tally> other) override {
    embedded::IntoDuckDb([&] {
      for (std::unique_ptr<Run>& run : static_cast<GroupTally&>(*other).runs_) {
        if (run->groups.all_bytes() > runs_.front()->groups.all_bytes()) std::swap(run, runs_.front());
        if (!runs_.front()->groups.Absorb(run->groups)) runs_.push_back(std::move(run));
      }
    });
  }

  Hold hold() const override {
    const bool is_few = runs_.front()->groups.groups() <= kAlwaysUnitedGroups;
    if (is_full() || (!is_few && setup_.estimated_groups > kMostUnitedGroups)) return Hold::kNever;
    return setup_.plan.has_whole_scan() ? Hold::kForWholeScan : Hold::kBriefly;
  }

  std::string Finish(bool covers_scan) override {
    return embedded::IntoDuckDb([&] {
      Output output = setup_.NewOutput();
      duckdb::DataChunk groups;
      groups.Initialize(duckdb::Allocator::DefaultAllocator(), setup_.pipeline.types(), kBatchRows);
      for (const std::unique_ptr<Run>& run : runs_) {
        run->groups.Close(covers_scan && setup_.plan.has_whole_scan() && runs_.size() == 1);
        if (setup_.plan.has_leader_lists()) run->groups.KeepLeaders(setup_.plan.leader_lists());
        for (; run->groups.Next(groups); groups.Reset()) output.Append(groups);
      }
      return output.Finish();
    });
  }

 private:
  struct Run {
    Run(std::unique_ptr<Cursor> own, const Numberings& numberings)
        : cursor(std::move(own)), groups(cursor->terms(), &numberings, nullptr) {}

    const std::unique_ptr<Cursor> cursor;
    Aggregation groups;
  };

  bool is_full() const {
    const Aggregation& groups = runs_.front()->groups;
    return runs_.size() > 1 || groups.all_bytes() > full_bytes_ || groups.is_nearly_full();
  }

  const TallySetup& setup_;
  const size_t full_bytes_;
  std::vector<std::unique_ptr<Run>> runs_;  // More than one if they could not be united.
};

}  // namespace

std::unique_ptr<Tally> NewGroupTally(const TallySetup& setup, std::unique_ptr<Cursor> cursor) {
  return std::make_unique<GroupTally>(setup, std::move(cursor));
}

Duration WorkThatRepaysTally(const TallySetup& setup) {
  if (setup.estimated_groups > kMostUnitedGroups) return 0s;
  auto work = kWorkPerGroup * setup.estimated_groups;
  for (const sql::pb::AggregateExport& how : setup.plan.exports()) {
    if (!how.has_distinct_values()) continue;
    const uint64_t values = how.distinct_values().size() != 0 ? how.distinct_values().size() : kUsualDistinctValues;
    work += kWorkPerDistinctValue * values;
  }
  return std::min(std::chrono::duration_cast<Duration>(work), kMostWorkForOneThread);
}

}  // namespace varve::exec::kernels
