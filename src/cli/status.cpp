#include "cli/status.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cluster/monitor.h"
#include "cluster/process.h"

namespace varve::cli {
namespace {

using Json = nlohmann::ordered_json;

std::string StateOf(const cluster::NodeStatus& node) {
  if (!node.pid) return "stopped";
  return cluster::IsPaused(*node.pid) ? "paused" : "running";
}

std::optional<std::string> MetricsOf(const cluster::NodeStatus& node) {
  return node.pid ? cluster::MonitorAddress(node.dir) : std::nullopt;
}

// Every figure is null if there are none.
Json CountersAsJson(const std::optional<store::standin::Counters>& known) {
  const store::standin::Counters counters = known.value_or(store::standin::Counters());
  Json figures = {{"gets", counters.gets},
                  {"puts", counters.puts},
                  {"deletes", counters.deletes},
                  {"data_bytes_read", counters.data_bytes_read},
                  {"data_objects", counters.data_objects}};
  if (!known) {
    for (Json& figure : figures) figure = nullptr;
  }
  return figures;
}

}  // namespace

std::string StatusAsJson(const cluster::LocalCluster& cluster) {
  Json status = {{"dsns", cluster.Dsns()}, {"nodes", Json::array()}};
  for (const cluster::NodeStatus& node : cluster.Nodes()) {
    Json entry = {{"name", node.name},       {"role", node.role},      {"pid", node.pid},           {"dir", node.dir},
                  {"address", node.address}, {"state", StateOf(node)}, {"metrics", MetricsOf(node)}};
    if (node.role == "host") {
      status["supervisor"] = std::move(entry);
    } else {
      status["nodes"].push_back(std::move(entry));
    }
  }
  status["store"] = CountersAsJson(cluster.StoreCounters());
  return status.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

std::string StatusAsText(const cluster::LocalCluster& cluster) {
  constexpr std::string_view kRow = "{:<22} {:<12} {:<8} {:>8}  {:<21} {}\n";
  std::string text = fmt::format(kRow, "NAME", "ROLE", "STATE", "PID", "ADDRESS", "METRICS");
  for (const cluster::NodeStatus& node : cluster.Nodes()) {
    text += fmt::format(kRow, node.name, node.role, StateOf(node), node.pid ? std::to_string(*node.pid) : "-",
                        node.address.value_or("-"), MetricsOf(node).value_or("-"));
  }
  if (const auto counters = cluster.StoreCounters()) {
    text += fmt::format("\nstore: {} table files; {} gets, {} puts and {} deletes since it started\n",
                        counters->data_objects, counters->gets, counters->puts, counters->deletes);
  }
  text += "\n";
  for (const std::string& dsn : cluster.Dsns()) text += dsn + "\n";
  return text;
}

}  // namespace varve::cli
