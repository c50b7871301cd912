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

}  // namespace varve::sql
