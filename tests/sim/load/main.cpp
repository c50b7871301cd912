#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include <ranges>

#include "sim/load/setting.h"

int main(int argc, char** argv) {
  using namespace varve::sim::load;
  Setting setting;
  CLI::App app("Runs Varve's scheduling under load, on simulated hosts with finite cores, links, disks and caches.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", setting.seed, "Chooses the placement, the hosts' speeds and the traffic");
  app.add_option("--workers", setting.workers)->check(CLI::PositiveNumber);
  app.add_option("--cores", setting.cores)->check(CLI::PositiveNumber);
  app.add_option("--coordinators", setting.coordinators)->check(CLI::PositiveNumber);
  app.add_option("--link-mbit", setting.link_mbit)->check(CLI::PositiveNumber);
  app.add_option("--round-trip-ms", setting.round_trip_ms);
  app.add_option("--disk-mb-per-second", setting.disk_mb_per_second)->check(CLI::PositiveNumber);
  app.add_option("--memory-mb", setting.memory_mb, "For a worker's chunks");
  app.add_option("--disk-mb", setting.disk_mb);
  app.add_option("--slowest", setting.slowest, "Hosts take between 1 and this many times as long");
  app.add_option("--million-rows", setting.million_rows)->check(CLI::PositiveNumber);
  app.add_option("--files", setting.files)->check(CLI::PositiveNumber);
  app.add_option("--days", setting.days)->check(CLI::PositiveNumber);
  app.add_option("--shape", setting.shape, "In place of the dashboards' mix")
      ->check(CLI::IsMember(kShapes | std::views::transform(&Shape::name) | std::ranges::to<std::vector>()));
  app.add_option("--stealing", setting.stealing);
  app.add_option("--standbys", setting.standbys, "Files start on their runners-up's disks too");
  app.add_option("--clients", setting.clients, "Of a closed loop");
  app.add_option("--rate", setting.rate, "Queries a second, in an open loop");
  app.add_option("--warm-up-seconds", setting.warm_up_seconds);
  app.add_option("--seconds", setting.seconds)->check(CLI::PositiveNumber);
  app.add_option("--fault", setting.fault, "Of one worker")->check(CLI::IsMember({"kill", "pause", "slow"}));
  CLI11_PARSE(app, argc, argv);

  const Outcome got = Run(setting);
  fmt::println(
      "{:.1f} queries/s (roofline {:.0f}), median {:.3f} s, p99 {:.3f} s, {} refused; CPU mean {:.2f}, busiest {:.2f}; "
      "busiest link {:.2f}; memory {:.0f} MB, {:.0f} copied; a query: {:.1f} workers, {:.0f} messages, {:.2f} files "
      "stolen, {:.2f} MB "
      "from peers, {:.2f} from the store",
      got.queries_per_second, got.roofline, got.median_seconds, got.p99_seconds, got.refused, got.mean_cpu,
      got.busiest_cpu, got.busiest_link, got.memory_mb, got.copied_mb, got.workers_asked, got.messages,
      got.files_stolen, got.peer_mb, got.store_mb);
}
