#pragma once

#include <deque>

#include "base/metrics.h"
#include "coordinator/system/activity.pb.h"

namespace varve::coordinator {

// Counts the statements that have ended, and logs the slow ones.
class StatementMetrics {
 public:
  StatementMetrics();
  void Add(const pb::QueryRecord& statement);

 private:
  static constexpr const char* kHelp =
      "Statements that have ended. Refused means 53xxx, and broken a fault of the system.";

  metrics::Counter finished_{R"(statements_total{outcome="finished"})", kHelp};
  metrics::Counter refused_{R"(statements_total{outcome="refused"})", kHelp};
  metrics::Counter broken_{R"(statements_total{outcome="broken"})", kHelp};
  metrics::Counter failed_{R"(statements_total{outcome="failed"})", kHelp};
  metrics::Histogram elapsed_{"statement_seconds", "The time of finished statements."};
  metrics::Histogram queued_{"statement_queued_seconds", "The part of it spent waiting for admission."};
  std::deque<metrics::Counter> scan_counters_;
};

// Whether an error is the system's fault and not the statement's.
bool IsSystemFault(std::string_view code);

}  // namespace varve::coordinator
