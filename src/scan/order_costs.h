#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "catalog/ids.h"

// What recent scans would have cost with their row groups in one order or another. No I/O and no lock.
namespace varve::scan {

// A column's values or, with an attribute, the buckets of a KeyMap by that.
struct KeyName {
  catalog::ColumnId column = 0;
  uint64_t attribute = 0;
  auto operator<=>(const KeyName&) const = default;
};

// What the filters on one key have done, in rows.
struct FilteredRows {
  // `may_pinpoint` if the values that pass are neighbours.
  void Count(double tested_rows, double passing_rows, bool may_pinpoint);
  void Add(const FilteredRows& more, double times = 1);

  double tested = 0;
  double passing = 0;
  // Apart from those: tested by filters that leave so few that zones would find them, even if values hardly repeat.
  double pinpointed = 0;
};

// Of a typical row group.
struct ColumnShape {
  double distinct = 0;   // 0 if they have not been counted.
  double clustered = 0;  // The share of row groups in which equal values lie together anyway.
};

struct OrderCosts {
  // Roughly in nanoseconds.
  double Of(std::span<const KeyName> order) const;
  std::vector<KeyName> Cheapest() const;

  std::map<KeyName, FilteredRows> filters;
  std::map<KeyName, double> buckets;  // For each key with an attribute.
  std::map<catalog::ColumnId, ColumnShape> columns;
  double scanned_rows = 0;
  double group_rows = 0;
};

}  // namespace varve::scan
