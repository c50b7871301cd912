#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"

namespace varve::sim::load {

// The defaults are 32 hosts of two cores, and a billion sales.
struct Setting {
  uint64_t seed = 1;
  size_t workers = 32;
  size_t cores = 2;
  size_t coordinators = 4;
  double link_mbit = 460;  // Of a worker. Others have four times that.
  double round_trip_ms = 1.5;
  double disk_mb_per_second = 500;
  double memory_mb = 2000;  // For a worker's chunks.
  double disk_mb = 20'000;
  double slowest = 1;  // Hosts take between 1 and this many times as long.

  double million_rows = 1000;
  size_t files = 200;
  size_t days = 120;
  std::string shape;  // Empty for the dashboards' mix.
  bool stealing = true;
  bool standbys = false;  // Files start on their runners-up's disks too.
  size_t clients = 64;    // In a closed loop, unless there is a rate.
  double rate = 0;

  double warm_up_seconds = 10;
  double seconds = 20;
  std::string fault;  // Strikes the first worker when the measuring begins: kill, pause or slow.
};

// Of the measured time.
struct Outcome {
  double queries_per_second = 0;
  double median_seconds = 0;
  double p99_seconds = 0;
  uint64_t refused = 0;
  double mean_cpu = 0;
  double busiest_cpu = 0;
  double busiest_link = 0;
  double memory_mb = 0;  // Of all workers' caches.
  double copied_mb = 0;
  // For each query.
  double peer_mb = 0;
  double store_mb = 0;
  double files_stolen = 0;
  double workers_asked = 0;
  double messages = 0;
  // The queries a second that the workers' cores could scan, with no set-up, message or idle moment.
  double roofline = 0;
};

Outcome Run(const Setting& setting);

// The bytes of a row in each column that dashboards read, scan-ready.
enum Column { kSoldAt, kProduct, kCustomer, kChannel, kQuantity, kRevenue, kCost };
inline constexpr std::array kColumns = {kSoldAt, kProduct, kCustomer, kChannel, kQuantity, kRevenue, kCost};
inline constexpr std::array<double, 7> kColumnBytes = {4, 4, 4, 1, 1, 4, 4};
inline constexpr double kParquetShare = 0.6;
inline constexpr double kConversionPerValue = 7e-9;
// Four times the real size, which changes no rate and makes runs four times as quick.
inline constexpr double kRowsPerUnit = 500'000;

struct Shape {
  std::string name;
  size_t days;
  std::vector<Column> columns;
  double cpu_per_row;
  double setup_cpu;  // At each worker.
  uint64_t batch_bytes;
  bool one_store = false;  // Statistics exclude all but a sliver of each file.
};

// The first eight are the dashboards of bench/dashboards, scaled to the 0.29 s that a query took on real hosts.
inline constexpr size_t kDashboards = 8;
inline const std::vector<Shape> kShapes = {
    {"hourly_revenue", 1, {kSoldAt, kRevenue}, 2e-9, 0.8e-3, 500},
    {"region_by_channel", 7, {kChannel, kRevenue}, 2e-9, 0.8e-3, 2'000},
    {"top_products", 7, {kProduct, kRevenue, kQuantity}, 1.6e-9, 2e-3, 150'000},
    {"store_trend", 28, {kRevenue}, 0.1e-9, 0.4e-3, 300, true},
    {"margin_by_category", 28, {kProduct, kRevenue, kCost}, 1.5e-9, 2e-3, 2'000},
    {"distinct_customers", 28, {kChannel, kCustomer}, 1.6e-9, 0.8e-3, 200'000},
    {"top_brands", 90, {kProduct, kRevenue}, 0.1e-9, 1.5e-3, 20'000, true},
    {"top_stores", 90, {kProduct, kRevenue}, 1.6e-9, 1.5e-3, 45'000},
    // An analyst's, which computes far longer than its columns take to move.
    {"heavy", 90, {kProduct, kRevenue}, 400e-9, 20e-3, 2'000},
    {"heavy_day", 1, {kProduct, kRevenue}, 400e-9, 20e-3, 2'000},
    // As in bench/faults/scans.py, its data costs nothing to move.
    {"hashing", 90, {kChannel}, 40e-6, 1e-3, 200},
    {"runaway", 1, {kRevenue}, 1, 20e-3, 2'000},
};

}  // namespace varve::sim::load
