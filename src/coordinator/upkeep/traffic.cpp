#include "coordinator/upkeep/traffic.h"

#include <spdlog/spdlog.h>

#include "catalog/access/rights.h"
#include "catalog/names.h"
#include "coordinator/upkeep/builder.h"

namespace varve::coordinator {
namespace {

constexpr size_t kFewestNews = 250;
constexpr size_t kKeptSamples = 6000;
constexpr size_t kKeptSpendings = 100;
constexpr Duration kShortestPause = 10ms;
// The pause after a sample, in multiples of the CPU time that it took. The first holds until enough are kept.
constexpr int kFirstPauseForEachWork = 8;
constexpr int kPauseForEachWork = 60;
constexpr Duration kAbandonedAfter = 7 * 24h;

}  // namespace

void Traffic::Start() { thread_ = std::jthread(std::bind_front(&Traffic::Work, this)); }

void Traffic::Offer(const sql::Query& query, std::span<const pgtypes::Parameter> parameters,
                    const sql::SettingValues& settings, const sql::DerivedUse& derived,
                    const std::shared_ptr<QueryRun>& run) {
  if (derived.rows_listed().empty()) return;  // Its result was kept, or its tables are small.
  runs_since_sample_.fetch_add(1, std::memory_order_relaxed);
  if (Now() < next_sample_.load()) return;
  Offered offered{query, {parameters.begin(), parameters.end()}, settings, derived.rows_listed()};
  const std::lock_guard lock(mutex_);
  if (next_sample_.exchange(Instant::max()) == Instant::max()) return;
  offered.spending = {run, runs_since_sample_.exchange(0), std::exchange(last_sample_, Now())};
  offered_ = std::move(offered);
  has_offer_.notify_one();
}

void Traffic::Work(const std::stop_token& stop) {
  for (;;) {
    std::unique_lock lock(mutex_);
    if (!has_offer_.wait(lock, stop, [&] { return offered_.has_value(); })) return;
    Offered offered = std::exchange(offered_, std::nullopt).value();
    lock.unlock();
    const auto cancel = std::make_shared<Cancellation>();
    const std::stop_callback on_stop(stop, [&] { cancel->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
    const Duration before = ThreadCpuTime();
    int pause = kPauseForEachWork;
    try {
      if (Study(std::move(offered), cancel)) pause = kFirstPauseForEachWork;
    } catch (...) {
      spdlog::debug("cannot study a query: {}", CurrentError().what());
    }
    next_sample_ = Now() + std::max(kShortestPause, pause * (ThreadCpuTime() - before));
  }
}

bool Traffic::Study(Offered offered, const std::shared_ptr<Cancellation>& cancel) {
  const auto snapshot = services_.meta.Pin("upkeep", meta::PinScope::kTablesRead, *cancel);
  // Its user's row policies add to what it needs.
  const pb::QueryRecord run = offered.spending.run->Record();
  const auto as_seen = catalog::SeenBy({run.user_name(), run.user_id()}, snapshot);
  sql::QueryNeeds needs = services_.engine.NeedsOf(
      offered.query, offered.parameters, ContextOfUpkeep(services_, as_seen, cancel, std::move(offered.settings)));
  const std::lock_guard lock(mutex_);
  bool wants_more = false;
  for (const auto& [table, scan] : needs.scans) {
    if (!offered.rows_listed.contains(table->definition().id) || catalog::IsTemporary(table->definition().name.schema))
      continue;
    OfTable& seen = tables_[table->definition().id];
    Sample& sample = seen.samples.emplace_back(scan);
    sample.scan.rows = std::min(scan.rows, offered.rows_listed[table->definition().id]);
    const auto summary = std::ranges::find_if(needs.definitions, [&](const auto& each) {
      return each.need.kind() == catalog::pb::DerivedDefinition::SUMMARY &&
             each.table->definition().id == table->definition().id;
    });
    if (summary != needs.definitions.end()) {
      sample.summary = summary->need;
      needs.definitions.erase(summary);
    }
    if (seen.samples.size() > kKeptSamples) seen.samples.pop_front();
    ++seen.news;
    seen.last_read = Now();
    wants_more |= seen.samples.size() < kKeptSamples;
    if (seen.spendings.empty() || seen.spendings.back().run != offered.spending.run)
      seen.spendings.push_back(offered.spending);
    if (seen.spendings.size() > kKeptSpendings) seen.spendings.pop_front();
  }
  return wants_more;
}

double Traffic::CoresSpentOn(catalog::TableId table) {
  const std::lock_guard lock(mutex_);
  if (!tables_.contains(table)) return 0;
  const std::deque<Spending>& spendings = tables_.at(table).spendings;
  std::chrono::duration<double> cpu{};
  for (const Spending& spending : spendings) cpu += Duration(spending.run->Record().worker_cpu_us() * spending.runs);
  return cpu / (Now() - spendings.front().since);
}

std::map<catalog::TableId, std::vector<Sample>> Traffic::TakeNews() {
  std::map<catalog::TableId, std::vector<Sample>> news;
  const std::lock_guard lock(mutex_);
  std::erase_if(tables_, [](const auto& entry) { return Now() > entry.second.last_read + kAbandonedAfter; });
  for (auto& [table, seen] : tables_) {
    if (seen.news < std::max(kFewestNews, seen.samples.size() / 4)) continue;
    seen.news = 0;
    news[table].assign_range(seen.samples);
  }
  return news;
}

bool Traffic::IsAbandoned(catalog::TableId table) {
  const std::lock_guard lock(mutex_);
  return Now() > started_ + kAbandonedAfter && !tables_.contains(table);
}

}  // namespace varve::coordinator
