#pragma once

#include <optional>

#include "catalog/snapshot.h"

namespace varve::coordinator {

// The length of period that suits a table with so many rows in each day, or for each value of an integer column.
uint32_t PeriodLength(double rows_per_day, double days, bool is_integer);

// The same, from the statistics of a table that may be null. Empty for an integer column without values.
std::optional<uint32_t> PeriodLength(const catalog::Table* table, const catalog::pb::Column& column);

}  // namespace varve::coordinator
