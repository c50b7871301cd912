#pragma once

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
  // For a column of the facts or of a table that they look up, or a TimeUse.
  std::optional<SummaryKey> KeyOf(const duckdb::Expression& resolved) const;
  // The same, if each value of the expression means one class.
  std::optional<SummaryKey> KeyNamedBy(const duckdb::Expression& resolved) const;
  SummaryKey KeyThrough(const Star::Side& side, SummaryLookUp found) const;
  void NoteResolved(const duckdb::Expression& resolved);

  duckdb::ClientContext& connection_;
  const Star& star_;
  SummaryKeys read_;
  SummaryKeys pinned_;
  bool is_possible_ = true;
};

}  // namespace varve::sql
