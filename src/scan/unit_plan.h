#pragma once

#include <duckdb.hpp>
#include <duckdb/planner/table_filter.hpp>

#include <optional>
#include <vector>

#include "columns/part.h"
#include "scan/file_bytes.h"
#include "scan/file_scanner.h"
#include "scan/footer.h"

namespace varve::scan {

// One column of a request.
struct ScanColumn {
  catalog::ColumnId id = 0;
  catalog::ColumnId id_in_rows = 0;  // What `id` is in a file that lacks the measure.
  catalog::ColumnId measure = 0;
  duckdb::LogicalType type;
  std::string type_text;
  uint64_t type_hash = 0;
  std::optional<duckdb::Value> absent_value;  // Of the rows of a file that lacks it, unless that is NULL.
  const duckdb::TableFilter* filter = nullptr;
  bool is_output = true;
  std::optional<columns::IntegerSet> passing;  // If the filter can be put so.
  std::vector<int64_t> needles;
  const columns::KeyFilter* key_filter = nullptr;
};

// The result points into the request's filters.
std::vector<ScanColumn> ScanColumnsOf(const ScanRequest& request);

// Gives each column that has a measure the ID under which such files store it.
void ChooseMeasures(std::vector<ScanColumn>& columns, const FileSchema& schema);

// Whether only the number of rows is asked, and the catalog's entry for the file tells it.
bool NeedsNoRead(const std::vector<ScanColumn>& columns, const columns::Unit& unit);

// How one column gets its values in one row group.
struct ColumnPlan {
  const FileColumn* source = nullptr;  // Null if nothing need be read: every row then has `constant`.
  std::optional<cache::Chunk> form;    // If it is at hand, in the unit's order.
  std::optional<size_t> first_chunk;   // In the unit's plan, unless `form` is all that is needed.
  bool is_reordered = false;           // That chunk's form is in the unit's order, and not in the file's.
  bool is_put_off = false;             // It is probably not needed, so the three above are not set.
  bool lacks_bloom = false;            // For its needles.
  bool is_settled = false;             // All candidates pass its key filter.
  bool narrows_rows = false;           // Its zones have left some rows out.
  duckdb::Value constant;
  uint32_t unknown_keys = 0;  // Candidates whose key the order's map lacks.
  bool counts_up = false;     // From `constant`, which only the first row has.
  bool needs_filter = false;  // Statistics do not prove the filter's required part.
};

struct UnitPlan {
  std::vector<ColumnPlan> columns;
  std::vector<cache::ChunkId> chunks;  // All that it may read.
  OrderPtr order;                      // Null for the file's.
  uint32_t group_rows = 0;
  columns::RowRange rows;                     // Whole zones.
  std::vector<columns::RowRange> candidates;  // If not empty, those of `rows` that may pass, counted from their first.
  // A column whose filter probably leaves no row. The others are fetched only if it does.
  std::optional<size_t> searched_in_vain;
  // Keys of the order whose bucket runs the cache lacks, each with its column's position.
  std::vector<std::pair<size_t, size_t>> lacking_runs;
};

// What a reader can take besides all rows in the file's order.
struct ScanOptions {
  bool fewer_rows = false;
  bool any_order = false;
};

// A quick look at whether only its filter needs a column, and all of the row group passes that.
bool IsSpared(const ScanColumn& column, const FileColumn& source, const Footer& footer, uint32_t row_group);

// As in columns::ColumnSource::Bounds.
std::optional<std::pair<int64_t, int64_t>> BoundsWithoutNulls(const ScanColumn& column, const FileColumn& source,
                                                              const RowGroupInfo& group);

// Sets the flag of each of a file's `units` in which its statistics show that no row passes the filters.
void FlagEmptyUnits(const std::vector<ScanColumn>& columns, const Footer& footer, std::span<const columns::Unit> units,
                    std::span<uint8_t> flags);

// Empty if statistics show that no row passes the filters.
std::optional<UnitPlan> PlanUnit(const std::vector<ScanColumn>& columns, const Footer& footer,
                                 const columns::Unit& unit, const FileBytes& bytes, ScanOptions options);

// Sets where the column at `position` is to be found. Says whether the cache has it in the plan's order.
bool FindForm(const ScanColumn& column, size_t position, const Footer& footer, const columns::Unit& unit,
              const cache::DiskCache& cache, Instant now, UnitPlan& plan);

std::string FormName(const ScanColumn& column, const columns::Unit& unit, const OrderPtr& order);

}  // namespace varve::scan
