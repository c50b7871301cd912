#pragma once

#include <set>

#include "sql/summary/definitions.h"
#include "sql/summary/star.h"

namespace varve::sql {

// Collects all by which a query can tell two of its facts apart, other than its measures.
class KeyNeeds {
 public:
  // Begins with the star's conditions.
  KeyNeeds(duckdb::ClientContext& connection, const Star& star);

  // Each takes an expression of the star's input, or an inlined one.
  void NoteRead(const duckdb::Expression& expression);
  void NoteGroupOfEverySet(const duckdb::Expression& group);

  // Empty if the query reads what no key can hold.
  std::optional<pb::SummaryNeeds> With(const std::vector<Measure>& measures) const;

 private:
  // For a column of the facts or of a table that they look up, a TimeUse or a SignUse.
  std::optional<SummaryKey> KeyOf(const duckdb::Expression& resolved) const;
  // The same, if each value of the expression means one class.
  std::optional<SummaryKey> KeyNamedBy(const duckdb::Expression& resolved) const;
  SummaryKey KeyThrough(const Star::Side& side, SummaryLookUp found) const;
  void NoteResolved(const duckdb::Expression& resolved);
  void NoteMatch(const Star::Side& side);
  // Whether a side's columns are NULL only where they are stored so, or where a table on the way to them lacks the row.
  bool JoinsOnlyByKeys() const;
  bool NeedsSets(catalog::ColumnId counted) const;
  // False if a side that is not looked up may repeat facts, whatever its table holds.
  bool AddUniqueJoins(pb::SummaryNeeds& needs) const;

  duckdb::ClientContext& connection_;
  const Star& star_;
  SummaryKeys read_;
  SummaryKeys pinned_;
  SummaryKeys grouped_;
  std::set<size_t> noted_branches_;
  bool is_possible_ = true;
};

}  // namespace varve::sql
