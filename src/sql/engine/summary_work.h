#pragma once

#include "sql/engine/engine.h"
#include "sql/summary/definitions.h"

namespace varve::sql {

// The queries that keep a summary up. The context must have an exchange, and all rights.
class SummaryWork {
 public:
  SummaryWork(Engine& engine, StatementContext context, const catalog::Table& table, const pb::Summary& summary)
      : engine_(engine), context_(std::move(context)), table_(table), summary_(summary) {}

  // These are about the files that the table has in the context's snapshot.
  // Empty if there can be no cells: a look-up lacks its table or a column, or can find several rows. It takes what
  // it can from an earlier part of the same sources, if there is one.
  std::optional<pb::SummaryFacts> FindFacts(const catalog::DerivedPart* same_rows) const;
  std::unique_ptr<Cursor> Cells() const;
  // The same, computed only for the classes that have changed since that part. Null unless those are few, and of one
  // key.
  std::unique_ptr<Cursor> CellsSince(const catalog::DerivedPart& same_rows, const pb::SummaryFacts& facts) const;
  // For cells of like size: their number, then their rows. The summary must have no measures.
  std::vector<double> SizesOfCells() const;
  // The same, from the cells of a part of the same data files, and the rows that meet the condition.
  std::unique_ptr<Cursor> CellsWith(const catalog::DerivedPart& part, const std::string& outdated) const;

  // With the table's other files, for a new part of the set.
  void AddComparisons(const catalog::DerivedSet& set, const std::vector<catalog::pb::DataFile>& sources,
                      pb::SummaryFacts& facts) const;
  // The condition for CellsWith, or "" if all cells hold. Empty if too many do not.
  std::optional<std::string> FindOutdated(const catalog::DerivedPart& part,
                                          const std::vector<catalog::pb::DataFile>& live) const;
  // The share of its use that the part has lost, if its data files now have these entries.
  double Decay(const catalog::DerivedSet& set, const catalog::DerivedPart& part,
               const std::vector<catalog::pb::DataFile>& live) const;

 private:
  std::unique_ptr<Cursor> Run(const Probe& query) const;
  std::shared_ptr<const catalog::Table> FindTable(const SummaryLookUp& look_up) const;
  template <typename Use>
  void Check(const std::vector<const catalog::pb::DataFile*>& files, const Use& use) const;

  Engine& engine_;
  const StatementContext context_;
  const catalog::Table& table_;
  const pb::Summary& summary_;
};

}  // namespace varve::sql
