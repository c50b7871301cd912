#include "coordinator/system/query_archive.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/in_parallel.h"
#include "store/outage.h"
#include "store/retry.h"

namespace varve::coordinator {
namespace {

// A segment is written whole at each save, so it takes no further batch once it has so many bytes.
constexpr size_t kFullSegmentBytes = 1 << 20;
constexpr size_t kMostBatchBytes = 2 << 20;
constexpr size_t kMostUnsavedBytes = 24 << 20;
constexpr size_t kSegmentsAtOnce = 8;
constexpr Duration kPatienceAtExit = 1s;
constexpr Duration kLongestRetrying = 30s;
constexpr Duration kLookForCancel = 50ms;
constexpr Duration kLookAtLease = 250ms;

// A segment takes statements for so long, and sweeps are so far apart.
Duration StepOf(Duration retention) { return std::clamp<Duration>(retention / 10, 1s, 1h); }

}  // namespace

bool QueryArchive::Reader::Next(pb::QueryRecord& record) {
  while (!wanted_.empty()) {
    if (fetched_.empty()) Fetch();
    const auto& records = fetched_.front().records();
    if (next_record_ == records.size()) {
      fetched_.pop_front();
      wanted_.pop_front();
      next_record_ = 0;
    } else if (record.ParseFromString(records[next_record_++])) {
      return true;
    }
  }
  return false;
}

void QueryArchive::Reader::Fetch() {
  CancelScope::ThrowIfCanceled();
  fetched_.resize(std::min(wanted_.size(), kSegmentsAtOnce));
  InParallel(fetched_.size(), kSegmentsAtOnce,
             [&](size_t index, size_t) { fetched_[index] = segments_.Read(wanted_[index]); });
}

QueryArchive::QueryArchive(const std::shared_ptr<store::ObjectStore>& store, Options options)
    : segments_(store), options_(std::move(options)) {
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

std::unique_lock<std::timed_mutex> QueryArchive::LockSaving() {
  std::unique_lock lock(save_mutex_, std::defer_lock);
  while (!lock.try_lock_for(kLookForCancel)) CancelScope::ThrowIfCanceled();
  return lock;
}

std::optional<Error> QueryArchive::Save() try {
  if (!is_on()) return std::nullopt;
  const memory::WorkingFor history(memory::kNobody);
  const auto lock = LockSaving();
  TakeUnsaved();
  SaveTaken();
  return std::nullopt;
} catch (...) {
  return CurrentError();
}

// After a failure, the batch that is undecided stays first.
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
  if (standing.is_store_full && !taken_.empty()) throw store::Full("");
  if (undecided_) EnterBatch(std::nullopt);
  segments_.RemoveLeftovers();
  store::Retries retries(kLongestRetrying, kLongestRetrying);
  while (!taken_.empty() || must_drop_ || standing.lease != admitted_under_) {
    // A batch rests on an index that is stored, so that no listing takes in its object.
    HistorySegments::Index index = segments_.ReviseIndex([](HistoryIndex&) { return false; });
    must_drop_ = must_drop_ || index.Excludes(standing.first_lease);
    if (must_drop_) Rejoin(standing.first_lease);
    admitted_under_ = standing.lease;
    if (taken_.empty()) return;
    StoreBatch(index, standing);
    const bool is_entered = undecided_ && EnterBatch(std::move(index));
    segments_.RemoveLeftovers();
    if (is_entered) {
      retries = store::Retries(kLongestRetrying, kLongestRetrying);
    } else {
      retries.PauseOrGiveUp("it does not take a segment of the query history");
    }
  }
}

// Nobody can tell which of the statements a deletion has meant, so they all go.
void QueryArchive::Rejoin(HistoryWriter writer) {
  segments_.ReviseIndex([&](HistoryIndex& index) { return index.Admit(writer); });
  TakeUnsaved();
  spdlog::warn("this coordinator has missed a DELETE from the query history, and drops {} unsaved statements",
               taken_.size());
  dropped_.Add(taken_.size());
  ReleaseTaken(taken_.size());
  must_drop_ = false;
}

// Leaves in `open_` the name of the content that it gives.
pb::HistorySegment QueryArchive::ContentToExtend(const HistoryIndex& index, int64_t hour, SegmentLife life) {
  std::optional<SegmentName> open = std::exchange(open_, std::nullopt).and_then([&](const SegmentName& name) {
    return name.hour == hour && open_life_ == life ? index.Current(name) : std::nullopt;
  });
  try {
    if (open) {
      pb::HistorySegment content = segments_.Read(*open);
      open_ = open;
      return content;
    }
  } catch (const Error& error) {
    if (error.code() != sqlstate::kCorrupt) throw;
    spdlog::warn("{}", error.what());
  }
  open_ = {hour, process_, ++last_segment_};
  open_life_ = life;
  return {};
}

void QueryArchive::StoreBatch(const HistoryIndex& index, const meta::Standing& standing) {
  const int64_t hour = taken_.front().hour;
  const Duration step = StepOf(options_.retention);
  const SegmentLife life{(standing.clock + standing.round_period) / step * step + step, options_.retention};
  pb::HistorySegment content = ContentToExtend(index, hour, life);
  // Whatever fails, the next batch goes to a new segment. So no trouble with one object holds up later statements, and
  // no segment is filled twice.
  const SegmentName earlier = std::exchange(open_, std::nullopt).value();
  content.set_coordinator(options_.coordinator);
  size_t count = 0;
  for (size_t bytes = 0; count < taken_.size() && taken_[count].hour == hour && bytes < kMostBatchBytes; ++count) {
    bytes += taken_[count].record.size();
    content.add_records(taken_[count].record);
  }
  SegmentName later = earlier.Successor();
  if (content.ByteSizeLong() >= kFullSegmentBytes) later.revision = SegmentName::kFilled;
  if (segments_.Create(later, content))
    undecided_ = StoredBatch{{{earlier, later, index.sweep()}, standing.first_lease, ++last_batch_, life}, count};
}

bool QueryArchive::EnterBatch(std::optional<HistorySegments::Index> known) {
  const StoredBatch stored = undecided_.value();
  const auto enter = [&](HistoryIndex& index) { return index.Enter(stored.batch); };
  // The segment may have been read at a later revision than `known` has, and only the newest index refuses for good.
  if (known && stored.batch.replacement.earlier.revision != 0 && !known->Names(stored.batch.replacement.earlier))
    known.reset();
  const HistorySegments::Index index = segments_.ReviseIndex(enter, std::move(known));
  undecided_.reset();
  segments_.Settle(stored.batch.replacement, index);
  if (!index.HasEntered(stored.batch)) return false;
  if (const SegmentName& name = stored.batch.replacement.later; name.revision != SegmentName::kFilled) open_ = name;
  saved_.Add(stored.count);
  ReleaseTaken(stored.count);
  return true;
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

void QueryArchive::SweepAfter(const RollCall& call) const {
  segments_.ReviseIndex([&](HistoryIndex& index) { return index.ExcludeAbsent(call); });
  segments_.Sweep({LeasedStanding().clock, options_.retention});
}

void QueryArchive::Delete(const QueryIds& query_ids, Timestamp earliest, Timestamp latest) {
  const std::vector<SegmentName> names = segments_.ReadIndex().Between(earliest, latest);
  for (const auto some : names | std::views::chunk(kSegmentsAtOnce)) {
    store::Retries retries(kLongestRetrying, kLongestRetrying);
    for (std::vector<SegmentName> left(std::from_range, some); !(left = TakeOut(query_ids, left)).empty();)
      retries.PauseOrGiveUp("it does not take a segment of the query history");
  }
}

std::vector<SegmentName> QueryArchive::TakeOut(const QueryIds& query_ids, std::vector<SegmentName> names) {
  CancelScope::ThrowIfCanceled();
  std::vector<std::optional<pb::HistorySegment>> rests(names.size());
  InParallel(names.size(), kSegmentsAtOnce, [&](size_t at, size_t) {
    pb::HistorySegment content = segments_.Read(names[at]);
    pb::QueryRecord record;
    const auto deleted = std::ranges::remove_if(*content.mutable_records(), [&](const std::string& bytes) {
      return record.ParseFromString(bytes) && query_ids.contains(record.query_id());
    });
    if (deleted.empty()) return;
    content.mutable_records()->erase(deleted.begin(), deleted.end());
    rests[at] = std::move(content);
  });
  if (std::ranges::none_of(rests, [](const auto& rest) { return rest.has_value(); })) return {};

  // Another deletion has either changed the index by now, or its last roll call waits for this lock.
  const auto lock = LockSaving();
  HistorySegments::Index index = segments_.ReviseIndex([](HistoryIndex&) { return false; });
  std::vector<std::optional<Replacement>> replacements(names.size());
  InParallel(names.size(), kSegmentsAtOnce, [&](size_t at, size_t) {
    const SegmentName later = names[at].Successor();
    if (rests[at] && index.Names(names[at]) && segments_.Create(later, *rests[at]))
      replacements[at] = Replacement{names[at], later, index.sweep()};
  });
  const auto replace = [&](HistoryIndex& revised) {
    bool has_changed = false;
    for (const std::optional<Replacement>& each : replacements) has_changed |= each && revised.Replace(*each);
    return has_changed;
  };
  index = segments_.ReviseIndex(replace, std::move(index));
  std::vector<SegmentName> left;
  for (const auto& [name, rest, replacement] : std::views::zip(names, rests, replacements)) {
    if (replacement) segments_.Settle(*replacement, index);
    const std::optional<SegmentName> current = index.Current(name);
    if (rest && current && !(replacement && current == replacement->later)) left.push_back(*current);
  }
  segments_.RemoveLeftovers();
  return left;
}

}  // namespace varve::coordinator
