// Usage: meta_bench
// Times the metadata service with three replicas and a coordinator in this process, on loopback sockets. The store is
// in memory, and takes 60 ms for a conditional PUT and 27 ms for a GET.
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <ctime>

#include "support/meta_cluster.h"
#include "support/table_writes.h"

namespace varve::meta {
namespace {

using testing::MetaCluster;

const Cancellation kNeverCanceled;

double Milliseconds(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

Duration CpuTime() { return Duration(std::clock() * 1'000'000 / CLOCKS_PER_SEC); }

// Threads that repeat an action until Report.
class Load {
 public:
  Load(size_t threads, Duration pause, std::function<void()> action) : times_(threads) {
    for (std::vector<Duration>& times : times_) {
      threads_.emplace_back([&times, pause, action](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(pause)) {
          const Instant start = Now();
          try {
            action();
          } catch (const Error& error) {
            spdlog::error("a request failed with {}: {}", error.code(), error.what());
          }
          times.push_back(Now() - start);
        }
      });
    }
  }

  void Report(std::string_view label) {
    for (std::jthread& thread : threads_) thread.request_stop();
    threads_.clear();
    const double elapsed = Milliseconds(Now() - start_);
    const double cpu = Milliseconds(CpuTime() - start_cpu_);
    auto all = times_ | std::views::join | std::ranges::to<std::vector>();
    std::ranges::sort(all);
    fmt::println("{:<36} {:7.0f}/s  median {:7.3f} ms  p99 {:7.3f} ms  slowest {:7.3f} ms  all nodes' CPU {:4.0f}%",
                 label, 1000 * all.size() / elapsed, Milliseconds(all[all.size() / 2]),
                 Milliseconds(all[all.size() * 99 / 100]), Milliseconds(all.back()), 100 * cpu / elapsed);
  }

 private:
  const Instant start_ = Now();
  const Duration start_cpu_ = CpuTime();
  std::vector<std::vector<Duration>> times_;
  std::vector<std::jthread> threads_;
};

struct Bench {
  explicit Bench(ServiceOptions options = {}) : cluster(std::move(options)) {
    catalog::pb::Write write;
    testing::AddCreateTable(write, "sales");
    client->Commit(write, kNeverCanceled);
    cluster.store->put_latency = 60ms;
    cluster.store->get_latency = 27ms;
  }

  std::shared_ptr<catalog::Snapshot> Pin() const { return client->Pin("bench", PinScope::kTablesRead, kNeverCanceled); }

  catalog::Version Append() const {
    const std::unique_ptr<Upload> upload = client->BeginUpload();
    catalog::pb::Write write;
    testing::AddFile(write, "sales", 1, upload->NewFileId());
    return client->Commit(write, kNeverCanceled).version;
  }

  Load Readers(size_t threads, Duration pause = 0s) const {
    return {threads, pause, [this] { Pin(); }};
  }

  Load Writers(size_t threads) const {
    return {threads, 0s, [this] { Append(); }};
  }

  MetaCluster cluster;
  const std::unique_ptr<Client> client = cluster.NewClient();
};

void MeasureSteadyLoads() {
  const Bench bench;
  const Duration cpu = CpuTime();
  std::this_thread::sleep_for(5s);
  fmt::println("idle: all nodes' CPU {:.2f}%", 100 * Milliseconds(CpuTime() - cpu) / Milliseconds(5s));
  const auto run = [](Load load, std::string_view label) {
    std::this_thread::sleep_for(3s);
    load.Report(label);
  };
  run(bench.Readers(1), "pins, 1 thread");
  run(bench.Readers(16, 5ms), "pins, 16 threads that pause 5 ms");
  run(bench.Readers(64), "pins, 64 threads");
  run(bench.Writers(1), "commits, 1 writer");
  run(bench.Writers(256), "commits, 256 writers");
}

void MeasureFault(std::string_view fault, size_t replica) {
  Bench bench;
  Load readers = bench.Readers(4, 1ms);
  Load writers = bench.Writers(4);
  Load sleepers(4, 0s, [] { std::this_thread::sleep_for(1ms); });
  std::this_thread::sleep_for(1s);
  std::promise<void> resume;
  if (fault == "paused") resume = bench.cluster.Pause(replica);
  if (fault == "killed") bench.cluster.Kill(replica);
  std::this_thread::sleep_for(2s);
  resume.set_value();
  if (fault == "killed") bench.cluster.Start(replica);
  std::this_thread::sleep_for(1s);
  readers.Report(fmt::format("pins, replica {} {}", replica, fault));
  writers.Report(fmt::format("commits, replica {} {}", replica, fault));
  sleepers.Report("  the host's noise: 1 ms sleeps");
}

void MeasureExpiry(Duration gc_interval) {
  constexpr Duration kRetention = 5s;
  const Bench bench({.retention = kRetention, .gc_interval = gc_interval});
  const catalog::Version replaced = bench.Append() - 1;
  const Instant window_end = Now() + kRetention;
  try {
    for (;; std::this_thread::sleep_for(1ms)) bench.Pin()->FindTable({.name = "sales"}, replaced);
  } catch (const Error& error) {
    fmt::println("collection interval {} ms: {} came {:.0f} ms after a window of 5 s", Milliseconds(gc_interval),
                 error.code(), Milliseconds(Now() - window_end));
  }
}

}  // namespace
}  // namespace varve::meta

int main() {
  using namespace varve;
  spdlog::set_level(spdlog::level::warn);
  meta::MeasureSteadyLoads();
  meta::MeasureFault("undisturbed", 0);
  for (const size_t replica : {0, 1}) {
    meta::MeasureFault("paused", replica);
    meta::MeasureFault("killed", replica);
  }
  for (const Duration gc_interval : {200ms, 1000ms}) meta::MeasureExpiry(gc_interval);
}
