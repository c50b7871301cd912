#include "coordinator/upkeep/traffic.h"

#include <spdlog/spdlog.h>

#include <cmath>

#include "base/cancel_scope.h"
#include "base/fallback.h"
#include "catalog/files/masked_file.h"
#include "catalog/names.h"
#include "catalog/state/state.h"
#include "coordinator/services/own_tables.h"
#include "coordinator/upkeep/build_plan.h"
#include "coordinator/upkeep/builder.h"
#include "coordinator/upkeep/planning_limit.h"
#include "worker/hot_notes.h"

namespace varve::coordinator {
namespace {

constexpr const char* kName = "upkeep";
constexpr double kShareOfServedWork = 0.3;
constexpr size_t kKeptSpendings = 100;
constexpr Duration kShortestPause = 10ms;
// The pause after a sample, in multiples of the CPU time that it took. It grows with the table's samples so far, since
// the first choices need them soon, and the first ones date from before the order and copies that change what is dear.
constexpr int kFirstPauseForEachWork = 1;
constexpr int kPauseForEachWork = 60;
constexpr uint64_t kSamplesForEachPause = 300;
// However short its life, a coordinator takes only about an eighth of its samples with it.
constexpr int kPoolingsForEachLife = 8;
constexpr Duration kShortestPoolingPause = 500ms;
constexpr Duration kLongestPoolingPause = 1min;
constexpr Duration kSweepPeriod = 5s;
constexpr Duration kListingPeriod = 10min;
constexpr Duration kAbandonedAfter = 7 * 24h;
constexpr Duration kAbandonmentCheckPeriod = 1h;

// Of the `listed` rows and those that pruning by the table's sort key has dropped. The choice applies that filter's
// share.
uint64_t RowsSpanned(const catalog::Table& table, const sql::ScanNeed& scan, uint64_t listed) {
  const auto& order = table.definition().options.cluster_by();
  double share = 1;
  for (const sql::ScanNeed::Filter& filter : scan.filters) {
    if (!order.empty() && filter.attribute.column_id() == order[0]) share = std::min(share, filter.share);
  }
  const catalog::pb::ColumnStats key = share < 1 ? table.Summarize(order[0]) : catalog::pb::ColumnStats();
  if (!key.has_min()) return listed;
  const catalog::Predicate::Bound value{key.min()};
  const auto rows = static_cast<double>(table.row_count() + 1);
  const double left_by_one =
      static_cast<double>(table.Count({catalog::Predicate::Kind::kRange, {}, order[0], value, value}).rows) / rows;
  const double left = 1 - std::pow(1 - std::min(left_by_one, 1.0), share * static_cast<double>(key.distinct_count()));
  return static_cast<uint64_t>(std::min(rows, static_cast<double>(listed) / std::max(left, share)));
}

// `known` is kept from one sample to the next, since finding the ages reads the statistics of all files.
void NoteAges(const catalog::Table& table, const std::vector<catalog::FileId>& files,
              std::map<catalog::FileId, std::pair<double, uint64_t>>& known, Sample& sample) {
  const auto is_known = [&](catalog::FileId file) { return known.contains(file); };
  if (!std::ranges::all_of(files, is_known)) {
    known.clear();
    for (const auto ages = AgesOfFiles(table); const catalog::LiveFile& live : table.Prune({}))
      known[catalog::DataId(live.file)] = {ages.at(catalog::DataId(live.file)), live.file.row_count()};
  }
  // Most files of a table that is being loaded are small and late, so they count by their rows.
  SharesInLatest rows{};
  for (const catalog::FileId file : files | std::views::filter(is_known)) {
    for (const auto [age, own] = known[file]; const auto& [halvings, sum] : std::views::enumerate(rows))
      sum += age < std::ldexp(1, -static_cast<int>(halvings)) ? static_cast<double>(own) : 0;
  }
  if (rows[0] > 0)
    std::ranges::transform(rows, sample.shares_in_latest.begin(), [&](double sum) { return sum / rows[0]; });
}

void Attempt(std::string_view what, const auto& step) {
  try {
    step();
  } catch (...) {
    NoteFallback(fmt::format("trying to {}", what), CurrentError(), Expected::kFaultsAndRefusals);
    spdlog::debug("cannot {} just now: {}", what, CurrentError().what());
  }
}

}  // namespace

void Traffic::Start() { thread_ = std::jthread(std::bind_front(&Traffic::Work, this)); }

void Traffic::Offer(const sql::Query& query, std::span<const pgtypes::Parameter> parameters,
                    const sql::SettingValues& settings, const sql::DerivedUse& derived,
                    const std::shared_ptr<QueryRun>& run) {
  if (derived.listed().empty()) return;  // Its result was kept, or its tables are small.
  // The next choice is mostly about the queries that nothing serves yet.
  const double work = kFixedRows + (derived.work() * (derived.last_served() != 0 ? kShareOfServedWork : 1));
  const std::lock_guard lock(mutex_);
  work_since_sample_ += work;
  if (!std::bernoulli_distribution(work / work_since_sample_)(random_)) return;
  if (!offered_) has_offer_.notify_one();
  offered_ = {query, {parameters.begin(), parameters.end()}, settings, derived.listed(), {run}, work};
}

void Traffic::Work(const std::stop_token& stop) {
  Instant next_sweep;
  for (Instant next_sample; !stop.stop_requested();) {
    std::unique_lock lock(mutex_);
    has_offer_.wait_until(lock, stop, next_sample, [] { return false; });
    const auto [due, table] = NextPooling();
    has_offer_.wait_until(lock, stop, std::min(due, next_sweep), [&] { return offered_.has_value(); });
    std::optional<Offered> offered = std::exchange(offered_, std::nullopt);
    if (offered) {
      offered->spending.runs = std::exchange(work_since_sample_, 0) / offered->work;
      offered->spending.since = std::exchange(last_sample_, Now());
    }
    lock.unlock();
    const auto cancel = std::make_shared<Cancellation>();
    const std::stop_callback on_stop(stop, [&] { cancel->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
    const CancelScope scope(cancel);
    if (offered) {
      const Duration before = ThreadCpuTime();
      int pause = kPauseForEachWork;
      Attempt("study a query", [&] { pause = Study(*std::move(offered), cancel); });
      next_sample = Now() + std::max(kShortestPause, pause * (ThreadCpuTime() - before));
    }
    if (table != 0 && Now() >= due) Attempt("pool samples", [&] { Pool(table); });
    if (Now() < next_sweep) continue;
    next_sweep = Now() + kLongestPoolingPause;
    Attempt("sweep samples", [&] {
      Sweep(*cancel);
      next_sweep = Now() + kSweepPeriod;
    });
  }
}

int Traffic::Study(Offered offered, const std::shared_ptr<Cancellation>& cancel) {
  const auto snapshot = services_.meta.Pin(kName, meta::PinScope::kTablesRead, *cancel);
  // Its user's row policies add to what it needs.
  const pb::QueryRecord run = offered.spending.run->Record();
  const PlanningLimit limit(*cancel);
  sql::QueryNeeds needs =
      services_.engine.NeedsOf(offered.query, offered.parameters,
                               ContextOfUpkeep(services_, {run.user_name(), run.user_id()}, snapshot, limit.cancel(),
                                               std::move(offered.settings)));
  uint64_t pause = kPauseForEachWork;
  for (const auto& [table, scan] : needs.scans) {
    if (!offered.listed.contains(table->definition().id) || catalog::IsTemporary(table->definition().name.schema))
      continue;
    std::unique_lock lock(mutex_);
    OfTable& seen = tables_[table->definition().id];
    if (seen.spendings.empty() || seen.spendings.back().run != offered.spending.run)
      seen.spendings.push_back(offered.spending);
    if (seen.spendings.size() > kKeptSpendings) seen.spendings.pop_front();
    lock.unlock();
    Sample& sample = seen.unpooled.emplace_back(scan);
    const sql::Listing& listing = offered.listed.at(table->definition().id);
    sample.scan.rows = RowsSpanned(*table, scan, std::min(scan.rows, listing.most_rows));
    NoteAges(*table, listing.files, seen.ages_and_rows_of_files, sample);
    sample.weight = offered.spending.runs;
    const auto summary = std::ranges::find_if(needs.definitions, [&](const auto& each) {
      return each.need.kind() == catalog::pb::DerivedDefinition::SUMMARY &&
             each.table->definition().id == table->definition().id;
    });
    if (summary != needs.definitions.end()) {
      sample.summary = summary->need;
      needs.definitions.erase(summary);
    }
    pause = std::min(pause, seen.pooled / kSamplesForEachPause);
  }
  return std::max(static_cast<int>(pause), kFirstPauseForEachWork);
}

std::pair<Instant, catalog::TableId> Traffic::NextPooling() const {
  std::pair<Instant, catalog::TableId> next(Now() + 2 * kLongestPoolingPause, 0);
  for (const auto& [table, seen] : tables_) {
    if (!seen.unpooled.empty()) next = std::min(next, {seen.next_pooling, table});
  }
  return next;
}

void Traffic::Pool(catalog::TableId table) {
  std::unique_lock lock(mutex_);
  OfTable& seen = tables_.at(table);
  Duration waited{};
  for (Spending& spending : seen.spendings) {
    if (spending.run->ended() && !std::exchange(spending.is_pooled, true))
      waited += Duration(spending.run->Record().elapsed_us());
  }
  const uint64_t total_at_rest = std::exchange(seen.total_at_rest, 0);
  lock.unlock();
  const Duration pause = (Now() - seen.first_sampled) / kPoolingsForEachLife;
  seen.next_pooling = Now() + std::clamp(pause, kShortestPoolingPause, kLongestPoolingPause);
  // They pile up while the store is down.
  if (seen.unpooled.size() > SamplePool::kKeptSamples)
    seen.unpooled.erase(seen.unpooled.begin(), seen.unpooled.end() - SamplePool::kKeptSamples);
  const bool is_owner = OwnTables(services_.cluster).Has(table);
  pb::PooledSamples pooled = pool_.Add(table, {seen.unpooled, waited, is_owner, total_at_rest});
  seen.unpooled.clear();
  seen.pooled = pooled.total();
  lock.lock();
  // The owner sorts and builds, so it should choose too. But it may have no clients.
  if (HasNewsSince(pooled, std::max(seen.total_at_choice, pooled.total_at_rest())) &&
      (is_owner || HasNewsSince(pooled, pooled.total_seen_by_owner())))
    seen.news = std::move(pooled);
}

void Traffic::Sweep(const Cancellation& cancel) {
  const auto is_live = [catalog = services_.meta.CopyCatalog()](catalog::TableId table) {
    const auto* history = catalog.state().tables.Find(table);
    return history && history->At(catalog.version());
  };
  const auto is_settled = [&](const auto& entry) { return !entry.second.is_new && is_live(entry.first); };
  if (Now() < next_listing_ && std::ranges::all_of(tables_, is_settled) && std::ranges::all_of(sampled_, is_live))
    return;
  std::set<catalog::TableId> live;
  sampled_ = pool_.KeepOnly([&] {
    const auto snapshot = services_.meta.Pin(kName, meta::PinScope::kTablesRead, cancel);
    live = snapshot->ListTables(snapshot->version()) | std::views::transform(&catalog::TableDefinition::id) |
           std::ranges::to<std::set>();
    return live;
  });
  const catalog::Catalog newest = services_.meta.CopyCatalog();
  const auto names = newest.warehouses() | std::views::transform(&catalog::pb::Warehouse::name);
  worker::HotNotes::KeepOnly(store_, {std::from_range, names});
  next_listing_ = Now() + kListingPeriod;
  const std::lock_guard lock(mutex_);
  std::erase_if(tables_, [&](const auto& entry) { return !live.contains(entry.first); });
  for (OfTable& seen : tables_ | std::views::values) seen.is_new = false;
}

double Traffic::ThreadsWantedBy(catalog::TableId table) {
  const std::lock_guard lock(mutex_);
  if (!tables_.contains(table)) return 0;
  const std::deque<Spending>& spendings = tables_.at(table).spendings;
  std::chrono::duration<double> time{};
  for (const Spending& spending : spendings) {
    const pb::QueryRecord run = spending.run->Record();
    time += spending.runs * Duration(std::max(run.worker_cpu_us(), run.elapsed_us()));
  }
  return time / (Now() - spendings.front().since);
}

void Traffic::ChooseFromNews(const std::function<bool(catalog::TableId, const pb::PooledSamples&)>& choose) {
  std::map<catalog::TableId, pb::PooledSamples> news;
  for (const std::lock_guard lock(mutex_); auto& [table, seen] : tables_) {
    if (auto pooled = std::exchange(seen.news, std::nullopt)) news.emplace(table, *std::move(pooled));
  }
  for (const auto& [table, pooled] : news) {
    Attempt("choose derived files", [&] {
      const bool is_at_rest = choose(table, pooled);
      const std::lock_guard lock(mutex_);
      if (!tables_.contains(table)) return;
      tables_.at(table).total_at_choice = pooled.total();
      tables_.at(table).total_at_rest = is_at_rest ? pooled.total() : 0;
      tables_.at(table).news.reset();
    });
  }
}

bool Traffic::IsAbandoned(catalog::TableId table) {
  std::unique_lock lock(mutex_);
  std::erase_if(in_use_until_, [](const auto& entry) { return Now() > entry.second + kAbandonmentCheckPeriod; });
  Instant& until = in_use_until_.try_emplace(table, Now() + kAbandonmentCheckPeriod).first->second;
  if (Now() < until) return false;
  until = Now() + kAbandonmentCheckPeriod;
  lock.unlock();
  return WallNow() > pool_.LastRead(table) + kAbandonedAfter;
}

}  // namespace varve::coordinator
