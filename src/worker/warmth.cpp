#include "worker/warmth.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <future>

#include "base/cancel_scope.h"
#include "schedule/thresholds.h"

namespace varve::worker {
namespace {

using placement::WarehouseView;

// Each waits for one range of up to a few MB, so that together they fill a link of 10 Gbit/s.
constexpr size_t kRowGroupsPerThread = 8;
constexpr size_t kFewestRowGroupsAtOnce = 24;
constexpr size_t kMostRowGroupsAtOnce = 96;
// The rest is for forms that are larger than their chunks, for standbys, and for what queries fetch meanwhile.
constexpr uint64_t kCacheDivisor = 2;
// The pause between notes doubles from the first to the second.
constexpr Duration kFirstNoteAfter = 30s;
constexpr Duration kNotePeriod = 4min;
constexpr Duration kCoolingPeriod = 30min;
constexpr Duration kPatienceForLastNote = 2s;
// Less than the patience of the writer's call.
constexpr Duration kPatienceForNewFile = 1500ms;

void Attempt(std::string_view what, const auto& step) try { step(); } catch (const std::exception& error) {
  spdlog::info("cannot {}: {}", what, error.what());
}

// The row groups that one call has under way. Their jobs may outlive it.
struct Window {
  std::mutex mutex;
  std::condition_variable_any changed;
  std::atomic<size_t> row_groups = 0;
  Warmth::OfFile on_done;
};

}  // namespace

struct Warmth::Job {
  ~Job() { on_end(!has_failed); }

  // A noted file may have been collected since.
  void Try(const auto& step) try {
    reads->cancel.ThrowIfCanceled();
    if (!has_failed) step();
  } catch (const std::exception& error) {
    if (!has_failed.exchange(true)) spdlog::debug("cannot warm file {}: {}", file.id(), error.what());
  }

  catalog::pb::DataFile file;
  scan::Residence::Reads reads;
  std::function<scan::Residence::Columns(uint64_t kind)> choose_columns;
  std::move_only_function<void(bool is_ready)> on_end;
  scan::Residence::Columns columns;
  std::atomic<bool> has_failed = false;
};

Warmth::Warmth(scan::Residence& residence, HotNotes notes, const Neighbours& neighbours, PeerReads& peers,
               size_t threads, uint64_t cache_bytes)
    : residence_(residence),
      notes_(std::move(notes)),
      neighbours_(neighbours),
      peers_(peers),
      most_bytes_(cache_bytes / kCacheDivisor),
      row_groups_at_once_(std::clamp(kRowGroupsPerThread * threads, kFewestRowGroupsAtOnce, kMostRowGroupsAtOnce)),
      free_cores_(threads),
      pool_(row_groups_at_once_) {}

Warmth::~Warmth() { closing_->Cancel(Error(sqlstate::kShutdown, "the worker is stopping")); }

void Warmth::Start() {
  keeper_ = std::jthread([this](const std::stop_token& give_up) {
    const auto cancel = std::make_shared<Cancellation>();
    const std::stop_callback on_giving_up(give_up, [&] {
      stopping_.request_stop();
      cancel->Cancel(Error(sqlstate::kShutdown, "the worker is stopping"));
    });
    const CancelScope scope(cancel);
    KeepUntil(stopping_.get_token());
    kept_.set_value();
  });
}

void Warmth::Stop() {
  if (!stopping_.request_stop()) return;
  if (keeper_.joinable() && kept_.get_future().wait_for(kPatienceForLastNote) != std::future_status::ready)
    keeper_.request_stop();
}

bool Warmth::IsOwn(catalog::FileId file) const {
  const Neighbours::View view = neighbours_.view();
  const placement::pb::Member* owner = view->staying.OwnerOf(file);
  return owner != nullptr && owner->name() == neighbours_.self();
}

void Warmth::KeepUntil(const std::stop_token& stop) {
  // The first to start would own every file.
  const auto is_complete = [](const WarehouseView& view) { return view.staying.members().size() >= view.wanted; };
  Neighbours::View known = neighbours_.Await(is_complete, Now() + schedule::kWaitForAllResumed, stop);
  FetchNoted(std::bind_front(&Warmth::IsOwn, this), stop);
  Duration pause = kFirstNoteAfter;
  for (Instant next_note = Now() + pause, next_cooling = Now() + kCoolingPeriod; !stop.stop_requested();) {
    const auto differs = [&](const WarehouseView& view) {
      return !std::ranges::equal(view.serving.seeds(), known->serving.seeds());
    };
    const Neighbours::View before = std::exchange(known, neighbours_.Await(differs, next_note, stop));
    const auto has_gone = [&](auto worker) { return !std::ranges::contains(known->serving.seeds(), worker); };
    if (std::ranges::any_of(before->serving.seeds(), has_gone) && known->wanted > 0) {
      const auto is_orphan = [&](catalog::FileId file) {
        return has_gone(placement::SeedOf(before->serving.OwnerOf(file)->name())) && IsOwn(file);
      };
      FetchNoted(is_orphan, stop);
    }
    if (Now() < next_note) continue;
    WriteNote();
    pause = std::min(2 * pause, kNotePeriod);
    next_note = Now() + pause;
    if (Now() < next_cooling) continue;
    residence_.heat().Cool();
    next_cooling = Now() + kCoolingPeriod;
  }
  WriteNote();
}

void Warmth::WriteNote() {
  const uint64_t edition = residence_.heat().edition();
  if (edition == noted_edition_) return;
  Attempt("note what is hot", [&] {
    if (auto files = residence_.heat().HotFiles(); !files.empty()) notes_.Write(neighbours_.self(), std::move(files));
    noted_edition_ = edition;
  });
}

void Warmth::FetchNoted(const std::function<bool(catalog::FileId)>& wanted, const std::stop_token& stop,
                        const OfFile& on_done, bool asks_peers) {
  const Instant began = Now();
  std::vector<scan::pb::HotFile> noted;
  Attempt("read what was hot", [&] {
    const auto cancel = std::make_shared<Cancellation>();
    const std::stop_callback on_stop(stop, [&] { cancel->Cancel(Error(sqlstate::kCanceled, "warming has ended")); });
    const CancelScope scope(cancel);
    noted = notes_.Read();
  });
  for (const scan::pb::HotFile& hot : noted) {
    if (IsOwn(hot.file().id())) residence_.heat().Inherit(hot);
  }
  const auto reads = std::make_shared<cache::ReadContext>();
  if (asks_peers) reads->ask_peer = std::bind_front(&PeerReads::ReadOwn, &peers_);
  const auto window = std::make_shared<Window>();
  window->on_done = on_done;
  const auto await_fewer_than = [&](size_t row_groups) {
    std::unique_lock lock(window->mutex);
    return window->changed.wait(lock, stop, [&] { return window->row_groups < row_groups; }) && !stop.stop_requested();
  };
  uint64_t bytes = 0;
  for (const scan::pb::HotFile& hot : noted) {
    if (bytes >= most_bytes_ || !await_fewer_than(row_groups_at_once_)) break;
    if (!wanted(hot.file().id())) continue;
    for (const scan::pb::HotColumn& column : hot.columns()) bytes += column.bytes();
    scan::Residence::Columns columns(std::from_range, hot.columns() | std::views::transform(scan::AsColumn));
    auto on_end = [this, window, file = hot.file()](bool is_ready) {
      const std::lock_guard lock(window->mutex);
      if (is_ready) warmed_files_.Add();
      if (is_ready && window->on_done) window->on_done(file.id());
      window->row_groups -= file.row_groups();
      window->changed.notify_one();
    };
    window->row_groups += hot.file().row_groups();
    Begin(std::make_shared<Job>(hot.file(), reads, [columns](uint64_t) { return columns; }, std::move(on_end)));
  }
  await_fewer_than(1);
  reads->cancel.Cancel(Error(sqlstate::kCanceled, "warming has ended"));
  const std::lock_guard lock(window->mutex);
  window->on_done = nullptr;
  if (bytes > 0)
    spdlog::info("fetched {} KB of hot data in {} ms", reads->bytes_from_store >> 10, (Now() - began) / 1ms);
}

void Warmth::Prepare(const catalog::pb::DataFile& file, scan::Residence::Columns expected) {
  if (file.has_mask()) return;
  const auto choose_columns = [this, expected = std::move(expected)](uint64_t kind) {
    const scan::Residence::Columns hot = residence_.heat().HotColumnsOf(kind);
    return hot.empty() ? expected : hot;
  };
  std::promise<void> done;
  const std::future<void> ended = done.get_future();
  Begin(std::make_shared<Job>(file, std::make_shared<cache::ReadContext>(), choose_columns,
                              [done = std::move(done)](bool) mutable { done.set_value(); }));
  ended.wait_for(kPatienceForNewFile);
}

void Warmth::Begin(std::shared_ptr<Job> job) {
  pool_.Submit([this, job = std::move(job)] {
    const CancelScope scope(closing_);
    job->Try([&] { job->columns = job->choose_columns(residence_.Open(job->file, job->reads)); });
    for (uint32_t row_group = 0; row_group < job->file.row_groups() && !job->columns.empty(); ++row_group) {
      pool_.Submit([this, job, row_group] { job->Try([&] { ReadyRowGroup(*job, row_group); }); });
    }
  });
}

void Warmth::ReadyRowGroup(const Job& job, uint32_t row_group) {
  const CancelScope scope(closing_);
  const columns::Unit unit{job.file, row_group};
  const scan::Residence::Columns unconverted = residence_.Fetch(unit, job.columns, job.reads);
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
