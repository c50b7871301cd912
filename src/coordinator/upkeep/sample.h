#pragma once

#include <optional>

#include "sql/derived/query_needs.h"

namespace varve::coordinator {

// What any query costs besides its scan, in rows.
inline constexpr double kFixedRows = 400'000;

// One scan of a query that was picked from the traffic.
struct Sample {
  sql::ScanNeed scan;
  std::optional<catalog::pb::DerivedDefinition> summary;  // The smallest that serves it.
  double weight = 1;                                      // The queries that it stands for.
};

inline bool SuitsIndex(const sql::ScanNeed::Filter& filter) {
  constexpr uint32_t kMostSoughtValues = 16;
  return filter.attribute.look_ups().empty() && filter.values > 0 && filter.values <= kMostSoughtValues;
}

}  // namespace varve::coordinator
