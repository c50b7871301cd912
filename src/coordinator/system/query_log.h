#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/cancel.h"
#include "base/cpu_pacer.h"
#include "base/crypto.h"
#include "base/time.h"
#include "catalog/access/policy_use.h"
#include "catalog/ids.h"
#include "coordinator/dispatch/admission.h"
#include "coordinator/dispatch/seen_texts.h"
#include "coordinator/system/activity.pb.h"
#include "coordinator/system/query_history.h"
#include "coordinator/system/statement_metrics.h"
#include "schedule/shape_costs.h"
#include "sql/exchange.h"

namespace varve::coordinator {

struct NamedCounter {
  const char* name;
  uint64_t sql::ScanCounters::* field;
};

inline constexpr auto kScanCounters = std::to_array<NamedCounter>({
    {"files_total", &sql::ScanCounters::files_total},
    {"files_pruned", &sql::ScanCounters::files_pruned},
    {"files_counted", &sql::ScanCounters::files_counted},
    {"files_reused", &sql::ScanCounters::files_reused},
    {"files_stolen", &sql::ScanCounters::files_stolen},
    {"files_reissued", &sql::ScanCounters::files_reissued},
    {"units_wasted", &sql::ScanCounters::units_wasted},
    {"bytes_from_cache", &sql::ScanCounters::bytes_from_cache},
    {"bytes_from_peers", &sql::ScanCounters::bytes_from_peers},
    {"bytes_from_store", &sql::ScanCounters::bytes_from_store},
    {"output_bytes", &sql::ScanCounters::output_bytes},
    {"worker_us", &sql::ScanCounters::worker_us},
    {"shuffled_bytes", &sql::ScanCounters::shuffled_bytes},
    {"spilled_bytes", &sql::ScanCounters::spilled_bytes},
    {"units_redone", &sql::ScanCounters::units_redone},
});

// These tell where a statement came from.
struct ClientLabels {
  std::string_view application;
  std::string_view address;
  std::string_view query_tag;
};

class QueryArchive;
class QueryLog;

// One run of one statement: its entry in sys.queries, its place at its warehouse, its cancellation and its timeout.
// Thread-safe.
class QueryRun {
 public:
  QueryRun(QueryLog& log, pb::QueryRecord record, schedule::Shape shape = 0);

  const std::string& id() const { return id_; }
  const std::shared_ptr<Cancellation>& cancel() const { return cancel_; }
  Admission::Ticket& ticket() { return ticket_; }

  // It waited so long for a thread before it began, which counts as a part of it.
  void NoteWaitForThread(Duration wait);
  // Call before planning a query that may scan. Throws 53000 if the queue is full.
  void Approach();
  // Waits for its turn to scan so much, or throws 53000.
  void Admit(schedule::ScanSize size);
  void SetVersion(catalog::Version version);
  // For each snapshot that it reads, before it does. Its record tells whether policies hid rows there. May be null.
  void Watch(std::shared_ptr<const catalog::PolicyUse> use);
  void SetServedBy(std::string names);
  void SetCounters(uint64_t scan, const sql::ScanCounters& counters);
  void CountReused(const sql::ScanCounters& counters);
  void NoteOutputRead(uint64_t bytes);
  void NoteWorkersCpu(Duration cpu) { workers_cpu_us_ += cpu.count(); }
  // Whether its shape was light when this was first asked.
  bool IsLight();
  // Runs `work` on this thread, which gives way to light statements once this one has proved heavy.
  void Paced(const std::function<void()>& work);
  // Between these two a thread works for it. Otherwise it waits for its client.
  void BeginWork(std::optional<Instant> deadline);
  void EndWork();
  // Returns when the work under way times out, if ever.
  std::optional<Instant> deadline() const {
    const std::lock_guard lock(mutex_);
    return deadline_;
  }
  // In the midst of work. The time that `wait` takes does not count towards the deadline.
  void AwaitClient(const std::function<void()>& wait);
  // Only the first call counts. No SQLSTATE means success.
  void End(std::string_view sqlstate = {});

  bool ended() const;
  pb::QueryRecord Record() const;

 private:
  friend class QueryLog;

  // Gives the refusal if there is no room.
  std::optional<Error> CountForUser();
  void EnforceDeadlines(Instant now);
  bool HasRunFor(Duration time, Instant now) const;
  void NoteIfOverdue(Instant now);
  // Its connection, once, if it has worked on for kLongestIgnoredCancel.
  std::optional<int32_t> TakeIfStuck(Instant now);
  bool working() const;
  uint64_t UnreadBytes() const;

  QueryLog& log_;
  const std::string id_;
  const schedule::Shape shape_;
  const Instant started_ = Now();
  const std::shared_ptr<Cancellation> cancel_ = std::make_shared<Cancellation>();
  Admission::Ticket ticket_;
  std::atomic<int64_t> workers_cpu_us_ = 0;
  std::atomic<int64_t> own_cpu_us_ = 0;
  std::atomic<int64_t> charged_cpu_us_ =
      0;  // Workers have spent this on upkeep for it, which says nothing of its shape.

  mutable std::mutex mutex_;
  pb::QueryRecord record_;
  std::map<uint64_t, sql::ScanCounters> scans_;
  std::set<std::shared_ptr<const catalog::PolicyUse>> policy_uses_;
  Duration wait_for_thread_{};
  uint64_t rows_admitted_ = 0;
  std::optional<bool> is_light_;
  uint64_t output_bytes_read_ = 0;
  std::optional<Instant> deadline_;
  std::optional<Instant> reserve_deadline_;
  std::optional<Instant> stuck_at_;
  bool working_ = false;
  bool awaits_client_ = false;
  std::atomic<uint64_t>* runs_of_user_ = nullptr;  // Null without a limit.
  uint64_t most_of_user_ = 0;
  bool is_counted_ = false;
  bool ended_ = false;
};

// A coordinator's running statements and its most recent ones. It bounds the threads and the memory that they hold
// together. Thread-safe.
class QueryLog {
 public:
  static constexpr size_t kKeptSqlBytes = 4096;
  static constexpr Duration kSweepPeriod = 25ms;

  // The last threads are a reserve for work that ends this soon, so that an operator can always look and cancel.
  static constexpr Duration kLongestInReserve = 2s;
  // A thread that waits for a hanging disk sees no cancel. A commit's wait for the log is well within this.
  static constexpr Duration kLongestIgnoredCancel = 30s;
  // What an open result is taken to hold besides its unread output.
  static constexpr uint64_t kOpenResultBytes = 256 << 10;

  struct Limits {
    size_t threads_before_reserve = 0;
    uint64_t unread_bytes = 0;  // For all statements that wait for their clients.
    double cores = 1;           // Of which heavy statements get a share, while light ones wait.
  };

  QueryLog(Admission& admission, Limits limits, QueryHistory* history = nullptr, QueryArchive* archive = nullptr)
      : admission_(admission), limits_(limits), pacer_(limits.cores), history_(history), archive_(archive) {}

  std::shared_ptr<QueryRun> Begin(const std::string& user, int32_t pid, const std::string& warehouse,
                                  std::string_view sql, uint64_t user_id = 0, const ClientLabels& client = {});
  // The run gets 53000 if its user already has so many that count and have not ended. One that `may_be_a_look` counts
  // only once it scans, or has taken kLongestInReserve.
  void CountAgainst(uint64_t most, QueryRun& run, bool may_be_a_look = false);
  // For work that sys.queries does not show. Like any run, it must be ended.
  std::shared_ptr<QueryRun> BeginUnlisted(const std::string& warehouse);
  // Adds to the workers' CPU time of the statement that `cancel` ends, if there is one.
  void Charge(const Cancellation& cancel, Duration workers_cpu);
  // Tells what is known of a text that has not been parsed. It waits for no lock that is held for long.
  pgwire::Claim ClaimFor(std::string_view sql, const std::string& warehouse, uint64_t user_id, bool may_be_kept);
  bool PausesUpkeep(const std::string& warehouse, Duration since_last) const {
    return admission_.PausesUpkeep(warehouse, since_last);
  }
  void NoteMayBeKept(std::string_view sql) { seen_.Add(sql); }
  // How much output a new scan may have waiting.
  uint64_t ScanBufferBytes() const;
  // Call every kSweepPeriod: enforces timeouts and limits, and retires what has ended. Gives the connections whose
  // statements are stuck.
  std::vector<int32_t> Sweep();
  // Ends the statements that scan on a warehouse, or wait to.
  void OnWarehouseDropped(const std::string& warehouse);
  void Report(pb::Activity& activity) const;
  // Has the archive save every statement that has ended, and gives the error that kept it from that.
  std::optional<Error> SaveEnded();
  // Those of the statements that have ended are no longer reported, by this process or by its successor.
  void Forget(const QueryIds& ids);

 private:
  friend class QueryRun;

  std::shared_ptr<QueryRun> Add(pb::QueryRecord record, std::string_view sql = {});
  // These need `mutex_`.
  void AdoptBegun();
  void RetireEnded();
  void BoundUnreadOutput();

  Admission& admission_;
  const Limits limits_;
  CpuPacer pacer_;
  QueryHistory* const history_;
  QueryArchive* const archive_;
  std::atomic<size_t> working_ = 0;
  std::atomic<uint64_t> unread_bytes_ = 0;
  const uint32_t process_tag_ = RandomId();
  std::atomic<uint64_t> last_number_ = 0;
  StatementMetrics metrics_;
  std::mutex costs_mutex_;
  schedule::ShapeCosts costs_;
  SeenTexts seen_;
  // Guards the next two. A sweep holds `mutex_` for long, so a statement that begins takes only this.
  mutable std::mutex begun_mutex_;
  std::map<uint64_t, std::atomic<uint64_t>> runs_by_user_;  // Runs point into it.
  std::vector<std::shared_ptr<QueryRun>> begun_;            // Since the last sweep.
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<QueryRun>> running_;
  std::deque<std::shared_ptr<QueryRun>> ended_;
};

}  // namespace varve::coordinator
