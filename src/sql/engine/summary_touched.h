#pragma once

#include <deque>

#include "sql/engine/summary_touching.h"

namespace varve::sql {

// One look-up of a key, with what it found for a state and finds for the target of its step.
struct LookUpChange {
  catalog::ColumnId column = 0;
  const SummaryLookUp& look_up;
  std::shared_ptr<const ClassMap> before;
  std::shared_ptr<const ClassMap> after;
  std::shared_ptr<const ClassChange> change;
};

// Whether the key is whole, or no class of its timestamps has times of two days.
bool KeepsDaysApart(const SummaryKey& key);

// What the condition for touched cells is wanted for.
enum class TouchedFor : uint8_t {
  kSieving,     // Its cells are only sieved, so a long list of pairs would cost more than it spares.
  kWholeCells,  // They are all computed again.
  // The same, but it need only take whole cells of the earlier state. A class that a member enters then gets further
  // pieces in place of new cells, which is right for all measures but distinct counts.
  kFormerCells,
};

// Returns the condition for SummaryStep::touched, or nothing if no test of the keys would spare enough cells. There
// must be touching rows, and `look_ups` must have all those of the summary.
std::optional<std::string> TouchedText(const SummaryTarget& target, const pb::Summary& summary,
                                       const TouchingRows& touching, const std::deque<LookUpChange>& look_ups,
                                       TouchedFor purpose);

// Returns each pair of codes that rows of the touched cells can have in the columns of those two keys, one after the
// other. It is empty if they cannot be listed.
Integers TouchedPairs(const SummaryTarget& target, const TouchingRows& touching,
                      const std::deque<LookUpChange>& look_ups, const SummaryKey& first, const SummaryKey& second);

}  // namespace varve::sql
