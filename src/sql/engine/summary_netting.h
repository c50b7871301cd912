#pragma once

#include "sql/engine/summary_cell_ids.h"

namespace varve::sql {

// Nets a summary's cells with the rows that they lose and gain, all in the coordinator's memory.
//
// Beside the summary's own columns and those of CellIds, each of those rows has these two:
//   is_after   Whether it counts as the target has it, or else as the state had it.
//   role       kMeasuredRole, kWitnessRole, or the ID of a column for whose distinct count or set alone it is there.
//              A count needs all rows of each value on both sides. A set needs those of its lost values as they are
//              now.
class Netting {
 public:
  // The row is lost or gained. It counts for all measures but distinct counts.
  static constexpr int kMeasuredRole = 0;
  // The row only shows that its cell is not empty now, and which members that may store.
  static constexpr int kWitnessRole = -1;

  // The references must outlive this.
  Netting(const SummaryTarget& target, const pb::Summary& summary, const CellIds& ids)
      : target_(target), summary_(summary), ids_(ids) {}

  // Says that the rows lack what the column's sets need.
  void DoubtSetsOf(catalog::ColumnId column) { doubted_sets_.insert(column); }

  // Returns a query with the columns of the summary's files, named by TextOfColumn, `own_code`, `cell_id` and
  // `is_in_doubt`. A cell is in doubt if it cannot be told without its other rows: it may be empty now, or have lost a
  // float, an extreme, a member of a set, or the row whose key it stores. `cells` may be null, or else have all pieces
  // of each cell that loses a row, with a false `is_after`.
  Probe Net(const Held& rows, const Held& cells) const;
  // Runs such a query, as one with lost rows must be run. Throws XX000 if the state lacks the cell of one.
  Held Hold(const Probe& netted) const;

 private:
  bool IsDoubted(const Measure& measure) const;

  const SummaryTarget& target_;
  const pb::Summary& summary_;
  const CellIds& ids_;
  Columns doubted_sets_;
};

}  // namespace varve::sql
