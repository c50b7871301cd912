#pragma once

#include <duckdb/common/types.hpp>

#include <cstdint>
#include <optional>
#include <utility>

#include "columns/column.h"
#include "columns/decode.h"
#include "columns/part.h"
#include "columns/unit.h"

namespace varve::columns {

inline bool HasScanReadyForm(const duckdb::LogicalType& type) { return !type.IsNested(); }

// Which rows of its row group a unit has.
struct UnitPart {
  uint64_t order = 0;  // Names their order. 0 is the file's.
  uint32_t first_row = 0;
  uint32_t group_rows = 0;
  bool is_whole = false;  // Its columns hold every row's own value.
};

// The scan-ready columns of a request's units, one unit after another. For one thread. Throws both varve::Error and
// DuckDB's exceptions.
class ColumnSource {
 public:
  virtual ~ColumnSource() = default;

  // Gives the unit's number of rows. It may leave out those before the first and after the last that can pass the
  // request's filters, or all. Starts fetching the columns that are missing.
  virtual uint32_t Start(const Unit& unit) = 0;
  virtual UnitPart part() const = 0;
  // The whole column at `position` of the request, in the request's type, whether it is stored, widened, added or
  // hidden. Not for ID 0 or a filter-only column that it Proves. It is read at the first call, and valid until the next
  // Start unless it is copied.
  virtual const Column& Get(size_t position) = 0;
  // What statistics say of such a column, if it holds signed integers and no NULL. It reads nothing.
  virtual std::optional<std::pair<int64_t, int64_t>> Bounds(size_t position) const = 0;
  // If not empty, no other rows of the unit can pass the request's filters and key filters. In order.
  virtual std::span<const RowRange> Candidates() const = 0;
  // Whether all of those pass the key filter with that number.
  virtual bool Settles(uint32_t join) const = 0;
  // A bit for each of the unit's rows that is not in the table, such as a deleted one; empty if there is none. The
  // columns still hold them, so a caller that filters for itself must drop them before it evaluates anything.
  virtual std::span<const uint64_t> Excluded() const = 0;
  // Whether statistics show that all rows pass the required filters of the column at `position`.
  virtual bool Proves(size_t position) const = 0;
  // The next rows that pass all the request's filters, out of at most STANDARD_VECTOR_SIZE; none at the unit's end.
  // Valid until the next call. A caller that filters for itself need not call it.
  virtual Rows NextRows() = 0;
  // A caller that filters for itself tells what share of the unit's rows passed a filter on this column alone. If the
  // request allows any order, the columns that remove the most become the keys of that order.
  virtual void NoteFilter(size_t position, double passing_share) = 0;
};

}  // namespace varve::columns
