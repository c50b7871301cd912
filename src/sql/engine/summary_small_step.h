#pragma once

#include "sql/engine/summary_netting.h"
#include "sql/engine/summary_places.h"
#include "sql/engine/summary_step.h"

namespace varve::sql {

// A step for few rows, which costs what they do and not what their cells' rows do. The workers only fetch the rows that
// have changed, moved or been loaded, once for all of a round's summaries, and the cells that lose any. The coordinator
// subtracts and adds. Only the cells that this leaves in doubt are computed again from their rows.
class SmallStep {
 public:
  struct Cells {
    // These are the data file's ID and the position of each cell to mask.
    Integers replaced;
    // This gives the new cells. Its text is empty if there are none.
    Probe query;
  };

  // The references must outlive this.
  explicit SmallStep(const StepBasis& basis) : basis_(basis), facts_(FactsOf(basis.from.state)) {}

  // Returns false if the rows are too many, or of a kind that only FindStep can take.
  bool FetchRows();
  // The calls below need those rows.
  size_t rows() const;
  const pb::SummaryFacts& facts() const { return facts_; }
  // The new cells include all that stay of the `folded` files. Returns nothing if the cells are too many.
  std::optional<Cells> FindCells(const std::vector<catalog::pb::DataFile>& kept,
                                 const std::vector<catalog::pb::DataFile>& folded) const;

 private:
  // These are the cells that meet the condition and have one of the IDs. There are none if the condition is empty.
  struct SomeCells {
    std::string condition;
    CellIds::Set ids;
  };

  Probe RowsWhere(const std::string& condition, const Columns& columns) const;
  // Returns the rows that meet the condition and have one of the query's values, with `is_new` for those of
  // the tail. It is null if they are too many.
  Held ShareRowsOfValues(const Probe& values, catalog::ColumnId column, const Columns& keys,
                         const std::string& condition) const;
  // Returns all rows with the counted values of the `measured` ones, in the same way.
  Held ShareRowsForCount(const Measure& count, std::vector<Held> measured) const;
  // Returns a condition that encloses the cells of the query's rows. It is empty if there are none.
  std::string Enclosing(const Probe& rows) const;
  bool AddRowsForCount(const Measure& count, const std::vector<Held>& measured);
  void AddRowsForSet(const Measure& set);
  void AddMovedRows(const Columns& own);
  void AddSource(const std::string& is_after, int64_t role, const Columns& columns, const std::string& from);
  void HoldSources();
  SomeCells CellsOf(const Held& rows, const char* condition) const;
  Held FetchCells(const SomeCells& touched, const std::vector<catalog::pb::DataFile>& kept,
                  const std::vector<catalog::pb::DataFile>& folded) const;
  // Returns what may follow FROM to read all rows of the netted cells that are in doubt, among others.
  Probe RowsInDoubt(const Held& netted) const;
  // Returns `rows_` with witnesses for some of the netted cells that are in doubt, or null if it seeks none.
  Held WithWitnesses(const Held& netted) const;
  std::optional<Probe> WithoutDoubts(const Held& cells, const SomeCells& touched) const;
  Probe InLayout(Probe cells, const std::string& condition) const;

  const StepBasis& basis_;
  const SummaryTarget& target_ = basis_.target;
  const pb::Summary& summary_ = basis_.from.summary;
  const CellIds ids_{target_, summary_, basis_.look_ups};
  Netting netting_{target_, summary_, ids_};
  const std::optional<Places> places_ = Places::Of(target_);
  pb::SummaryFacts facts_;
  Held tail_;
  Held changed_;
  Held moved_;
  std::vector<std::string> sources_;  // These queries give `rows_` together, and read `read_`.
  std::vector<Held> read_;
  Held rows_;  // They are as Netting takes them.
};

}  // namespace varve::sql
