#include "coordinator/system/query_archive.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <future>

#include "base/in_parallel.h"
#include "store/outage.h"

namespace varve::coordinator {
namespace {

// A segment is written whole at each save, so it takes no further batch once it has so many bytes.
constexpr size_t kFullSegmentBytes = 1 << 20;
constexpr size_t kMostBatchBytes = 2 << 20;
constexpr size_t kMostUnsavedBytes = 24 << 20;
constexpr size_t kSegmentsAtOnce = 8;
constexpr Duration kSweepPeriod = 1h;
constexpr Duration kPatienceAtExit = 1s;
constexpr Duration kLookForCancel = 50ms;

}  // namespace

bool QueryArchive::Reader::Next(pb::QueryRecord& record) {
  while (!fetched_.empty() || !keys_.empty()) {
    if (fetched_.empty()) Fetch();
    const auto& records = fetched_.front().records();
    if (next_record_ == records.size()) {
      fetched_.pop_front();
      next_record_ = 0;
    } else if (record.ParseFromString(records[next_record_++]) &&
               Timestamp(Duration(record.started_at_us())) >= oldest_kept_) {
      return true;
    }
  }
  return false;
}

void QueryArchive::Reader::Fetch() {
  CancelScope::ThrowIfCanceled();
  fetched_.resize(std::min(keys_.size(), kSegmentsAtOnce));
  InParallel(fetched_.size(), kSegmentsAtOnce,
             [&](size_t index, size_t) { fetched_[index] = segments_.Read(keys_[index]); });
  keys_.erase(keys_.begin(), keys_.begin() + std::ssize(fetched_));
}

QueryArchive::QueryArchive(std::shared_ptr<store::ObjectStore> store, Options options)
    : segments_(std::move(store)), options_(std::move(options)) {
  if (options_.retention > 0s) saver_ = std::jthread(std::bind_front(&QueryArchive::KeepSaving, this));
}

QueryArchive::~QueryArchive() {
  saver_ = {};
  const auto cancel = std::make_shared<Cancellation>();
  const auto last_save = std::async(std::launch::async, [&] {
    const CancelScope scope(cancel);
    Save();
  });
  last_save.wait_for(kPatienceAtExit);
  cancel->Cancel(Error(sqlstate::kShutdown, "shutting down"));
}

void QueryArchive::Add(const pb::QueryRecord& record) {
  if (options_.retention == 0s) return;
  Unsaved added{HistorySegments::HourOf(Timestamp(Duration(record.started_at_us()))), record.SerializeAsString()};
  const std::lock_guard lock(unsaved_mutex_);
  if (unsaved_bytes_ >= kMostUnsavedBytes) return dropped_.Add();
  unsaved_bytes_ += added.record.size();
  unsaved_.push_back(std::move(added));
  if (unsaved_bytes_ >= kMostUnsavedBytes / 4) filling_.notify_one();
}

void QueryArchive::KeepSaving(const std::stop_token& stop) {
  const auto cancel = std::make_shared<Cancellation>();
  const std::stop_callback on_stop(stop, [&] { cancel->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
  const CancelScope scope(cancel);
  for (Instant next_sweep;;) {
    {
      std::unique_lock lock(unsaved_mutex_);
      // What a failed save has left is no reason to hurry, so only new bytes count.
      const size_t left = unsaved_bytes_;
      filling_.wait_for(lock, stop, kSavePeriod, [&] { return unsaved_bytes_ >= left + kMostUnsavedBytes / 4; });
    }
    if (stop.stop_requested()) return;
    Save();
    if (Now() < next_sweep) continue;
    next_sweep = Now() + kSweepPeriod;
    try {
      segments_.Sweep(WallNow() - options_.retention);
    } catch (...) {
      spdlog::debug("the query history was not swept: {}", CurrentError().what());
    }
  }
}

std::optional<Error> QueryArchive::Save() try {
  const memory::WorkingFor history(memory::kNobody);
  std::unique_lock lock(save_mutex_, std::defer_lock);
  while (!lock.try_lock_for(kLookForCancel)) CancelScope::ThrowIfCanceled();
  MakeBatches();
  if (!batches_.empty() && !options_.may_write()) return store::Full(", or is being restored");
  for (; !batches_.empty(); batches_.pop_front()) {
    Batch& batch = batches_.front();
    try {
      Append(batch);
    } catch (const Error& error) {
      // A damaged segment must not hold up all later statements.
      if (error.code() != sqlstate::kCorrupt) throw;
      open_.erase(batch.hour);
      batch.segment = HistorySegments::NameOf(batch.hour, process_, ++last_number_);
      Append(batch);
    }
    saved_.Add(batch.records.size());
    const std::lock_guard count(unsaved_mutex_);
    for (const std::string& record : batch.records) unsaved_bytes_ -= record.size();
  }
  return std::nullopt;
} catch (...) {
  spdlog::debug("the query history is not saved just now: {}", CurrentError().what());
  return CurrentError();
}

void QueryArchive::MakeBatches() {
  std::unique_lock lock(unsaved_mutex_);
  std::vector<Unsaved> taken = std::exchange(unsaved_, {});
  lock.unlock();
  std::ranges::stable_sort(taken, {}, &Unsaved::hour);
  for (auto next = taken.begin(); next != taken.end();) {
    const Timestamp hour = next->hour;
    OpenSegment& open = open_[hour];
    if (open.name.empty() || open.bytes >= kFullSegmentBytes)
      open = {HistorySegments::NameOf(hour, process_, ++last_number_)};
    Batch& batch = batches_.emplace_back(hour, open.name, ++last_number_);
    for (const size_t before = open.bytes;
         next != taken.end() && next->hour == hour && open.bytes - before < kMostBatchBytes; ++next) {
      open.bytes += next->record.size();
      batch.records.push_back(std::move(next->record));
    }
  }
  // Only a long statement still comes for an earlier hour.
  while (open_.size() > 2) open_.erase(open_.begin());
}

void QueryArchive::Append(const Batch& batch) const {
  segments_.Revise(batch.segment, [&](pb::HistorySegment& content) {
    if (content.last_batch() >= batch.number) return false;
    content.set_coordinator(options_.coordinator);
    content.set_last_batch(batch.number);
    content.mutable_records()->Add(batch.records.begin(), batch.records.end());
    return true;
  });
}

QueryArchive::Reader QueryArchive::Read(Timestamp earliest, Timestamp latest) const {
  const Timestamp oldest_kept = WallNow() - options_.retention;
  if (options_.retention == 0s) return {segments_, {}, oldest_kept};
  return {segments_, segments_.List(std::max(earliest, oldest_kept), latest), oldest_kept};
}

void QueryArchive::Delete(const absl::flat_hash_set<std::string>& query_ids, Timestamp earliest,
                          Timestamp latest) const {
  const std::vector<std::string> keys = segments_.List(earliest, latest);
  InParallel(keys.size(), kSegmentsAtOnce, [&](size_t index, size_t) {
    pb::QueryRecord record;
    const auto take_out = [&](pb::HistorySegment& content) {
      const auto deleted = std::ranges::remove_if(*content.mutable_records(), [&](const std::string& bytes) {
        return record.ParseFromString(bytes) && query_ids.contains(record.query_id());
      });
      const bool has_found = !deleted.empty();
      content.mutable_records()->erase(deleted.begin(), deleted.end());
      return has_found;
    };
    segments_.Revise(keys[index], take_out);
  });
}

}  // namespace varve::coordinator
