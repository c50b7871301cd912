#pragma once

#include "catalog/predicate.h"

// An OR that names a column has only ranges of that column, closed at both ends and ascending without overlap. So
// statistics judge it by a binary search, however many they are.
namespace varve::catalog {

inline Predicate SortedRanges(ColumnId column, std::vector<Predicate> ranges) {
  if (ranges.empty()) return {.kind = Predicate::Kind::kOr};
  return {.kind = Predicate::Kind::kOr, .children = std::move(ranges), .column = column};
}

// Whether it is an AND, or any other OR.
inline bool IsGroup(const Predicate& predicate) {
  return predicate.kind == Predicate::Kind::kAnd || (predicate.kind == Predicate::Kind::kOr && predicate.column == 0);
}

}  // namespace varve::catalog
