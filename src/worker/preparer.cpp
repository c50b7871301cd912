#include "worker/preparer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/cancel_scope.h"

namespace varve::worker {
namespace {

// Each waits for one range of up to a few MB, so that together they fill a link of 10 Gbit/s.
constexpr size_t kRowGroupsPerThread = 8;
constexpr size_t kFewestRowGroupsAtOnce = 24;
constexpr size_t kMostRowGroupsAtOnce = 96;
// The rest is for forms that are larger than their chunks, for standbys, and for what queries fetch meanwhile.
constexpr uint64_t kCacheDivisor = 2;
// Less than the patience of the writer's call.
constexpr Duration kPatienceForNewFile = 1500ms;

// The row groups that one call has under way. Their jobs may outlive it.
struct Window {
  std::mutex mutex;
  std::condition_variable_any changed;
  std::atomic<size_t> row_groups = 0;
  std::atomic<uint64_t> bytes_from_store = 0;
  std::atomic<bool> is_abandoned = false;
};

}  // namespace

struct Preparer::Job {
  ~Job() { on_end(*this); }

  // A noted file may have been collected since.
  void Try(const auto& step) try {
    if (window && window->is_abandoned) has_failed = true;
    if (!has_failed) step();
  } catch (const std::exception& error) {
    if (!has_failed.exchange(true)) spdlog::debug("cannot warm file {}: {}", file.id(), error.what());
  }

  catalog::pb::DataFile file;
  std::vector<uint32_t> row_groups;
  scan::Residence::Reads reads;
  std::function<scan::Residence::Columns(uint64_t kind)> choose_columns;
  std::move_only_function<void(const Job&)> on_end;
  // These two are set for a noted file.
  std::shared_ptr<Window> window;
  std::optional<cache::Heat> heat;

  scan::Residence::Columns columns;
  std::atomic<bool> has_failed = false;
};

Preparer::Preparer(scan::Residence& residence, PeerReads& peers, size_t threads, uint64_t cache_bytes)
    : residence_(residence),
      peers_(peers),
      most_bytes_(cache_bytes / kCacheDivisor),
      row_groups_at_once_(std::clamp(kRowGroupsPerThread * threads, kFewestRowGroupsAtOnce, kMostRowGroupsAtOnce)),
      free_cores_(threads),
      pool_(row_groups_at_once_) {}

Preparer::~Preparer() { closing_->Cancel(Error(sqlstate::kShutdown, "the worker is stopping")); }

scan::Residence::Reads Preparer::ReadsOf(const scan::pb::HotFile& part) {
  auto reads = std::make_shared<cache::ReadContext>();
  reads->ask_peer = [this, joined = part.joined(), key = part.placement_key()](const cache::ChunkId& chunk) {
    return joined ? peers_.ReadJoined(chunk) : peers_.ReadOwn(key, chunk);
  };
  reads->is_joined = [joined = part.joined()](catalog::FileId) { return joined; };
  reads->placement_key_of = [key = part.placement_key()](catalog::FileId) { return key; };
  return reads;
}

void Preparer::PrepareNoted(std::span<const scan::pb::HotFile> noted,
                            const std::function<bool(const scan::pb::HotFile&)>& wanted, const std::stop_token& stop) {
  const Instant began = Now();
  const auto window = std::make_shared<Window>();
  const auto await_fewer_than = [&](size_t row_groups) {
    std::unique_lock lock(window->mutex);
    return window->changed.wait(lock, stop, [&] { return window->row_groups < row_groups; }) && !stop.stop_requested();
  };
  const auto on_end = [this](const Job& job) {
    if (!job.has_failed) warmed_files_.Add();
    job.window->bytes_from_store += job.reads->bytes_from_store;
    const std::lock_guard lock(job.window->mutex);
    job.window->row_groups -= job.row_groups.size();
    job.window->changed.notify_one();
  };
  uint64_t bytes = 0;
  for (const scan::pb::HotFile& part : noted) {
    if (bytes >= most_bytes_ || !await_fewer_than(row_groups_at_once_)) break;
    if (!wanted(part)) continue;
    bytes += scan::BytesOf(part);
    scan::Residence::Columns columns(std::from_range, part.columns() | std::views::transform(scan::AsColumn));
    // The file may have been replaced since, so it is in use, but gets a standby only once queries read it.
    const cache::Heat heat{cache::Heat::kHotUses + 1, part.joined(), part.placement_key()};
    auto job = std::make_shared<Job>(
        part.file(), scan::RowGroupsOf(part), ReadsOf(part),
        [columns = std::move(columns)](uint64_t) { return columns; }, on_end, window, heat);
    window->row_groups += job->row_groups.size();
    Begin(std::move(job));
  }
  await_fewer_than(1);
  window->is_abandoned = true;
  if (bytes > 0) {
    spdlog::info("prepared {} KB of hot data in {} ms, and fetched {} KB of it from the store", bytes >> 10,
                 (Now() - began) / 1ms, window->bytes_from_store >> 10);
  }
}

void Preparer::PrepareNew(const catalog::pb::DataFile& file, scan::Residence::Columns expected) {
  if (file.has_mask()) return;
  const auto choose_columns = [this, expected = std::move(expected)](uint64_t kind) {
    const scan::Residence::Columns hot = residence_.heat().HotColumnsOf(kind);
    return hot.empty() ? expected : hot;
  };
  std::promise<void> done;
  const std::future<void> ended = done.get_future();
  Begin(std::make_shared<Job>(file, std::ranges::to<std::vector>(std::views::iota(0U, file.row_groups())),
                              std::make_shared<cache::ReadContext>(), choose_columns,
                              [done = std::move(done)](const Job&) mutable { done.set_value(); }));
  ended.wait_for(kPatienceForNewFile);
}

void Preparer::Begin(std::shared_ptr<Job> job) {
  pool_.Submit([this, job = std::move(job)] {
    const CancelScope scope(closing_);
    job->Try([&] { job->columns = job->choose_columns(residence_.Open(job->file, job->reads)); });
    if (job->columns.empty()) return;
    for (const uint32_t row_group : job->row_groups) {
      pool_.Submit([this, job, row_group] { job->Try([&] { ReadyRowGroup(*job, row_group); }); });
    }
  });
}

void Preparer::ReadyRowGroup(const Job& job, uint32_t row_group) {
  const CancelScope scope(closing_);
  const columns::Unit unit{job.file, row_group};
  const scan::Residence::Columns unconverted = residence_.Fetch(unit, job.columns, job.reads, job.heat);
  if (unconverted.empty()) return;
  std::unique_lock lock(cores_mutex_);
  core_freed_.wait(lock, [this] { return free_cores_ > 0; });
  --free_cores_;
  lock.unlock();
  const absl::Cleanup release = [&] {
    lock.lock();
    ++free_cores_;
    core_freed_.notify_one();
  };
  residence_.Convert(unit, unconverted, job.reads);
}

}  // namespace varve::worker
