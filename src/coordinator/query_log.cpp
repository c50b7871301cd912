#include "coordinator/query_log.h"

namespace varve::coordinator {
namespace {

std::string_view CutAtCharacter(std::string_view utf8, size_t most_bytes) {
  if (utf8.size() <= most_bytes) return utf8;
  while (most_bytes > 0 && (utf8[most_bytes] & 0xC0) == 0x80) --most_bytes;
  return utf8.substr(0, most_bytes);
}

}  // namespace

QueryRun::QueryRun(pb::QueryRecord record) : id_(record.query_id()), record_(std::move(record)) {
  record_.set_state("running");
  record_.set_started_at_us(WallNow().time_since_epoch().count());
}

void QueryRun::SetVersion(catalog::Version version) {
  const std::lock_guard lock(mutex_);
  record_.set_version(version);
}

void QueryRun::SetCounters(uint64_t scan, const sql::ScanCounters& counters) {
  const std::lock_guard lock(mutex_);
  scans_[scan] = counters;
}

void QueryRun::SetDeadline(std::optional<Instant> deadline) {
  const std::lock_guard lock(mutex_);
  deadline_ = deadline;
}

void QueryRun::EnforceDeadline(Instant now) {
  {
    const std::lock_guard lock(mutex_);
    if (!deadline_ || now < *deadline_) return;
  }
  cancel_->Cancel(Error(sqlstate::kCanceled, "canceling statement due to statement timeout"));
}

void QueryRun::End(std::string_view code) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(ended_, true)) return;
  record_.set_elapsed_us((Now() - started_).count());
  record_.set_sqlstate(code);
  record_.set_state(code.empty() ? "finished" : code == sqlstate::kCanceled ? "canceled" : "failed");
}

bool QueryRun::ended() const {
  const std::lock_guard lock(mutex_);
  return ended_;
}

pb::QueryRecord QueryRun::Record() const {
  const std::lock_guard lock(mutex_);
  pb::QueryRecord record = record_;
  if (!ended_) record.set_elapsed_us((Now() - started_).count());
  for (const NamedCounter& counter : kScanCounters) {
    uint64_t total = 0;
    for (const auto& [scan, counters] : scans_) total += counters.*counter.field;
    record.add_counters(total);
  }
  return record;
}

std::shared_ptr<QueryRun> QueryLog::Begin(const std::string& user, const std::string& warehouse, std::string_view sql) {
  pb::QueryRecord record;
  record.set_query_id(fmt::format("{:08x}-{}", process_tag_, ++last_number_));
  record.set_user_name(user);
  record.set_warehouse(warehouse);
  record.set_sql(CutAtCharacter(sql, kKeptSqlBytes));
  auto run = std::make_shared<QueryRun>(std::move(record));
  const std::lock_guard lock(mutex_);
  running_.push_back(run);
  return run;
}

void QueryLog::Sweep() {
  const Instant now = Now();
  const std::lock_guard lock(mutex_);
  std::erase_if(running_, [&](const std::shared_ptr<QueryRun>& run) {
    run->EnforceDeadline(now);
    if (!run->ended()) return false;
    ended_.push_back(run);
    return true;
  });
  while (ended_.size() > kKeptQueries) ended_.pop_front();
}

void QueryLog::Report(pb::Activity& activity) const {
  std::vector<std::shared_ptr<QueryRun>> runs;
  {
    const std::lock_guard lock(mutex_);
    runs.append_range(ended_);
    runs.append_range(running_);
  }
  for (const auto& run : runs) *activity.add_queries() = run->Record();
}

}  // namespace varve::coordinator
