#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/cancel.h"
#include "base/crypto.h"
#include "base/time.h"
#include "catalog/ids.h"
#include "coordinator/activity.pb.h"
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
});

// One run of one statement: its entry in sys.queries, its cancellation and its timeout. Thread-safe.
class QueryRun {
 public:
  explicit QueryRun(pb::QueryRecord record);

  const std::string& id() const { return id_; }
  const std::shared_ptr<Cancellation>& cancel() const { return cancel_; }

  void SetVersion(catalog::Version version);
  void SetCounters(uint64_t scan, const sql::ScanCounters& counters);
  void SetDeadline(std::optional<Instant> deadline);
  void EnforceDeadline(Instant now);
  // Only the first call counts. No SQLSTATE means success.
  void End(std::string_view sqlstate = {});

  bool ended() const;
  pb::QueryRecord Record() const;

 private:
  const std::string id_;
  const Instant started_ = Now();
  const std::shared_ptr<Cancellation> cancel_ = std::make_shared<Cancellation>();

  mutable std::mutex mutex_;
  pb::QueryRecord record_;
  std::map<uint64_t, sql::ScanCounters> scans_;
  std::optional<Instant> deadline_;
  bool ended_ = false;
};

// A coordinator's running statements and its most recent ones. Thread-safe.
class QueryLog {
 public:
  static constexpr size_t kKeptQueries = 10'000;
  static constexpr size_t kKeptSqlBytes = 4096;
  static constexpr Duration kSweepPeriod = 25ms;

  std::shared_ptr<QueryRun> Begin(const std::string& user, const std::string& warehouse, std::string_view sql);
  // Call every kSweepPeriod: enforces timeouts and retires what has ended.
  void Sweep();
  void Report(pb::Activity& activity) const;

 private:
  const uint32_t process_tag_ = RandomId();
  std::atomic<uint64_t> last_number_ = 0;
  mutable std::mutex mutex_;
  std::vector<std::shared_ptr<QueryRun>> running_;
  std::deque<std::shared_ptr<QueryRun>> ended_;
};

}  // namespace varve::coordinator
