#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "catalog/snapshot.h"

namespace varve::catalog {

// Within one of these, a column ID means one column.
using Numbering = std::pair<TableId, Version>;

inline Numbering NumberingOf(const TableDefinition& table) { return {table.id, table.epoch}; }

// Follows the columns of one definition through the next or the previous ones. A column is known by its ID within a
// numbering, and passes to another numbering by its origin, or else by the name that it has at that step. This is for
// the changes under a name, which unrelated tables may have held. Grants and policies go by column_origins.h alone.
class ColumnTrail {
 public:
  explicit ColumnTrail(const TableDefinition& start);

  // For each column of the start, the same one in `next`, or null.
  std::vector<const pb::Column*> StepTo(const TableDefinition& next);

 private:
  std::map<Numbering, std::vector<ColumnId>> ids_;  // 0 if unknown.
  std::vector<std::string> names_;                  // At the last step, in lower case; empty if it was missing.
  std::map<ColumnOrigin, size_t> places_;           // Of those that the last step had.
  Numbering last_;
};

}  // namespace varve::catalog
