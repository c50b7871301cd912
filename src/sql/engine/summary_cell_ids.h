#pragma once

#include <absl/container/flat_hash_set.h>

#include "sql/engine/summary_touched.h"

namespace varve::sql {

// Tells in the coordinator's memory which cell of a summary a row or a stored cell belongs to. A condition in SQL can
// only enclose the wanted cells, and may pass a thousand times as many.
//
// It reads `is_after`, which says whether to look the row up as the target does, or else as the state did. It gives:
//   class_0, class_1, ...   The digest of what each look-up finds. The maps of classes give it, so nothing is joined.
//   own_code                A selector of the keys that need no look-up.
//   cell_id                 A selector of all of those, which two cells may share.
class CellIds {
 public:
  using Set = absl::flat_hash_set<int64_t>;

  // The references must outlive this.
  CellIds(const SummaryTarget& target, const pb::Summary& summary, const std::deque<LookUpChange>& look_ups)
      : target_(target), summary_(summary), look_ups_(look_ups) {}

  // Returns the values that are equal for all rows of one cell, and no other's. The whole keys come first.
  std::vector<std::string> PartTexts() const;
  // Returns a condition for the rows and cells that have one of these ascending `own_code`s. It is empty if the tests
  // of single keys say as much.
  std::string AmongOwnCodes(const Integers& codes) const;

  // Returns the query's rows with those further columns.
  Held Hold(const Probe& query) const { return Hold(query, nullptr, {}); }
  // The same for the rows in the `wanted` cells, and those with a true `is_needed`. It is null past the limits.
  Held Hold(Probe query, const Set* wanted, const SummaryTarget::Limits& limits) const;

 private:
  std::vector<std::string> OwnTexts() const;
  std::string OwnCodeText() const;

  const SummaryTarget& target_;
  const pb::Summary& summary_;
  const std::deque<LookUpChange>& look_ups_;
};

}  // namespace varve::sql
