#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "sql/engine/summary_target.h"
#include "sql/summary/regions.h"

namespace varve::sql {

// Calls `job` for each number below `count`, several at once, each with a target of its own for the same rows.
using RunJobs = std::function<void(size_t count, const std::function<void(const SummaryTarget&, size_t)>& job)>;

// Finds out in which keys the rows of one counted value can differ. A basket has one store, but its lines differ in
// their product. So the baskets of a summary by store and product add up across stores, but not across products.
class SpreadSearch {
 public:
  // `enclosing` is as in SummaryFacts. The target must outlive this.
  SpreadSearch(const SummaryTarget& target, catalog::ColumnId counted, catalog::ColumnId enclosing)
      : target_(target), counted_(counted), enclosing_(enclosing) {}

  // Each of the `texts` is a SpreadText, or any other value of the table's rows. This looks at all values.
  void SearchAll(const std::set<std::string>& texts, const RunJobs& run_jobs);
  // This looks only at the values that the query gives in its one column, but at all their rows.
  void SearchAmong(const std::set<std::string>& texts, const Probe& values);
  // This looks at the rows, which must be all that have their values.
  void SearchIn(const std::set<std::string>& texts, const Held& rows);
  // Returns a condition for the rows of `facts` that have such a query's values, and perhaps all rows of further
  // values. Its text is empty if there are none.
  Probe HasValueAmong(const Probe& values) const;
  // Returns the ranges of the enclosing column that have the values whose rows were found to differ in that text.
  const IntegerSet& RangesOf(const std::string& text) { return found_[text]; }
  // Adds what has been found of the summary's keys, and the counted column's greatest value.
  void AddTo(const pb::Summary& summary, pb::SummaryFacts& facts);

 private:
  std::vector<std::string> Slices() const;
  // Returns the texts that are not known to differ everywhere, in lists of as many as one query takes.
  std::vector<std::vector<std::string>> OpenAmong(const std::set<std::string>& texts);
  Probe QueryOf(const std::vector<std::string>& texts, const Probe& condition) const;
  Probe ExcessQuery(const std::vector<std::string>& texts, const std::string& condition) const;
  void SearchSample(const std::set<std::string>& texts);
  void Note(const std::vector<std::string>& texts, const Integers& rows);
  void Search(const std::set<std::string>& texts, const Probe& condition);

  const SummaryTarget& target_;
  const catalog::ColumnId counted_;
  const catalog::ColumnId enclosing_;
  std::map<std::string, IntegerSet> found_;
};

// One summary, with a state of it.
struct SummaryAndState {
  const pb::Summary& summary;
  const catalog::DerivedPart& state;
};

// Returns the facts of a new summary for the target, which must be committed. It takes what it can from `others`, whose
// states must have the table's rows. Its search also covers the keys of the `unbuilt` summaries, which then share its
// answers. So each counted column is searched about once for all of a table's summaries.
pb::SummaryFacts FindFacts(const SummaryTarget& target, const pb::Summary& summary,
                           std::span<const SummaryAndState> others, std::span<const pb::Summary* const> unbuilt,
                           const RunJobs& run_jobs);

}  // namespace varve::sql
