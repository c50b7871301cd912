#pragma once

#include <map>
#include <optional>
#include <set>

#include "coordinator/choice/row_sample.h"
#include "coordinator/upkeep/builder.h"
#include "sql/summary/definitions.h"

namespace varve::coordinator {

// What the choice knows of one table's values, since statistics know neither expressions nor hierarchies: a sample of
// the rows that one piece of a summary would have. It takes one query, and one for each look-up. It only guides
// estimates. For one thread.
class Sounding {
 public:
  // Returns the sample's key for each of these, which must be a whole column, a grain, or one look-up. It is empty for
  // a look-up that no summary could be built with. The rows are drawn anew if they lack a column, or are old. If that
  // fails it throws, since a choice without them would drop every summary. They then also get the columns of the
  // `likely` keys, which the next choice may ask for.
  std::vector<std::optional<RowSample::Key>> Prepare(std::span<const sql::SummaryKey> keys,
                                                     std::span<const sql::SummaryKey> likely, const BuildTools& tools);
  // Prepare must have been called.
  RowSample& sample() { return sample_; }
  // It is that of Choice, and outlasts the rows that were drawn.
  std::optional<double>& bytes_for_each_guessed() { return bytes_for_each_guessed_; }

 private:
  // What a look-up finds.
  struct Found {
    std::vector<int64_t> codes;  // For each of its column's classes in the sample.
    size_t members = 0;          // These two are of its whole table.
    size_t classes = 0;
  };

  void Draw(const std::map<std::string, sql::SummaryKey>& keys, const BuildTools& tools);
  std::optional<Found> LookUp(const sql::SummaryKey& key, const BuildTools& tools) const;
  RowSample::Key AddLookUp(RowSample::Key members, const Found& found);
  RowSample::Key MembersOf(const sql::SummaryKey& key) const;

  RowSample sample_{0, 1};
  std::map<std::string, RowSample::Key> keys_;  // By their bytes.
  uint64_t rows_of_table_ = 0;
  Instant drawn_;
  std::optional<double> bytes_for_each_guessed_;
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
