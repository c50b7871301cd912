#pragma once

#include <optional>
#include <string>

#include "sql/engine/summary_spreads.h"
#include "sql/engine/summary_touched.h"

namespace varve::sql {

// How a summary stays valid.
//
// Its files are never brought up to date in place, and no query checks them against data. A *state* is a fixed list of
// files of cells, with a name that says which rows they sum (catalog/derived/state_name.h). A query uses a state only
// if that name fits the versions that the query reads, and otherwise reads rows. So a step that is late, fails or never
// runs costs time, and no answer depends on it.
//
//   A compaction or a sort    The state still serves, since it names rows and not files.
//   A load                    It still serves, and queries read the new rows beside it, as its *tail*.
//   Any other write to the    It serves only the earlier versions. The writer brings the next state in its own commit
//   table or a looked-up one  (coordinator/upkeep/state_preparer.h), or else SummaryKeeper adds it afterwards.
//
// A *step* computes that next state from an earlier one, so that it need not be built from all rows. The new state
// shares the old files, with masks over the cells that no longer hold, and has a further file with their successors.
// StateMaker::Step begins each step with a StepBasis, and then takes the first of these ways that can do it:
//
//   SmallStep     It subtracts and adds a few rows. This is the usual way: see summary_small_step.h.
//   SummaryStep   It computes the touched cells again from all their rows: see below.
//   A build       It starts from nothing.

// What lies between a state and the rows that the next one is to stand for: its tail, the rows that have changed, and
// the members that look-ups now put into another class.
struct StepBasis {
  using Among = std::function<bool(const StepBasis&, const SummaryAndState&)>;

  // Returns nothing if the summary must be built anew, because what has changed can no longer be told. `round` has all
  // the summaries that are being led to this target. For `held`, see ChangedRows. The references must outlive the
  // result.
  static std::optional<StepBasis> Of(const SummaryTarget& target, const SummaryAndState& from,
                                     std::span<const SummaryAndState> round, const catalog::Table* held);

  const catalog::pb::StateName& name() const { return from.state.stored.state(); }
  // Whether it has more than one kind of change, where the changed rows are one kind and each key's moves another. A
  // SummaryStep would then touch far more cells than one for each kind, since a single condition must enclose them all.
  bool IsMixed() const;
  // Returns about how many rows the moved members have, if they are of the usual size.
  double EstimateMovedRows() const;
  // Whether members of one of that summary's look-ups have moved since its state.
  bool HasMoved(const SummaryAndState& other) const;

  // Summaries share a query if they ask it alike. So each asks for what all the round's need, or those `among` them.
  Columns ColumnsOfRound(const Among& among = {}) const;
  Columns KeysOfRound(const Among& among = {}) const;
  // Whether the facts prove that the state's rows with one value of `counted` all have the same CodeOfKey in `column`.
  bool Determines(catalog::ColumnId counted, catalog::ColumnId column) const;
  // Returns the SpreadText of each key that the values of `counted` are not known to span everywhere.
  std::set<std::string> OpenSpreadTexts(catalog::ColumnId counted) const;

  const SummaryTarget& target;
  SummaryAndState from;
  std::span<const SummaryAndState> round;
  // These two are the conditions on `facts` for the state's tail and for the rows of moved members, or empty for none.
  std::string tail;
  std::string moved;
  Probe changed;  // This is as ChangedRows gives it.
  std::deque<LookUpChange> look_ups;
};

// A step of any size, which the workers compute. It drops the cells that are *touched*, computes those again from the
// target's rows, and adds cells for the rest of the state's tail. It subtracts nothing, so the same rule holds for
// floats, extremes and distinct counts. For few rows, a SmallStep costs far less.
//
// Say that a summary is by day, store and category, and a scone sold in store 4 on two days moves from dairy to bakery.
// Then `touched` is "the day is one of those two, the store is 4, and the product was in dairy". If the summary counts
// distinct values, it takes bakery too.
struct SummaryStep {
  // This is a condition on the keys' columns of `facts`. It holds for every row that has changed or moved, and for all
  // rows of an old cell or none. With distinct counts, that is so for the new cells too. It is empty if no cell is
  // touched.
  std::string touched;
  // This is the condition for the state's tail. It is empty if the tail has no rows.
  std::string tail;
  pb::SummaryFacts facts;  // These are the new state's.
};

// Returns nothing if the summary must be built anew, because about all its cells are touched.
std::optional<SummaryStep> FindStep(const StepBasis& basis);

// Gives the data file's ID and the position of each touched cell of those files.
Probe TouchedCells(const SummaryTarget& target, const pb::Summary& summary, const SummaryStep& step,
                   const std::vector<catalog::pb::DataFile>& files);
// These queries give the step's new cells, and the untouched cells of the `folded` files. They are several if the
// `touched_share` of all cells is large, so that none holds much more than a piece of a build does.
std::vector<Probe> NewCells(const SummaryTarget& target, const pb::Summary& summary, const SummaryStep& step,
                            const std::vector<catalog::pb::DataFile>& folded, double touched_share);

}  // namespace varve::sql
