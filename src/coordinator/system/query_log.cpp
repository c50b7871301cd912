#include "coordinator/system/query_log.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

#include "base/memory/budget.h"
#include "base/paced_slices.h"
#include "base/utf8.h"
#include "catalog/state/tables_looked_up.h"
#include "coordinator/system/query_archive.h"
#include "sql/savings.h"

namespace varve::coordinator {
namespace {

// A shape is taken from so much of a text.
constexpr size_t kShapedBytes = 64 << 10;
constexpr uint64_t kSmallestScanBuffer = 8 << 20;
constexpr uint64_t kLargestScanBuffer = 256 << 20;
// A statement that computes more than this here is not just merging what its workers sent.
constexpr int kMostMergingPerScanning = 4;
// On a busy host, a free thread can take this long to wake. That is no queue.
constexpr Duration kLongestWaking = 100ms;
constexpr int kMostTablesNamed = 100;
constexpr uint64_t kNoScan = 0;  // Scans are numbered from 1.

}  // namespace

QueryRun::QueryRun(QueryLog& log, pb::QueryRecord record, schedule::Shape shape)
    : log_(log),
      id_(record.query_id()),
      shape_(shape),
      ticket_(log.admission_, record.warehouse(), record.user_id()),
      record_(std::move(record)) {
  record_.set_state("running");
  record_.set_started_at_us(WallNow().time_since_epoch().count());
}

void QueryRun::NoteWaitForThread(Duration wait) {
  const std::lock_guard lock(mutex_);
  wait_for_thread_ = wait;
  record_.set_started_at_us(record_.started_at_us() - wait.count());
}

void QueryRun::Approach() {
  {
    const std::lock_guard lock(log_.costs_mutex_);
    log_.costs_.NoteQueued(shape_);
  }
  ticket_.Approach(IsLight());
}

void QueryRun::Admit(schedule::ScanSize size) {
  if (const auto refusal = CountForUser()) throw Error(*refusal);
  size.is_light = IsLight();
  {
    const std::scoped_lock lock(mutex_, log_.costs_mutex_);
    rows_admitted_ += size.rows;
    size.rows = log_.costs_.Weigh(shape_, size.rows);
    size.most_threads = log_.costs_.MostThreads(shape_, rows_admitted_);
  }
  ticket_.Enter(size, *cancel_);
}

bool QueryRun::IsLight() {
  const std::lock_guard lock(mutex_);
  if (!is_light_) {
    const std::lock_guard costs_lock(log_.costs_mutex_);
    is_light_ = log_.costs_.IsLight(shape_);
  }
  return *is_light_;
}

void QueryRun::Paced(const std::function<void()>& work) {
  const Duration before(own_cpu_us_);
  CpuPacer::Work paced(log_.pacer_, [&](Duration cpu) {
    cpu += before;
    return cpu >= schedule::kLongUnit && (cpu >= schedule::kLongService || !IsLight()) &&
           IsPacedSlice(/*is_runaway=*/cpu > kMostMergingPerScanning * Duration(workers_cpu_us_));
  });
  sql::Savings savings;
  catalog::TablesLookedUp tables;
  const absl::Cleanup count = [&] {
    own_cpu_us_ += paced.cpu().count();
    const std::lock_guard lock(mutex_);
    record_.set_savings(record_.savings() | savings.bits());
    const memory::WorkingFor history(memory::kNobody);
    for (const std::string& name : tables.names() | std::views::values | std::views::take(kMostTablesNamed)) {
      if (record_.tables_size() < kMostTablesNamed && !std::ranges::contains(record_.tables(), name))
        record_.add_tables(name);
    }
  };
  work();
  // Workers may share this host, so a statement counts as if it had all of it.
  if (Now() - started_ < schedule::kOverdueAfter && workers_cpu_us_ > 0 && IsLight()) paced.NoteLight(1);
}

void QueryRun::SetServedBy(std::string names) {
  const memory::WorkingFor history(memory::kNobody);
  const std::lock_guard lock(mutex_);
  record_.set_served_by(std::string_view(names));
}

void QueryRun::SetVersion(catalog::Version version) {
  const std::lock_guard lock(mutex_);
  record_.set_version(version);
}

void QueryRun::SetCounters(uint64_t scan, const sql::ScanCounters& counters) {
  const std::lock_guard lock(mutex_);
  ticket_.NoteWork(Duration(counters.worker_us - std::exchange(scans_[scan], counters).worker_us));
}

void QueryRun::CountReused(const sql::ScanCounters& counters) {
  const memory::WorkingFor history(memory::kNobody);
  const std::lock_guard lock(mutex_);
  for (const NamedCounter& counter : kScanCounters) scans_[kNoScan].*counter.field += counters.*counter.field;
}

void QueryRun::NoteOutputRead(uint64_t bytes) {
  const std::lock_guard lock(mutex_);
  output_bytes_read_ += bytes;
}

uint64_t QueryRun::UnreadBytes() const {
  const std::lock_guard lock(mutex_);
  uint64_t output_bytes = 0;
  for (const auto& [scan, counters] : scans_) output_bytes += counters.output_bytes;
  return output_bytes - std::min(output_bytes, output_bytes_read_);
}

void QueryRun::BeginWork(std::optional<Instant> deadline) {
  const std::lock_guard lock(mutex_);
  working_ = true;
  deadline_ = deadline;
  if (++log_.working_ > log_.limits_.threads_before_reserve) reserve_deadline_ = Now() + QueryLog::kLongestInReserve;
}

void QueryRun::EndWork() {
  EnforceDeadlines(Now());
  const std::lock_guard lock(mutex_);
  working_ = false;
  deadline_ = reserve_deadline_ = stuck_at_ = std::nullopt;
  --log_.working_;
}

void QueryRun::AwaitClient(const std::function<void()>& wait) {
  std::unique_lock lock(mutex_);
  const std::optional<Instant> deadline = std::exchange(deadline_, std::nullopt);
  awaits_client_ = true;
  lock.unlock();
  const Instant began = Now();
  const absl::Cleanup resume = [&] {
    lock.lock();
    awaits_client_ = false;
    stuck_at_.reset();
    if (deadline) deadline_ = *deadline + (Now() - began);
  };
  wait();
}

std::optional<int32_t> QueryRun::TakeIfStuck(Instant now) {
  const std::lock_guard lock(mutex_);
  if (!working_ || awaits_client_ || !cancel_->canceled() || record_.pid() == 0) return std::nullopt;
  if (!stuck_at_) stuck_at_ = now + QueryLog::kLongestIgnoredCancel;
  if (now < *stuck_at_) return std::nullopt;
  stuck_at_ = Instant::max();
  return record_.pid();
}

bool QueryRun::working() const {
  const std::lock_guard lock(mutex_);
  return working_;
}

std::optional<Error> QueryRun::CountForUser() {
  const std::lock_guard lock(mutex_);
  if (runs_of_user_ == nullptr || is_counted_ || ended_) return std::nullopt;
  for (uint64_t runs = *runs_of_user_; runs < most_of_user_ && !is_counted_;)
    is_counted_ = runs_of_user_->compare_exchange_weak(runs, runs + 1);
  if (is_counted_) return std::nullopt;
  return Error(sqlstate::kOverloaded, "user \"{}\" may run only {} statements at once", record_.user_name(),
               most_of_user_);
}

void QueryRun::EnforceDeadlines(Instant now) {
  std::unique_lock lock(mutex_);
  const bool timed_out = deadline_ && now >= *deadline_;
  const bool overstayed = reserve_deadline_ && now >= *reserve_deadline_;
  const bool is_long = working_ && now - started_ >= QueryLog::kLongestInReserve;
  lock.unlock();
  if (const auto refusal = is_long ? CountForUser() : std::nullopt) cancel_->Cancel(*refusal);
  if (timed_out) cancel_->Cancel(schedule::StatementTimedOut());
  if (overstayed && log_.working_ > log_.limits_.threads_before_reserve) {
    cancel_->Cancel(
        Error(sqlstate::kOverloaded, "this coordinator runs too many statements; try again, or use another"));
  }
}

void QueryRun::End(std::string_view code) {
  ticket_.SetAway(true);
  const std::lock_guard lock(mutex_);
  if (std::exchange(ended_, true)) return;
  if (is_counted_) --*runs_of_user_;
  record_.set_elapsed_us((Now() - started_).count());
  record_.set_sqlstate(code);
  record_.set_state(code.empty() ? "finished" : code == sqlstate::kCanceled ? "canceled" : "failed");
  if (record_.sql().empty()) return;
  // Tools cancel the tiles of a page that is left, and a time-out may strike in the queue. Neither says what a run
  // costs.
  const bool ran_away =
      (code == sqlstate::kCanceled && HasRunFor(schedule::kLightCpu, Now())) || code == sqlstate::kOutOfMemory;
  const Duration own_cpu(own_cpu_us_);
  if (!ran_away && (!code.empty() || (rows_admitted_ == 0 && own_cpu < schedule::kLongUnit))) return;
  const Duration cpu = std::max(own_cpu, Duration(workers_cpu_us_ / static_cast<int64_t>(ticket_.threads())));
  const std::lock_guard costs_lock(log_.costs_mutex_);
  log_.costs_.NoteIfLight(shape_, !ran_away && cpu <= schedule::kLightCpu);
  log_.costs_.NoteCpu(shape_, rows_admitted_, own_cpu + Duration(workers_cpu_us_));
  // By CPU, since a stage between hosts waits several times as long as it computes.
  if (!ran_away) log_.costs_.Note(shape_, rows_admitted_, Duration(workers_cpu_us_));
}

bool QueryRun::HasRunFor(Duration time, Instant now) const {
  return now - started_ >= time && now - started_ - ticket_.waited() >= time;
}

void QueryRun::NoteIfOverdue(Instant now) {
  if (ticket_.was_cold() || !HasRunFor(schedule::kOverdueAfter, now)) return;
  const bool has_held_long = HasRunFor(schedule::kLongHold, now) && ticket_.has_place();
  const std::scoped_lock lock(mutex_, log_.costs_mutex_);
  if (!ended_ && (rows_admitted_ > 0 || log_.costs_.Queues(shape_))) log_.costs_.NoteOverdue(shape_);
  // A light shape may have been given a terrible constant.
  if (has_held_long && std::exchange(is_light_, false) == true) log_.costs_.NoteIfLight(shape_, false);
}

bool QueryRun::ended() const {
  const std::lock_guard lock(mutex_);
  return ended_;
}

void QueryRun::Watch(std::shared_ptr<const catalog::PolicyUse> use) {
  if (!use) return;
  const std::lock_guard lock(mutex_);
  policy_uses_.insert(std::move(use));
}

pb::QueryRecord QueryRun::Record() const {
  const std::lock_guard lock(mutex_);
  pb::QueryRecord record = record_;
  if (!ended_) record.set_elapsed_us((Now() - started_).count());
  if (!ended_ && ticket_.waiting()) record.set_state("queued");
  record.set_elapsed_us(record.elapsed_us() + wait_for_thread_.count());
  record.set_queued_us((ticket_.waited() + (wait_for_thread_ >= kLongestWaking ? wait_for_thread_ : 0s)).count());
  record.set_is_free_of_policies(
      std::ranges::none_of(policy_uses_, [](const auto& use) { return use->has_given_rule.load(); }));
  record.set_worker_cpu_us(workers_cpu_us_ + charged_cpu_us_);
  record.set_coordinator_cpu_us(own_cpu_us_);
  for (const NamedCounter& counter : kScanCounters) {
    uint64_t total = 0;
    for (const auto& [scan, counters] : scans_) total += counters.*counter.field;
    record.add_counters(total);
  }
  return record;
}

std::shared_ptr<QueryRun> QueryLog::Begin(const std::string& user, int32_t pid, const std::string& warehouse,
                                          std::string_view sql, uint64_t user_id, const ClientLabels& client) {
  pb::QueryRecord record;
  record.set_query_id(fmt::format("{:08x}-{}", process_tag_, ++last_number_));
  record.set_user_name(user);
  record.set_user_id(user_id);
  record.set_application_name(CutAtCharacter(client.application, kKeptSqlBytes));
  record.set_client_address(client.address);
  record.set_query_tag(CutAtCharacter(client.query_tag, kKeptSqlBytes));
  record.set_pid(pid);
  record.set_warehouse(warehouse);
  record.set_sql(CutAtCharacter(sql, kKeptSqlBytes));
  return Add(std::move(record), sql);
}

void QueryLog::CountAgainst(uint64_t most, QueryRun& run, bool may_be_a_look) {
  {
    const std::scoped_lock lock(begun_mutex_, run.mutex_);
    run.runs_of_user_ = &runs_by_user_[run.record_.user_id()];
    run.most_of_user_ = most;
  }
  if (may_be_a_look) return;
  if (const auto refusal = run.CountForUser()) throw Error(*refusal);
}

std::shared_ptr<QueryRun> QueryLog::BeginUnlisted(const std::string& warehouse) {
  pb::QueryRecord record;
  record.set_warehouse(warehouse);
  return Add(std::move(record));
}

void QueryLog::Charge(const Cancellation& cancel, Duration workers_cpu) {
  const std::lock_guard lock(mutex_);
  AdoptBegun();
  const auto run = std::ranges::find(running_, &cancel, [](const auto& each) { return each->cancel().get(); });
  if (run != running_.end()) (*run)->charged_cpu_us_ += workers_cpu.count();
}

std::shared_ptr<QueryRun> QueryLog::Add(pb::QueryRecord record, std::string_view sql) {
  auto run = std::make_shared<QueryRun>(*this, std::move(record), schedule::ShapeOf(sql.substr(0, kShapedBytes)));
  const std::lock_guard lock(begun_mutex_);
  begun_.push_back(run);
  return run;
}

void QueryLog::AdoptBegun() {
  const std::lock_guard lock(begun_mutex_);
  running_.append_range(begun_ | std::views::as_rvalue);
  begun_.clear();
}

pgwire::Claim QueryLog::ClaimFor(std::string_view sql, const std::string& warehouse, uint64_t user_id,
                                 bool may_be_kept) {
  using enum pgwire::Claim::Kind;
  pgwire::Claim claim{.gate = admission_.GateOf(warehouse), .user = user_id};
  // A write may begin like a query, so only a whole text's shape may get it refused.
  if (sql.empty() || sql.size() > kShapedBytes) return claim;
  const schedule::Shape shape = schedule::ShapeOf(sql);
  const bool is_seen = may_be_kept && seen_.Contains(sql);
  const std::lock_guard lock(costs_mutex_);
  if (costs_.Queues(shape)) claim.kind = is_seen ? kSeenQuery : costs_.IsLight(shape) ? kLightQuery : kQuery;
  return claim;
}

// Buffers shrink as the limit nears, so that it takes many stalled clients to reach it.
uint64_t QueryLog::ScanBufferBytes() const {
  const uint64_t room = limits_.unread_bytes - std::min<uint64_t>(unread_bytes_, limits_.unread_bytes);
  return std::clamp(room / 8, kSmallestScanBuffer, kLargestScanBuffer);
}

std::vector<int32_t> QueryLog::Sweep() {
  const Instant now = Now();
  std::vector<int32_t> stuck;
  const std::lock_guard lock(mutex_);
  AdoptBegun();
  for (const std::shared_ptr<QueryRun>& run : running_) {
    run->EnforceDeadlines(now);
    run->NoteIfOverdue(now);
    if (const std::optional<int32_t> pid = run->TakeIfStuck(now)) stuck.push_back(*pid);
    run->ticket().SetAway(run->ended() || !run->working());
  }
  RetireEnded();
  BoundUnreadOutput();
  return stuck;
}

void QueryLog::RetireEnded() {
  std::erase_if(running_, [&](const std::shared_ptr<QueryRun>& run) {
    if (!run->ended()) return false;
    run->ticket().SetAway(true);
    if (run->id().empty()) return true;
    pb::QueryRecord record = ended_.emplace_back(run)->Record();
    metrics_.Add(record);
    if (archive_ != nullptr) archive_->Add(record);
    if (history_ != nullptr) history_->Add(std::move(record));
    return true;
  });
  while (ended_.size() > QueryHistory::kKeptQueries) ended_.pop_front();
}

std::optional<Error> QueryLog::SaveEnded() {
  if (archive_ == nullptr) return std::nullopt;
  {
    const memory::WorkingFor history(memory::kNobody);
    const std::lock_guard lock(mutex_);
    AdoptBegun();
    RetireEnded();
  }
  return archive_->Save();
}

void QueryLog::Forget(const QueryIds& ids) {
  const memory::WorkingFor history(memory::kNobody);
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(ended_, [&](const std::shared_ptr<QueryRun>& run) { return ids.contains(run->id()); });
  }
  if (history_ != nullptr) history_->Forget(ids);
}

// Refusing new statements instead would let stalled clients hold back everyone else.
void QueryLog::BoundUnreadOutput() {
  std::vector<std::pair<uint64_t, QueryRun*>> stalled;
  uint64_t total = 0;
  for (const auto& run : running_) {
    if (run->working() || run->cancel()->canceled()) continue;
    total += stalled.emplace_back(kOpenResultBytes + run->UnreadBytes(), run.get()).first;
  }
  if (total > limits_.unread_bytes) std::ranges::sort(stalled);
  for (; total > limits_.unread_bytes && stalled.size() > 1; stalled.pop_back()) {
    total -= stalled.back().first;
    stalled.back().second->cancel()->Cancel(
        Error(sqlstate::kOutOfMemory,
              "results that clients have not read fill the {} MB that this coordinator has for "
              "them, and this one was the largest",
              limits_.unread_bytes >> 20));
  }
  unread_bytes_ = total;
}

void QueryLog::OnWarehouseDropped(const std::string& warehouse) {
  const std::lock_guard lock(mutex_);
  AdoptBegun();
  for (const auto& run : running_) {
    if (!run->ticket().IsAt(warehouse)) continue;
    run->cancel()->Cancel(Error(sqlstate::kUndefinedObject, "warehouse \"{}\" was dropped", warehouse));
  }
}

void QueryLog::Report(pb::Activity& activity) const {
  if (history_ != nullptr) history_->ReportEarlier(activity);
  std::vector<std::shared_ptr<QueryRun>> runs;
  {
    const std::lock_guard lock(mutex_);
    runs.append_range(ended_);
    runs.append_range(running_);
    const std::lock_guard begun_lock(begun_mutex_);
    runs.append_range(begun_);
  }
  for (const auto& run : runs) {
    if (memory::ShouldStop()) throw std::bad_alloc();
    if (!run->id().empty()) *activity.add_queries() = run->Record();
  }
}

}  // namespace varve::coordinator
