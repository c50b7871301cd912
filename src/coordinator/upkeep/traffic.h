#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "coordinator/services/services.h"
#include "coordinator/upkeep/sample_pool.h"
#include "sql/derived/derived_use.h"

namespace varve::coordinator {

// What queries ask of large tables. A thread of its own binds one query once more, and pauses. Of those that come
// meanwhile it picks one, by chance in proportion to its work, since the dearest queries are rare. The samples join
// those of the other coordinators in the store. Thread-safe.
class Traffic {
 public:
  Traffic(const Services& services, store::ObjectStore& store)
      : services_(services), store_(store), pool_(store, services.meta) {}

  void Start();
  void Stop() { thread_ = {}; }

  // For a query that its user was allowed to run, once it has been planned.
  void Offer(const sql::Query& query, std::span<const pgtypes::Parameter> parameters,
             const sql::SettingValues& settings, const sql::DerivedUse& derived, const std::shared_ptr<QueryRun>& run);
  // Calls `choose` with the latest samples of each table that has had many new ones since that last succeeded. It
  // returns whether the table has all that it should have.
  void ChooseFromNews(const std::function<bool(catalog::TableId, const pb::PooledSamples&)>& choose);
  // How many threads the queries that read it have lately kept busy, or would have if they had not had to wait.
  double ThreadsWantedBy(catalog::TableId table);
  // Whether no coordinator has seen a query read it for days. Now and then it asks the store.
  bool IsAbandoned(catalog::TableId table);

 private:
  struct Spending {
    std::shared_ptr<QueryRun> run;
    double runs = 0;  // That it stands for.
    Instant since;
    bool is_pooled = false;
  };
  struct Offered {
    sql::Query query;
    std::vector<pgtypes::Parameter> parameters;
    sql::SettingValues settings;
    std::map<catalog::TableId, sql::Listing> listed;
    Spending spending;
    double work = 0;
  };
  // The lock guards only the last four fields. The others are its own thread's.
  struct OfTable {
    std::vector<Sample> unpooled;
    std::map<catalog::FileId, std::pair<double, uint64_t>> ages_and_rows_of_files;
    Instant first_sampled = Now();
    Instant next_pooling;
    bool is_new = true;
    uint64_t pooled = 0;  // By all coordinators.
    uint64_t total_at_choice = 0;
    uint64_t total_at_rest = 0;  // Until the pool has been told.
    std::optional<pb::PooledSamples> news;
    std::deque<Spending> spendings;  // Never empty.
  };

  void Work(const std::stop_token& stop);
  // Returns for how many times its CPU the thread should then pause.
  int Study(Offered offered, const std::shared_ptr<Cancellation>& cancel);
  // The table whose samples are due first, and when. The caller holds the lock.
  std::pair<Instant, catalog::TableId> NextPooling() const;
  void Pool(catalog::TableId table);
  // Deletes the samples of dropped tables, at its start, now and then, and when a sampled table is new or gone.
  void Sweep(const Cancellation& cancel);

  const Services& services_;
  store::ObjectStore& store_;
  const SamplePool pool_;

  std::mutex mutex_;
  std::condition_variable_any has_offer_;
  std::optional<Offered> offered_;
  double work_since_sample_ = 0;
  std::minstd_rand random_{std::random_device()()};
  Instant last_sample_ = Now();
  std::map<catalog::TableId, OfTable> tables_;  // Only its own thread adds or removes any.
  std::map<catalog::TableId, Instant> in_use_until_;
  // Only for its own thread: the tables that any coordinator had sampled at the last listing.
  std::set<catalog::TableId> sampled_;
  Instant next_listing_;
  std::jthread thread_;
};

}  // namespace varve::coordinator
