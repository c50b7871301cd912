#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

#include "coordinator/services/services.h"
#include "coordinator/upkeep/sample.h"
#include "sql/derived/derived_use.h"

namespace varve::coordinator {

// What this coordinator's queries ask of large tables. A few queries a second are bound once more, on a thread of its
// own, so the others pay nothing. Thread-safe.
class Traffic {
 public:
  explicit Traffic(const Services& services) : services_(services) {}

  void Start();
  void Stop() { thread_ = {}; }

  // For a query that its user was allowed to run, once it has been planned.
  void Offer(const sql::Query& query, std::span<const pgtypes::Parameter> parameters,
             const sql::SettingValues& settings, const sql::DerivedUse& derived, const std::shared_ptr<QueryRun>& run);
  // The latest samples of each table that has had many new ones since it was last given.
  std::map<catalog::TableId, std::vector<Sample>> TakeNews();
  // How many of the workers' cores the queries that read it have lately kept busy.
  double CoresSpentOn(catalog::TableId table);
  // Whether no query has been seen to read it for days.
  bool IsAbandoned(catalog::TableId table);

 private:
  // A sampled run stands for all those since the last.
  struct Spending {
    std::shared_ptr<QueryRun> run;
    uint64_t runs = 0;
    Instant since;
  };
  struct Offered {
    sql::Query query;
    std::vector<pgtypes::Parameter> parameters;
    sql::SettingValues settings;
    std::map<catalog::TableId, uint64_t> rows_listed;
    Spending spending;
  };
  struct OfTable {
    std::deque<Sample> samples;
    std::deque<Spending> spendings;
    size_t news = 0;
    Instant last_read;
  };

  void Work(const std::stop_token& stop);
  // Returns whether one of its tables has too few samples yet.
  bool Study(Offered offered, const std::shared_ptr<Cancellation>& cancel);

  const Services& services_;
  const Instant started_ = Now();
  std::atomic<Instant> next_sample_;
  std::atomic<uint64_t> runs_since_sample_ = 0;

  std::mutex mutex_;
  std::condition_variable_any has_offer_;
  std::optional<Offered> offered_;
  Instant last_sample_ = started_;
  std::map<catalog::TableId, OfTable> tables_;
  std::jthread thread_;
};

}  // namespace varve::coordinator
