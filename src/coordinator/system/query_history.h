#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <filesystem>
#include <mutex>
#include <thread>

#include "coordinator/system/activity.pb.h"

namespace varve::coordinator {

using QueryIds = absl::flat_hash_set<std::string>;

// Keeps a coordinator's most recent ended statements in its folder, for its next process. A crash loses the last second
// of them. A disk that fails loses them all, but fails no statement. Thread-safe.
class QueryHistory {
 public:
  static constexpr size_t kKeptQueries = 10'000;

  explicit QueryHistory(const std::filesystem::path& dir);

  // Users' IDs start over in another database, and go back in a restored one. So a record of another is no user's.
  void SetDatabase(std::string id);
  // Does no I/O.
  void Add(pb::QueryRecord record);
  // Those of earlier processes that are still among the most recent.
  void ReportEarlier(pb::Activity& activity) const;
  // When it returns, the folder no longer has these statements.
  void Forget(const QueryIds& ids);

 private:
  void KeepWriting(const std::stop_token& stop);
  void Save();

  const std::filesystem::path older_;
  const std::filesystem::path newer_;
  std::mutex files_mutex_;  // It guards the files and the next two, and comes before `mutex_`.
  size_t records_in_newer_ = 0;
  bool has_failed_ = false;
  mutable std::mutex mutex_;
  std::deque<pb::QueryRecord> earlier_;
  std::string database_;
  size_t added_ = 0;
  std::deque<pb::QueryRecord> unwritten_;
  std::jthread writer_;
};

}  // namespace varve::coordinator
