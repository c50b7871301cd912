#pragma once

#include "columns/column.h"
#include "embedded/integer_set.h"

namespace varve::columns {

using embedded::AllIntegers;
using embedded::IntegerSet;
using embedded::IntegersPassing;
using embedded::Intersection;
using embedded::RangeSet;
using CodeSet = RangeSet<uint64_t>;

inline bool MayHave(const Zone& zone, const CodeSet& codes) {
  const CodeSet::Range* range = codes.From(zone.min_code);
  return (range != nullptr && range->low <= zone.max_code) || (codes.has_null && zone.nulls != 0);
}

// For a column of kOffsets.
CodeSet CodesOf(const IntegerSet& values, const Column& column);

}  // namespace varve::columns
