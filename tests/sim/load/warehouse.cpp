// Coordinators with the shipped Scheduler, and their clients.

#include <cmath>
#include <numeric>
#include <ranges>

#include "schedule/scheduler.h"
#include "schedule/thresholds.h"
#include "sim/load/worker.h"

namespace varve::sim::load {
namespace {

constexpr size_t kCoordinatorCores = 4;
constexpr size_t kMostQueries = 64;  // At one coordinator, in place of admission.
constexpr size_t kWindowEnds = 30;
constexpr double kLongCpu = 5;

struct Tally {
  std::vector<double> latencies;
  uint64_t refused = 0;
  uint64_t files_stolen = 0;
  double scan_cpu = 0;
};

class Coordinator : schedule::StageEffects {
 public:
  Coordinator(Site& site, size_t index, Tally& tally)
      : site_(site),
        world_(site.world),
        tally_(tally),
        link_(index),
        host_(world_, fmt::format("coordinator-{}", index), kCoordinatorCores, site.store.link_bytes_per_second) {
    for (size_t i = 0; i < site.workers.size(); ++i) {
      Worker& worker = *site.workers[i];
      scheduler_.AddWorker(
          i + 1, {.name = worker.host.process.name(), .address = std::to_string(i), .threads = site.setting.cores},
          world_.now());
      worker.Accept(link_, host_, [this, i, &worker](schedule::pb::FromWorker message) {
        if (worker.host.process.up()) scheduler_.Receive(i + 1, std::move(message), world_.now());
      });
    }
    host_.process.Every(schedule::kTickPeriod, [this] {
      if (scheduler_.has_scans()) scheduler_.Tick(world_.now());
    });
  }

  void Lose(size_t worker) { scheduler_.RemoveWorker(worker + 1, world_.now()); }

  // The window ends `days_back` before the newest day.
  void Ask(size_t shape_number, size_t days_back, std::function<void()> then) {
    if (queries_.size() >= kMostQueries) return void(++tally_.refused);
    const Shape& shape = kShapes[shape_number];
    const Setting& setting = site_.setting;
    const size_t end_day = setting.days - std::min(days_back, setting.days - 1);
    const size_t first_day = end_day - std::min(shape.days, end_day);
    schedule::ScanRequest request{.stealing = setting.stealing};
    request.fragment.plan = fmt::format("{:<3000}", shape_number);
    for (size_t file = first_day * setting.files / setting.days; file * setting.days < end_day * setting.files;) {
      catalog::pb::DataFile& data = request.fragment.files.emplace_back();
      data.set_id(++file);
      data.set_row_groups(site_.row_groups);
      data.set_bytes(static_cast<uint64_t>(site_.rows_per_unit * site_.row_groups * kFileBytesPerRow));
    }
    const size_t units = request.fragment.files.size() * (shape.one_store ? 1 : site_.row_groups);
    const double cpu = static_cast<double>(units) * site_.rows_per_unit * shape.cpu_per_row;
    request.is_long = cpu > kLongCpu;
    queries_[++last_scan_] = {world_.now(), cpu, std::move(then)};
    request.NumberUnits();
    scheduler_.Start(last_scan_, std::move(request), world_.now());
  }

  // What has not ended counts with its time so far.
  void CountUnfinished() {
    for (const auto& [id, query] : queries_) tally_.latencies.push_back(InSeconds(world_.now() - query.began));
  }

 private:
  static constexpr double kFileBytesPerRow = 21;

  struct Query {
    Instant began;
    double scan_cpu = 0;
    std::function<void()> then;
  };

  void Send(schedule::WorkerId id, const schedule::pb::ToWorker& message) override {
    Worker& worker = *site_.workers[id - 1];
    ++site_.counts.messages;
    site_.Between(host_, worker.host, false).Send(message.ByteSizeLong(), [this, &worker, message] {
      worker.Receive(link_, message);
    });
  }

  void Deliver(schedule::ScanId scan, schedule::WorkerId from, schedule::pb::FromWorker::Batch& batch,
               const sql::ScanCounters&) override {
    world_.After(0s,
                 [=, this, bytes = batch.output().size()] { scheduler_.Consumed(scan, from, bytes, world_.now()); });
  }

  void End(schedule::ScanId scan, std::optional<Error> error, const sql::ScanCounters& counters) override {
    if (error) throw Breach("a scan failed: {}", error->what());
    Query query = std::move(queries_.extract(scan).mapped());
    tally_.latencies.push_back(InSeconds(world_.now() - query.began));
    tally_.files_stolen += counters.files_stolen;
    tally_.scan_cpu += query.scan_cpu;
    world_.After(1ms, std::move(query.then));
  }

  void LetGo(schedule::ScanId) override {}
  void Retract(schedule::ScanId) override {}
  void NoteSize(schedule::ScanId, sql::ShuffleSize) override {}

  Site& site_;
  World& world_;
  Tally& tally_;
  const schedule::LinkId link_;
  Host host_;
  schedule::Scheduler scheduler_{*this};
  schedule::ScanId last_scan_ = 0;
  std::map<schedule::ScanId, Query> queries_;
};

class Warehouse {
 public:
  explicit Warehouse(const Setting& setting) : site_(setting), setting_(site_.setting), world_(site_.world) {
    for (size_t i = 0; i < setting.coordinators; ++i) coordinators_.emplace_back(site_, i, tally_);
    if (setting.rate > 0) KeepArriving();
    for (size_t i = 0; i < setting.clients && setting.rate == 0; ++i) KeepAsking(i);
  }

  Outcome Measure() {
    world_.RunFor(Seconds(setting_.warm_up_seconds));
    Summarize(Seconds(setting_.warm_up_seconds));
    tally_ = {};
    site_.counts = {};
    Strike(site_.workers.front()->host);
    world_.RunFor(Seconds(setting_.seconds));
    return Summarize(Seconds(setting_.seconds));
  }

 private:
  size_t ShapeFor(size_t turn) const {
    if (setting_.shape.empty()) return turn % kDashboards;
    return std::ranges::find(kShapes, setting_.shape, &Shape::name) - kShapes.begin();
  }

  void KeepAsking(size_t client) {
    coordinators_[client % coordinators_.size()].Ask(ShapeFor(traffic_.Next()), traffic_.Below(kWindowEnds),
                                                     [this, client] { KeepAsking(client); });
  }

  // A dashboard's tiles arrive together.
  void KeepArriving() {
    const size_t days_back = traffic_.Below(kWindowEnds);
    for (size_t tile = 0; tile < kDashboards; ++tile)
      traffic_.Among(coordinators_).Ask(ShapeFor(tile), days_back, [] {});
    const double gap = -std::log(InSeconds(traffic_.Between(1us, 1s))) * kDashboards / setting_.rate;
    world_.After(Seconds(gap), [this] { KeepArriving(); });
  }

  void Strike(Host& host) {
    if (setting_.fault == "pause") host.process.Pause();
    if (setting_.fault == "slow") host.slowness *= 10;
    if (setting_.fault != "kill") return;
    host.process.Crash();
    for (Coordinator& coordinator : coordinators_) coordinator.Lose(0);
  }

  Outcome Summarize(Duration period) {
    Outcome outcome{.refused = tally_.refused};
    const auto answered = static_cast<double>(tally_.latencies.size());
    const double queries = std::max(answered, 1.0);
    outcome.queries_per_second = answered / InSeconds(period);
    for (Coordinator& coordinator : coordinators_) coordinator.CountUnfinished();
    std::vector<double>& latencies = tally_.latencies;
    std::ranges::sort(latencies);
    if (!latencies.empty()) {
      outcome.median_seconds = latencies[latencies.size() / 2];
      outcome.p99_seconds = latencies[latencies.size() * 99 / 100];
    }
    double cores = 0;
    for (const auto& worker : site_.workers) {
      Host& host = worker->host;
      const double cpu = host.cores.TakeUtilization(period);
      outcome.mean_cpu += cpu / static_cast<double>(setting_.workers);
      outcome.busiest_cpu = std::max(outcome.busiest_cpu, cpu);
      outcome.busiest_link = std::max(
          {outcome.busiest_link, host.sending.TakeUtilization(period), host.receiving.TakeUtilization(period)});
      outcome.memory_mb += static_cast<double>(worker->memory_bytes()) / 1e6;
      cores += static_cast<double>(setting_.cores) / host.slowness;
    }
    outcome.copied_mb = static_cast<double>(site_.counts.copied_bytes) / 1e6;
    outcome.peer_mb = static_cast<double>(site_.counts.peer_bytes) / 1e6 / queries;
    outcome.store_mb = static_cast<double>(site_.counts.store_bytes) / 1e6 / queries;
    outcome.files_stolen = static_cast<double>(tally_.files_stolen) / queries;
    outcome.workers_asked = static_cast<double>(site_.counts.workers_asked) / queries;
    outcome.messages = static_cast<double>(site_.counts.messages) / queries;
    outcome.roofline = answered == 0 ? 0 : cores * answered / tally_.scan_cpu;
    return outcome;
  }

  Site site_;
  const Setting& setting_;
  World& world_;
  Random traffic_{setting_.seed};  // Its own, so that every policy meets the same queries.
  Tally tally_;
  std::deque<Coordinator> coordinators_;
};

}  // namespace

Outcome Run(const Setting& setting) { return Warehouse(setting).Measure(); }

}  // namespace varve::sim::load
