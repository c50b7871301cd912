#pragma once

#include <map>
#include <set>

#include "sql/engine/summary_target.h"

namespace varve::sql {

// A longer list of values takes longer to plan than it spares.
inline constexpr size_t kMostListedValues = 1 << 17;

using Columns = std::set<catalog::ColumnId>;

// The rows that touch cells of one summary in a step, by the CodeOfKey of their keys' columns.
//
// Each call names columns that include the summary's own. Summaries that name the same share one query.
class TouchingRows {
 public:
  // The references must outlive this.
  TouchingRows(const SummaryTarget& target, const pb::Summary& summary) : target_(target), summary_(summary) {}

  // Adds the rows of the query.
  void Add(const Probe& rows, const Columns& keys);

  bool empty() const { return !has_any_; }
  // Returns the codes that occur in a key's column, ascending. Too many count as kNoInteger.
  Integers CodesOf(catalog::ColumnId key) const;
  // Returns each row's code, in the same order for all keys. It is null if the rows were too many to list.
  const Integers* ListOf(catalog::ColumnId key) const;
  // Returns the values that occur in a key's column, or nothing if they are too many. This reads the rows again.
  std::optional<Members> MembersOf(catalog::ColumnId key) const;

 private:
  std::vector<std::string> CodeTexts(const Columns& keys) const;
  void AddEachColumn(const Probe& rows, const Columns& keys);

  const SummaryTarget& target_;
  const pb::Summary& summary_;
  std::vector<Probe> sources_;
  std::map<catalog::ColumnId, Integers> codes_;
  bool are_listed_ = true;
  bool has_any_ = false;
};

// Returns the columns that the summary's keys and measures read.
Columns ColumnsOf(const pb::Summary& summary);
Columns KeysOf(const pb::Summary& summary);
// Gives the day of a timestamp in `facts`, or the CodeText of any other column.
std::string CodeOfKey(const SummaryTarget& target, catalog::ColumnId column);
// Gives the column's value in `facts`.
std::string ValueOf(catalog::ColumnId column);

}  // namespace varve::sql
