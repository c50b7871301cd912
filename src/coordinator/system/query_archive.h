#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <mutex>
#include <optional>

#include "base/cancel.h"
#include "base/crypto.h"
#include "base/error.h"
#include "base/metrics.h"
#include "coordinator/system/history_segments.h"
#include "coordinator/system/query_history.h"
#include "meta/standing.h"

namespace varve::coordinator {

// Keeps the records of ended statements in the store, for sys.query_history. It saves them in the background, so a
// store that is slow or away delays no statement. Thread-safe.
class QueryArchive {
 public:
  // A crash loses the statements of so long.
  static constexpr Duration kSavePeriod = 10s;

  struct Options {
    std::string coordinator;
    Duration retention{};  // With 0, it saves, shows and deletes nothing.
    std::function<meta::Standing()> standing;
    // It returns once this process has had a lease, or throws.
    std::function<void()> await_lease;
  };

  // Gives the statements that the archive had when it was made, a segment at a time.
  class Reader {
   public:
    Reader(const HistorySegments& segments, std::vector<SegmentName> wanted)
        : segments_(segments), wanted_(std::from_range, std::move(wanted)) {}

    // Returns false at the end.
    bool Next(pb::QueryRecord& record);
    // It is that of the last record.
    const std::string& coordinator() const { return fetched_.front().coordinator(); }

   private:
    void Fetch();

    const HistorySegments& segments_;
    std::deque<SegmentName> wanted_;
    std::deque<pb::HistorySegment> fetched_;  // These are the first of `wanted_`.
    int next_record_ = 0;
  };

  QueryArchive(const std::shared_ptr<store::ObjectStore>& store, Options options);
  // It saves what is left, until the deadline of BeginStop. Without one, it waits briefly.
  ~QueryArchive();

  bool is_on() const { return options_.retention > 0s; }
  // It does no I/O, and drops the record if too many wait for the store.
  void Add(const pb::QueryRecord& record);
  // Saves what has been added. If the store does not take all of it, the result says why.
  std::optional<Error> Save();
  // From now on each statement is saved at once, since the process may be killed before its end.
  void BeginStop(Instant deadline);

  // It may also give statements that began outside those times.
  Reader Read(Timestamp earliest, Timestamp latest) const;
  // After this, the store has no ended statement that a Reader does not give, and no absent writer can add one.
  // A deletion begins and ends with it.
  void SweepAfter(const RollCall& call) const;
  // Takes these statements, which began at those times, out of the store. If it throws, some may be gone. Another
  // process may be copying them just then, and has removed its copy once it confirms its next Save.
  void Delete(const QueryIds& query_ids, Timestamp earliest, Timestamp latest);

 private:
  struct Unsaved {
    int64_t hour = 0;
    std::string record;
  };
  // It has the first `count` of `taken_`.
  struct StoredBatch {
    Batch batch;
    size_t count = 0;
  };

  void KeepSaving();
  void SaveAndWarn();
  bool TryToSweep() const;
  meta::Standing LeasedStanding() const;
  std::unique_lock<std::timed_mutex> LockSaving();
  // Returns the segments that have to be looked at again.
  std::vector<SegmentName> TakeOut(const QueryIds& query_ids, std::vector<SegmentName> names);
  // These need `save_mutex_`.
  void TakeUnsaved();
  void SaveTaken();
  void Rejoin(HistoryWriter writer);
  pb::HistorySegment ContentToExtend(const HistoryIndex& index, int64_t hour, SegmentLife life);
  void StoreBatch(const HistoryIndex& index, const meta::Standing& standing);
  // Returns whether the index has taken it.
  bool EnterBatch(std::optional<HistorySegments::Index> known);
  void ReleaseTaken(size_t count);

  HistorySegments segments_;
  const Options options_;
  const uint64_t process_ = RandomId();
  metrics::Counter saved_{"query_history_saved_total", "Statements that this coordinator has put into the store."};
  metrics::Counter dropped_{"query_history_dropped_total", "Statements that this coordinator has given up saving."};

  std::mutex unsaved_mutex_;  // It guards the next five.
  std::condition_variable needs_saver_;
  std::vector<Unsaved> unsaved_;
  size_t unsaved_bytes_ = 0;  // Those of `taken_` count too.
  std::optional<Instant> stop_deadline_;
  bool is_ending_ = false;

  // It guards the next eight, and is held from the creation of an object until the index has decided on it.
  std::timed_mutex save_mutex_;
  std::deque<Unsaved> taken_;
  std::optional<SegmentName> open_;
  SegmentLife open_life_;
  uint64_t last_segment_ = 0;
  uint64_t last_batch_ = 0;
  std::optional<StoredBatch> undecided_;  // The index may have it, or may yet get it.
  catalog::LeaseId admitted_under_ = 0;   // Under this lease, the index was last seen not to exclude this process.
  bool must_drop_ = false;

  bool has_warned_ = false;  // Only the saver uses it.
  const std::shared_ptr<Cancellation> give_up_ = std::make_shared<Cancellation>();
  std::future<void> saver_;
};

}  // namespace varve::coordinator
