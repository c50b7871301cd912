#include "load/head_start.h"

#include <algorithm>

#include "base/thread_priority.h"
#include "load/row_order.h"
#include "load/sources/column_match.h"

namespace varve::load {
namespace {

// A client that takes longer over its next file gives up the turn and the memory meanwhile.
constexpr auto kPatience = std::chrono::milliseconds(500);
// Only headers are streamed.
constexpr uint64_t kReadAheadBytes = 1 << 20;

Error Abandoned() { return {sqlstate::kCanceled, "the load was abandoned"}; }

bool SortsAlike(const catalog::TableDefinition& one, const catalog::TableDefinition& other) {
  const auto serialized = &catalog::pb::Column::SerializeAsString;
  return std::ranges::equal(one.columns, other.columns, {}, serialized, serialized) &&
         std::ranges::equal(one.options.cluster_by(), other.options.cluster_by());
}

}  // namespace

SortingHeadStart::Work::Work(const Tools& tools, const catalog::TableDefinition& table)
    : dir(tools.folders), sorter(SorterFor(table, tools.limits, tools.pool, dir.path(), cancel)) {}

void SortingHeadStart::Work::Abandon() { cancel.Cancel(Abandoned()); }

SortingHeadStart::SortingHeadStart(const Tools& tools, catalog::TableDefinition table, InputOptions options)
    : tools_(tools),
      table_(std::move(table)),
      options_(std::move(options)),
      work_(std::make_unique<Work>(tools_, table_)),
      thread_([this] { Run(); }) {}

SortingHeadStart::~SortingHeadStart() {
  if (work_) work_->Abandon();
  Stop();
}

void SortingHeadStart::Offer(std::span<const InputFile> files) {
  const std::lock_guard lock(mutex_);
  waiting_.append_range(files.subspan(std::exchange(offered_, files.size())));
  news_.notify_one();
}

void SortingHeadStart::Stop() {
  {
    const std::lock_guard lock(mutex_);
    ended_ = true;
    news_.notify_one();
  }
  if (thread_.joinable()) thread_.join();
}

std::unique_ptr<SortingHeadStart::Work> SortingHeadStart::Finish(std::span<const InputFile> files,
                                                                 const catalog::TableDefinition& table,
                                                                 const Cancellation& cancel) {
  if (!work_) return nullptr;
  const bool fits = SortsAlike(table_, table);
  if (!fits) work_->Abandon();
  Offer(files);
  {
    const std::stop_callback on_cancel(cancel.token(), [this] { work_->Abandon(); });
    Stop();
  }
  if (failed_ || !fits || work_->sources.empty()) work_.reset();
  if (work_ && !work_->turn) work_->turn.emplace(tools_.turns, cancel);
  return std::move(work_);
}

std::vector<InputFile> SortingHeadStart::NextFiles() {
  std::unique_lock lock(mutex_);
  const auto has_news = [this] { return ended_ || !waiting_.empty(); };
  if (!news_.wait_for(lock, kPatience, has_news) || (!ended_ && work_->turn && work_->turn->keeps_others_waiting())) {
    lock.unlock();
    work_->sorter.FreeMemory();
    work_->turn.reset();
    lock.lock();
    news_.wait(lock, has_news);
  }
  return std::exchange(waiting_, {});
}

void SortingHeadStart::Run() {
  RunBehindQueries();
  try {
    LoadSession session(tools_.database, kReadAheadBytes, work_->cancel);
    for (auto files = NextFiles(); !files.empty(); files = NextFiles()) {
      const ScratchDir copies(work_->dir.path());
      const auto sources = OpenSources(session, files, options_, table_.columns, copies.path(), tools_.limits.threads);
      // Those arrive quickly, and their keys may show that they need no sort.
      if (std::ranges::any_of(sources, &SourceLayout::is_parquet, &SourceFile::layout)) throw Abandoned();
      if (sources.empty()) continue;
      if (!work_->turn) work_->turn.emplace(tools_.turns, work_->cancel);
      for (const std::string& query : SelectSql(sources, table_.columns)) {
        session.Visit(query, std::bind_front(&Sorter::Add, &work_->sorter));
      }
      work_->sources.append_range(sources);
    }
  } catch (...) {
    failed_ = true;
    work_->sorter.Discard();
    work_->turn.reset();
  }
}

}  // namespace varve::load
