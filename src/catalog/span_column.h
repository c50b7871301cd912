#pragma once

#include <string>

#include "catalog/ids.h"
#include "catalog/predicate.h"

namespace varve::catalog {

// A file that compaction has sorted by periods has its load::PeriodSpan, and a hash of the order, as the bounds of this
// column. No query's answer depends on it.
inline constexpr ColumnId kSpanColumn = kLoadedVersionColumn + 16;

// Both bounds of a file that was sorted by this order begin with it.
std::string SpanPrefixOf(const pb::TableOptions& order);
// Pruning by this leaves the files that were not sorted by this order.
Predicate MayBeUnsorted(const pb::TableOptions& order);

}  // namespace varve::catalog
