#pragma once

#include <map>
#include <optional>
#include <set>

#include "coordinator/upkeep/builder.h"
#include "coordinator/upkeep/row_sample.h"
#include "sql/summary/definitions.h"

namespace varve::coordinator {

// What the choice knows of one table's values, since statistics know neither expressions nor hierarchies: a sample of
// the rows that one piece of a summary would have. It takes one query, and one for each look-up. It only guides
// estimates. For one thread.
class Sounding {
 public:
  // Returns the sample's key for each of these, which must be a whole column, a grain, or one look-up. It is empty for
  // a look-up that no summary could be built with. The rows are drawn anew if they lack a column, or are old. If that
  // fails it throws, since a choice without them would drop every summary.
  std::vector<std::optional<RowSample::Key>> Prepare(std::span<const sql::SummaryKey> keys, const BuildTools& tools);
  // Prepare must have been called.
  RowSample& sample() { return sample_; }

 private:
  void Draw(const std::map<std::string, sql::SummaryKey>& keys, const BuildTools& tools);
  std::optional<RowSample::Key> LookUp(const sql::SummaryKey& key, const BuildTools& tools);

  RowSample sample_{0, 1};
  std::map<std::string, RowSample::Key> keys_;  // By their bytes.
  uint64_t rows_of_table_ = 0;
  Instant drawn_;
};

// The soundings of the tables that were weighed last.
class Soundings {
 public:
  Sounding& Of(catalog::TableId table);
  // Each takes tens of megabytes, and has codes of rows that may have been erased since.
  void ForgetIdle();

 private:
  std::map<catalog::TableId, std::pair<Instant, Sounding>> tables_;
};

sql::SummaryKey WholeKey(catalog::ColumnId column);

}  // namespace varve::coordinator
