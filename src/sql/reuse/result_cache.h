#pragma once

#include <duckdb/common/types.hpp>

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <unordered_map>

#include "base/bounded_map.h"
#include "sql/cursor.h"
#include "sql/derived/derived_rights.h"
#include "sql/followed_settings.h"
#include "sql/reuse/first_sights.h"
#include "sql/reuse/table_reads.h"
#include "sql/statement.h"
#include "sql/statement_context.h"

namespace varve::sql {

struct KeptResult {
  catalog::Version version = 0;  // At which it was computed.
  TableReads reads;
  std::optional<int32_t> today;  // The date that it holds on, if it depends on that.
  duckdb::vector<std::string> names;
  duckdb::vector<duckdb::LogicalType> types;
  std::optional<std::string> rows;  // As a batch; empty if they were too many, so that nobody waits for them again.
  ScanCounters scanned;
  LookedUpColumns looked_up;  // By the derived files that gave its rows their order.
  FollowedSettings followed;
};

// Whole results, and the executions that are about to give one. Thread-safe.
class ResultCache {
  struct Flight;

 public:
  // Makes those who ask for the same wait, until it is destroyed.
  class Lead {
   public:
    Lead(ResultCache& cache, std::string key, std::shared_ptr<Flight> flight);
    ~Lead();
    Lead(const Lead&) = delete;
    Lead& operator=(const Lead&) = delete;

    // Lets queries at other versions tell whether the result will be theirs too.
    void Announce(TableReads reads);
    void Keep(std::shared_ptr<const KeptResult> result);

   private:
    ResultCache& cache_;
    const std::string key_;
    const std::shared_ptr<Flight> flight_;
  };

  // Neither, if the result is not worth keeping.
  struct Found {
    std::shared_ptr<const KeptResult> result;
    std::unique_ptr<Lead> lead;
  };

  explicit ResultCache(size_t capacity_bytes) : results_(capacity_bytes) {}

  // The answer at `snapshot` and on the date that `today` gives, or the task of computing it. May wait for another
  // execution; throws if canceled.
  Found Find(const std::string& key, catalog::Snapshot& snapshot, const DerivedRights& rights,
             const std::function<int32_t()>& today, const ContentFinder& content_of, const Cancellation& cancel);

 private:
  struct Flight {
    catalog::Version version = 0;
    std::condition_variable_any landed;
    // These are guarded by the cache's lock.
    std::shared_ptr<const TableReads> reads;
    std::shared_ptr<const KeptResult> result;
    bool ended = false;
  };

  BoundedMap<std::string, KeptResult> results_;
  FirstSights first_sights_;
  std::mutex mutex_;
  std::unordered_map<std::string, std::shared_ptr<Flight>> flights_;  // Each key's latest; at most one per thread.
};

}  // namespace varve::sql
