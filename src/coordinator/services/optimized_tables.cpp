#include "coordinator/services/optimized_tables.h"

#include <absl/strings/numbers.h>

#include "base/take_reply.h"
#include "coordinator/system/cluster_view.h"

namespace varve::coordinator {
namespace {

constexpr const char* kService = "optimized-table";

}  // namespace

void OptimizedTables::Serve(net::Server& server) const {
  server.ServeCalls(kService, [this](const std::string& request) {
    catalog::TableId table = 0;
    return std::string(absl::SimpleAtoi(request, &table) && Contains(table) ? "yes" : "");
  });
}

bool OptimizedTables::AnyContains(catalog::TableId table, ClusterView& cluster) const {
  const auto says_so = [](std::future<std::string>& call) {
    try {
      return !TakeReply(std::move(call)).empty();
    } catch (const Error&) {
      return false;
    }
  };
  if (Contains(table)) return true;
  auto calls = cluster.CallCoordinators(kService, std::to_string(table));
  return std::ranges::any_of(calls, says_so);
}

bool OptimizedTables::Contains(catalog::TableId table) const {
  const std::lock_guard lock(mutex_);
  return tables_.contains(table);
}

}  // namespace varve::coordinator
