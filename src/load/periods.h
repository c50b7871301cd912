#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "catalog/span_column.h"

namespace duckdb {
class Value;
class Vector;
}  // namespace duckdb

// A table may be ordered by the period of a time column, and within each period by cluster_by. Loads then keep the
// order of arrival, and compaction sorts.
namespace varve::load {

// Dates and times count in days, and periods of whole weeks begin on Mondays, in UTC. Integers count as themselves.
// Empty for a type that has no periods.
std::optional<int64_t> ValuesPerDay(const catalog::pb::Column& column);
bool IsInteger(const catalog::pb::Column& column);
double DayOf(const catalog::pb::Column& column, std::string_view order_key);
// Null if the table has no period, or its column has got a type that has none.
const catalog::pb::Column* PeriodColumn(const catalog::TableDefinition& table);
bool LoadsAreSorted(const catalog::pb::TableOptions& options);

// Fills the flat BIGINT vector `periods`. NULL is in the last period.
void NumberPeriods(const catalog::TableDefinition& table, duckdb::Vector& times, size_t count, duckdb::Vector& periods);

// Order keys at which a merge can be cut, spread over a range of the column's keys as evenly as its type allows.
std::vector<std::string> CutsAcross(const catalog::pb::Column& column,
                                    const std::pair<std::string, std::string>& range);
// Empty unless it is such a key. The value is only for comparisons: text may end inside a character.
std::optional<duckdb::Value> ValueOfCut(const catalog::pb::Column& column, const std::string& key);

// Which periods of a write get files of their own. The others share files, so that a few late rows make few.
struct PeriodCuts {
  uint64_t fewest_rows = 1;
  // For the periods that have files of their own already, in order.
  std::vector<int64_t> settled;
  uint64_t fewest_joining = UINT64_MAX;
};

// What one of compaction's files holds.
struct PeriodSpan {
  int64_t first = 0;
  int64_t last = 0;
  bool is_shared = false;

  bool operator==(const PeriodSpan&) const = default;
};

struct PeriodFile {
  PeriodSpan span;
  uint64_t rows = 0;
};

// The files for so many rows of each period, in order.
std::vector<PeriodFile> CutIntoFiles(const std::map<int64_t, uint64_t>& rows, const PeriodCuts& cuts,
                                     uint64_t file_rows);

using catalog::kSpanColumn;

catalog::pb::ColumnStats StatsOf(const PeriodSpan& span, const catalog::pb::TableOptions& order);
// Empty if the file was sorted by another order.
std::optional<PeriodSpan> SpanOf(const std::pair<std::string, std::string>& bounds,
                                 const catalog::pb::TableOptions& order);

}  // namespace varve::load
