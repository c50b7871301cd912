#pragma once

#include <optional>
#include <string>

#include "sql/engine/summary_spreads.h"

namespace varve::sql {

// A *step* leads from one state of a summary to the state for other rows. It drops the cells that are *touched*,
// computes those again from the target's rows, and adds cells for the rest of the state's tail. No measure is ever
// subtracted, so the same rule holds for floats, extremes and distinct counts.
//
// Say that a summary is by day, store and category, and a scone sold in store 4 on two days moves from dairy to bakery.
// Then `touched` is "the day is one of those two, the store is 4, and the product is in dairy or bakery".
struct SummaryStep {
  // This is a condition on the keys' columns of `facts`. It holds for every row that has changed or moved, and for all
  // rows of a cell or none, both before and after. It is empty if no cell is touched.
  std::string touched;
  // This is the condition for the state's tail. It is empty if the tail has no rows.
  std::string tail;
  pb::SummaryFacts facts;  // These are the new state's.
};

// Finds the step from `from` to the target. It returns nothing if the summary must be built anew, because all its cells
// are touched, or what has changed can no longer be told. `round` has all the summaries that are being led to this
// target, and so lets them ask the same questions. For `held`, see ChangedRows.
std::optional<SummaryStep> FindStep(const SummaryTarget& target, const SummaryAndState& from,
                                    std::span<const SummaryAndState> round, const catalog::Table* held);

// Gives the data file's ID and the position of each touched cell of those files.
Probe TouchedCells(const SummaryTarget& target, const pb::Summary& summary, const SummaryStep& step,
                   const std::vector<catalog::pb::DataFile>& files);
// Gives the step's new cells, merged with the untouched cells of the `folded` files. Its text is empty if there are
// none.
Probe NewCells(const SummaryTarget& target, const pb::Summary& summary, const SummaryStep& step,
               const std::vector<catalog::pb::DataFile>& folded);

}  // namespace varve::sql
