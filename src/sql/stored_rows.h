#pragma once

#include <functional>
#include <vector>

#include "base/time.h"
#include "sql/cursor.h"
#include "sql/statement_context.h"

namespace varve::sql {

// The rows of a system table that is too large to hold. They are stored by the time in one of its columns, so a scan
// says which times it wants.
class StoredRows {
 public:
  struct Request {
    std::vector<size_t> columns;  // Each row has just these cells, in this order.
    // These bounds only spare work: rows outside them may be given too.
    Timestamp earliest = Timestamp::min();
    Timestamp latest = Timestamp::max();
  };
  // Gives at most so many further rows, and none only at the end.
  using Reader = std::function<std::vector<TextRow>(size_t most)>;

  virtual ~StoredRows() = default;
  virtual size_t time_column() const = 0;
  virtual Reader Read(Request request) const = 0;
};

// Gives some further rows of a result, in DuckDB's spelling, and none only at its end.
std::vector<TextRow> NextRowsAsText(Cursor& result);

}  // namespace varve::sql
