#pragma once

#include <string>
#include <vector>

#include "sql/engine/summary_target.h"

// Compares a state with what a build would give for the same rows. It goes by the stored cells and facts alone, and by
// real joins. So it holds for any way to step, and must never use a step's maps of classes, hashes or conditions.
namespace varve::sql {

// Some whole cells of a summary, with their rows.
struct CheckedPiece {
  std::string range = "true";  // This is a condition on a key's column.
  // Of that range it has one slice, by hashes. Each slice reads all rows of the range.
  uint64_t slices = 1;
  uint64_t slice = 0;
  uint64_t rows = 0;  // It reads about so many.
};

// Returns pieces that have each of the state's cells once.
std::vector<CheckedPiece> PiecesToCheck(const catalog::Table& table, const pb::Summary& summary,
                                        const catalog::pb::DerivedPart& state);

// Says how the state differs from the target's rows within the piece, without any of their values. It is empty if it
// does not. The state must serve the target, or have just been made for it.
std::string FindDifference(const SummaryTarget& target, const pb::Summary& summary, const catalog::DerivedPart& state,
                           const CheckedPiece& piece);

}  // namespace varve::sql
