#pragma once

#include <optional>

#include "sql/derived/query_needs.h"

namespace varve::coordinator {

// One scan of a query that was picked from the traffic.
struct Sample {
  sql::ScanNeed scan;
  std::optional<catalog::pb::DerivedDefinition> summary;  // The smallest that serves it.
};

}  // namespace varve::coordinator
