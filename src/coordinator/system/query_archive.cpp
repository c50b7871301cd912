#include "coordinator/system/query_archive.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/in_parallel.h"
#include "store/outage.h"

namespace varve::coordinator {
namespace {

// A segment is written whole at each save, so it takes no further batch once it has so many bytes.
constexpr size_t kFullSegmentBytes = 1 << 20;
constexpr size_t kMostBatchBytes = 2 << 20;
constexpr size_t kMostUnsavedBytes = 24 << 20;
constexpr size_t kSegmentsAtOnce = 8;
constexpr Duration kPatienceAtExit = 1s;
constexpr Duration kLookForCancel = 50ms;
constexpr Duration kLookAtLease = 250ms;

// A segment takes statements for so long, and sweeps are so far apart.
Duration StepOf(Duration retention) { return std::clamp<Duration>(retention / 10, 1s, 1h); }

}  // namespace

bool QueryArchive::Reader::Next(pb::QueryRecord& record) {
  while (!wanted_.empty()) {
    if (fetched_.empty()) Fetch();
    const auto& records = fetched_.front().records();
    const bool may_repeat = wanted_.front().may_repeat;
    if (next_record_ == records.size()) {
      if (!may_repeat) given_ids_.clear();
      fetched_.pop_front();
      wanted_.pop_front();
      next_record_ = 0;
    } else if (record.ParseFromString(records[next_record_++]) &&
               (!may_repeat || given_ids_.insert(record.query_id()).second)) {
      return true;
    }
  }
  return false;
}

void QueryArchive::Reader::Fetch() {
  CancelScope::ThrowIfCanceled();
  fetched_.resize(std::min(wanted_.size(), kSegmentsAtOnce));
  InParallel(fetched_.size(), kSegmentsAtOnce,
             [&](size_t index, size_t) { fetched_[index] = segments_.Read(wanted_[index].key); });
}

QueryArchive::QueryArchive(std::shared_ptr<store::ObjectStore> store, Options options)
    : segments_(std::move(store)), options_(std::move(options)) {
  if (is_on()) saver_ = std::async(std::launch::async, &QueryArchive::KeepSaving, this);
}

QueryArchive::~QueryArchive() {
  if (!is_on()) return;
  std::unique_lock lock(unsaved_mutex_);
  is_ending_ = true;
  const Instant deadline = stop_deadline_.value_or(Now() + kPatienceAtExit);
  lock.unlock();
  needs_saver_.notify_one();
  saver_.wait_for(deadline - Now());
  give_up_->Cancel(Error(sqlstate::kShutdown, "the time to stop is over"));
  saver_.wait();
  TakeUnsaved();
  if (!taken_.empty()) spdlog::error("the query history lacks this coordinator's last {} statements", taken_.size());
}

void QueryArchive::Add(const pb::QueryRecord& record) {
  if (!is_on()) return;
  Unsaved added{SegmentName::HourOf(Timestamp(Duration(record.started_at_us()))), record.SerializeAsString()};
  const std::lock_guard lock(unsaved_mutex_);
  if (unsaved_bytes_ >= kMostUnsavedBytes) return dropped_.Add();
  unsaved_bytes_ += added.record.size();
  unsaved_.push_back(std::move(added));
  if (stop_deadline_ || unsaved_bytes_ >= kMostUnsavedBytes / 4) needs_saver_.notify_one();
}

void QueryArchive::BeginStop(Instant deadline) {
  const std::lock_guard lock(unsaved_mutex_);
  stop_deadline_ = deadline;
  needs_saver_.notify_one();
}

void QueryArchive::KeepSaving() {
  const CancelScope scope(give_up_);
  catalog::LeaseId lease = 0;
  Instant next_save = Now() + kSavePeriod;
  Instant next_sweep;
  // What a failed save has left is no reason to hurry, so only new bytes count.
  size_t left_bytes = 0;
  const auto is_urgent = [&] {
    return is_ending_ || (stop_deadline_ && !unsaved_.empty()) || unsaved_bytes_ >= left_bytes + kMostUnsavedBytes / 4;
  };
  for (bool is_last = false; !is_last;) {
    std::unique_lock lock(unsaved_mutex_);
    left_bytes = std::min(left_bytes, unsaved_bytes_);
    const bool is_due = needs_saver_.wait_for(lock, kLookAtLease, is_urgent) || Now() >= next_save;
    is_last = is_ending_;
    const bool is_stopping = is_last || stop_deadline_;
    const bool is_idle = unsaved_bytes_ == 0;
    lock.unlock();
    // A process that has lost its lease may have been excluded. The sooner it knows, the fewer statements it drops.
    const catalog::LeaseId earlier_lease = std::exchange(lease, options_.standing().lease);
    if ((!is_due && (lease == earlier_lease || lease == 0)) || (is_idle && (is_stopping || lease == 0))) continue;
    next_save = Now() + kSavePeriod;
    SaveAndWarn();
    if (!is_stopping && lease != 0 && Now() >= next_sweep && TryToSweep())
      next_sweep = Now() + StepOf(options_.retention);
    lock.lock();
    left_bytes = unsaved_bytes_;
  }
}

void QueryArchive::SaveAndWarn() {
  const std::optional<Error> error = Save();
  if (error && !has_warned_) spdlog::warn("the query history is not saved just now: {}", error->what());
  has_warned_ = error.has_value();
}

bool QueryArchive::TryToSweep() const try {
  const meta::Standing standing = options_.standing();
  if (standing.is_store_full) return false;
  segments_.Sweep({standing.clock, options_.retention});
  return true;
} catch (...) {
  spdlog::debug("the query history was not swept: {}", CurrentError().what());
  return false;
}

meta::Standing QueryArchive::LeasedStanding() const {
  if (options_.standing().first_lease == 0) options_.await_lease();
  return options_.standing();
}

std::optional<Error> QueryArchive::Save() try {
  if (!is_on()) return std::nullopt;
  const memory::WorkingFor history(memory::kNobody);
  std::unique_lock lock(save_mutex_, std::defer_lock);
  while (!lock.try_lock_for(kLookForCancel)) CancelScope::ThrowIfCanceled();
  TakeUnsaved();
  try {
    SaveTaken();
  } catch (const Error& error) {
    // These two concern only the open segment, so another may do at once.
    if (error.code() != sqlstate::kCorrupt && error.code() != sqlstate::kWriteConflict) throw;
    spdlog::warn("{}", error.what());
    SaveTaken();
  }
  return std::nullopt;
} catch (...) {
  return CurrentError();
}

// After a failure, the batch that is in doubt stays first.
void QueryArchive::TakeUnsaved() {
  std::unique_lock lock(unsaved_mutex_);
  std::vector<Unsaved> added = std::exchange(unsaved_, {});
  lock.unlock();
  std::ranges::stable_sort(added, {}, &Unsaved::hour);
  taken_.append_range(added | std::views::as_rvalue);
}

void QueryArchive::SaveTaken() {
  // A roll call must learn this process's first lease, even if there is nothing to save.
  const meta::Standing standing = LeasedStanding();
  if (taken_.empty() && !must_drop_ && standing.lease == admitted_under_) return;
  if (standing.is_store_full && !taken_.empty()) throw store::Full("");
  if (standing.lease != admitted_under_ || !open_) RejoinIfExcluded(standing);
  while (!taken_.empty()) AppendBatch(standing);
}

// Nobody can tell which of the statements a deletion has meant, so they all go.
void QueryArchive::RejoinIfExcluded(const meta::Standing& standing) {
  must_drop_ = must_drop_ || segments_.ReadIndex().Excludes(standing.first_lease);
  if (must_drop_) {
    open_.reset();
    segments_.ReviseIndex([&](HistoryIndex& index) { return index.Admit(standing.first_lease); });
    TakeUnsaved();
    spdlog::warn("this coordinator has missed a DELETE from the query history, and drops {} unsaved statements",
                 taken_.size());
    dropped_.Add(taken_.size());
    ReleaseTaken(taken_.size());
    must_drop_ = false;
  }
  admitted_under_ = standing.lease;
}

void QueryArchive::AppendBatch(const meta::Standing& standing) {
  const int64_t hour = taken_.front().hour;
  const Duration step = StepOf(options_.retention);
  const SegmentLife life{(standing.clock + standing.round_period) / step * step + step, options_.retention};
  // Whatever fails, the next batch goes to a new segment. So no trouble with one object holds up later statements.
  std::optional<OpenSegment> open = std::exchange(open_, std::nullopt);
  if (!open || open->name.hour != hour || open->life != life || open->bytes >= kFullSegmentBytes) {
    open = {{hour, process_, ++last_segment_}, life};
    segments_.Create(open->name.Key(), options_.coordinator);
    segments_.ReviseIndex([&](HistoryIndex& index) {
      return index.Open(standing.first_lease, open->name, life, /*after_failure=*/is_in_doubt_);
    });
  }
  size_t count = 0;
  for (const size_t before = open->bytes;
       count < taken_.size() && taken_[count].hour == hour && open->bytes - before < kMostBatchBytes; ++count) {
    open->bytes += taken_[count].record.size();
  }
  const std::string key = open->name.Key();
  is_in_doubt_ = true;
  segments_.Revise(key, [&, batch = ++last_batch_](pb::HistorySegment& content) {
    if (content.last_batch() >= batch) return false;
    if (!segments_.ReadIndex().MayAppend(standing.first_lease, key))
      throw Error(sqlstate::kWriteConflict, "the object {} of the query history has been closed", key);
    content.set_last_batch(batch);
    for (const Unsaved& each : taken_ | std::views::take(count)) content.add_records(each.record);
    return true;
  });
  is_in_doubt_ = false;
  open_ = open;
  saved_.Add(count);
  ReleaseTaken(count);
}

void QueryArchive::ReleaseTaken(size_t count) {
  size_t bytes = 0;
  for (; count > 0; --count, taken_.pop_front()) bytes += taken_.front().record.size();
  const std::lock_guard lock(unsaved_mutex_);
  unsaved_bytes_ -= bytes;
}

QueryArchive::Reader QueryArchive::Read(Timestamp earliest, Timestamp latest) const {
  if (!is_on()) return {segments_, {}};
  return {segments_, segments_.ReadIndex().Between(earliest, latest)};
}

void QueryArchive::PrepareDeletion(const RollCall& call) const {
  segments_.ExcludeAbsent(call);
  segments_.Sweep({LeasedStanding().clock, options_.retention});
}

void QueryArchive::Delete(const QueryIds& query_ids, Timestamp earliest, Timestamp latest) const {
  const std::vector<HistoryIndex::Segment> segments = segments_.ReadIndex().Between(earliest, latest);
  InParallel(segments.size(), kSegmentsAtOnce, [&](size_t index, size_t) {
    pb::QueryRecord record;
    const auto take_out = [&](pb::HistorySegment& content) {
      const auto deleted = std::ranges::remove_if(*content.mutable_records(), [&](const std::string& bytes) {
        return record.ParseFromString(bytes) && query_ids.contains(record.query_id());
      });
      const bool has_found = !deleted.empty();
      content.mutable_records()->erase(deleted.begin(), deleted.end());
      return has_found;
    };
    segments_.Revise(segments[index].key, take_out);
  });
}

}  // namespace varve::coordinator
