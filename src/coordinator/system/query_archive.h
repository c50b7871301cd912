#pragma once

#include <absl/container/flat_hash_set.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "base/crypto.h"
#include "base/error.h"
#include "base/metrics.h"
#include "coordinator/system/history_segments.h"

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
    // Whether the store may get new objects that nothing depends on.
    std::function<bool()> may_write;
  };

  // Gives the statements that the archive had when it was made, a segment at a time.
  class Reader {
   public:
    Reader(const HistorySegments& segments, std::vector<std::string> keys, Timestamp oldest_kept)
        : segments_(segments), keys_(std::from_range, std::move(keys)), oldest_kept_(oldest_kept) {}

    // Returns false at the end.
    bool Next(pb::QueryRecord& record);
    // It is that of the last record.
    const std::string& coordinator() const { return fetched_.front().coordinator(); }

   private:
    void Fetch();

    const HistorySegments& segments_;
    std::deque<std::string> keys_;
    Timestamp oldest_kept_;
    std::deque<pb::HistorySegment> fetched_;
    int next_record_ = 0;
  };

  QueryArchive(std::shared_ptr<store::ObjectStore> store, Options options);
  // It waits briefly for the store to take what is left.
  ~QueryArchive();

  // It does no I/O, and drops the record if too many wait for the store.
  void Add(const pb::QueryRecord& record);
  // Saves what has been added. If the store does not take all of it, the result says why.
  std::optional<Error> Save();

  // It may also give statements that began outside those times.
  Reader Read(Timestamp earliest, Timestamp latest) const;
  // Takes these statements, which began at those times, out of the store. If it throws, some may be gone.
  void Delete(const absl::flat_hash_set<std::string>& query_ids, Timestamp earliest, Timestamp latest) const;

 private:
  struct Unsaved {
    Timestamp hour;
    std::string record;
  };
  // It is sent again until its segment is known to have it.
  struct Batch {
    Timestamp hour;
    HistorySegments::Segment segment;
    uint64_t number = 0;
    std::vector<std::string> records;
  };
  struct OpenSegment {
    HistorySegments::Segment name;
    size_t bytes = 0;
  };

  void KeepSaving(const std::stop_token& stop);
  void MakeBatches();
  void Append(const Batch& batch) const;

  const HistorySegments segments_;
  const Options options_;
  const uint64_t process_ = RandomId();
  metrics::Counter saved_{"query_history_saved_total", "Statements that this coordinator has put into the store."};
  metrics::Counter dropped_{"query_history_dropped_total", "Statements that the store could not take in time."};

  std::mutex unsaved_mutex_;
  std::condition_variable_any filling_;
  std::vector<Unsaved> unsaved_;
  size_t unsaved_bytes_ = 0;  // Those of `batches_` count too.

  std::timed_mutex save_mutex_;  // It guards the next three.
  std::deque<Batch> batches_;
  std::map<Timestamp, OpenSegment> open_;  // By hour.
  uint64_t last_number_ = 0;               // Segments and batches draw from it.

  std::jthread saver_;
};

}  // namespace varve::coordinator
