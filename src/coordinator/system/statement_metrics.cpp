#include "coordinator/system/statement_metrics.h"

#include <spdlog/spdlog.h>

#include "base/log.h"
#include "coordinator/system/query_log.h"

namespace varve::coordinator {
namespace {

constexpr Duration kSlow = 10s;

}  // namespace

StatementMetrics::StatementMetrics() {
  for (const NamedCounter& counter : kScanCounters) {
    scan_counters_.emplace_back(fmt::format("scan_{}_total", counter.name), "The sum of that column of sys.queries.");
  }
}

void StatementMetrics::Add(const pb::QueryRecord& statement) {
  const std::string& code = statement.sqlstate();
  const Duration elapsed(statement.elapsed_us());
  (code.empty() ? finished_ : code.starts_with("53") ? refused_ : IsSystemFault(code) ? broken_ : failed_).Add();
  if (code.empty()) {
    elapsed_.Add(elapsed);
    queued_.Add(Duration(statement.queued_us()));
  }
  for (size_t i = 0; i < scan_counters_.size(); ++i) scan_counters_[i].Add(statement.counters(i));
  if (elapsed < kSlow) return;
  const LoggedQuery logged(statement.query_id());
  spdlog::info("a statement of user {:?} {} after {} ms", statement.user_name(), statement.state(), elapsed / 1ms);
}

bool IsSystemFault(std::string_view code) {
  return code.starts_with("XX") || code.starts_with("58") || code == sqlstate::kUnavailable ||
         code == sqlstate::kOutcomeUnknown;
}

}  // namespace varve::coordinator
