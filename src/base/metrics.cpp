#include "base/metrics.h"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <set>

namespace varve::metrics {
namespace {

struct Registry {
  std::mutex mutex;
  // By family, because the format wants its samples together.
  std::set<std::pair<std::string, const Registration*>> metrics;
};

// Never destroyed, since metrics with static lifetime may outlast it.
Registry& TheRegistry() {
  static auto* const registry = new Registry;
  return *registry;
}

std::string FamilyOf(const std::string& name) { return name.substr(0, name.find('{')); }

double Seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

std::string Render() {
  const std::lock_guard lock(TheRegistry().mutex);
  std::string text;
  std::string_view previous;
  for (const auto& [family, metric] : TheRegistry().metrics) {
    if (std::exchange(previous, family) != family) {
      text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family, metric->help_, metric->type_);
    }
    text += metric->samples_(metric->name_);
  }
  return text;
}

Registration::Registration(std::string name, const char* type, std::string help, Samples samples)
    : name_("varve_" + name), type_(type), help_(std::move(help)), samples_(std::move(samples)) {
  const std::lock_guard lock(TheRegistry().mutex);
  TheRegistry().metrics.emplace(FamilyOf(name_), this);
}

Registration::~Registration() {
  const std::lock_guard lock(TheRegistry().mutex);
  TheRegistry().metrics.erase({FamilyOf(name_), this});
}

Gauge::Gauge(std::string name, std::string help, std::function<double()> read)
    : registration_(name, FamilyOf(name).ends_with("_total") ? "counter" : "gauge", std::move(help),
                    [read](const std::string& full_name) { return fmt::format("{} {}\n", full_name, read()); }) {}

Counter::Counter(std::string name, std::string help)
    : gauge_(std::move(name), std::move(help), [this] { return value_.load(); }) {}

Histogram::Histogram(std::string name, std::string help)
    : registration_(std::move(name), "histogram", std::move(help), std::bind_front(&Histogram::Samples, this)) {}

void Histogram::Add(Duration duration) {
  counts_[std::ranges::lower_bound(kBounds, duration) - kBounds.begin()].fetch_add(1, std::memory_order_relaxed);
  sum_us_.fetch_add(duration.count(), std::memory_order_relaxed);
}

std::string Histogram::Samples(const std::string& name) const {
  std::string text;
  uint64_t count = 0;
  for (size_t i = 0; i < counts_.size(); ++i) {
    const std::string bound = i < kBounds.size() ? fmt::to_string(Seconds(kBounds[i])) : "+Inf";
    text += fmt::format("{}_bucket{{le=\"{}\"}} {}\n", name, bound, count += counts_[i]);
  }
  return text + fmt::format("{0}_sum {1}\n{0}_count {2}\n", name, Seconds(Duration(sum_us_)), count);
}

}  // namespace varve::metrics
