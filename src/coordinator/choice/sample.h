#pragma once

#include <array>
#include <optional>

#include "sql/derived/query_needs.h"

namespace varve::coordinator {

// What any query costs besides its scan, in rows.
inline constexpr double kFixedRows = 400'000;

// A chosen copy may be kept for just the latest half, quarter or eighth of its table.
inline constexpr uint32_t kMostHalvings = 3;
// The share of some rows that such a copy would have, by its CopySpec::halvings.
using SharesInLatest = std::array<double, kMostHalvings + 1>;
inline constexpr SharesInLatest kEvenShares = {1, 0.5, 0.25, 0.125};

// One scan of a query that was picked from the traffic.
struct Sample {
  sql::ScanNeed scan;
  std::optional<catalog::pb::DerivedDefinition> summary;  // The smallest that serves it.
  double weight = 1;                                      // The queries that it stands for.
  SharesInLatest shares_in_latest = kEvenShares;
};

inline bool SuitsIndex(const sql::ScanNeed::Filter& filter) {
  constexpr uint32_t kMostSoughtValues = 16;
  return filter.attribute.look_ups().empty() && filter.values > 0 && filter.values <= kMostSoughtValues;
}

}  // namespace varve::coordinator
