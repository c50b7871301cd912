#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <functional>
#include <string>

#include "base/time.h"

// Each metric is reported for as long as it exists. A name may end in labels, as in requests_total{method="GET"}, and
// gets the prefix varve_. Thread-safe.
namespace varve::metrics {

// All of this process's, in Prometheus's text format.
std::string Render();

class Registration {
 public:
  using Samples = std::function<std::string(const std::string& full_name)>;
  Registration(std::string name, const char* type, std::string help, Samples samples);
  Registration(const Registration&) = delete;
  ~Registration();

 private:
  friend std::string Render();

  const std::string name_;
  const char* const type_;
  const std::string help_;
  const Samples samples_;
};

// A value that is read when it is asked for. It counts as a counter if its name ends in _total.
class Gauge {
 public:
  Gauge(std::string name, std::string help, std::function<double()> read);

 private:
  Registration registration_;
};

class Counter {
 public:
  Counter(std::string name, std::string help);
  void Add(uint64_t amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }

 private:
  std::atomic<uint64_t> value_ = 0;
  Gauge gauge_;
};

// Of durations, in seconds. It takes no labels.
class Histogram {
 public:
  Histogram(std::string name, std::string help);
  void Add(Duration duration);

 private:
  static constexpr std::array<Duration, 14> kBounds = {1ms,   2500us, 5ms, 10ms,   25ms, 50ms, 100ms,
                                                       250ms, 500ms,  1s,  2500ms, 10s,  60s,  600s};

  std::string Samples(const std::string& name) const;

  std::array<std::atomic<uint64_t>, kBounds.size() + 1> counts_{};
  std::atomic<int64_t> sum_us_ = 0;
  Registration registration_;
};

}  // namespace varve::metrics
