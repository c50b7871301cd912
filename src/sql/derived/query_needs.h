#pragma once

#include <memory>
#include <set>
#include <vector>

#include "catalog/snapshot.h"
#include "sql/derived/attribute.pb.h"

namespace varve::sql {

// What one scan asks of its table. These are estimates: they choose layouts, and never decide an answer.
struct ScanNeed {
  struct Filter {
    pb::Attribute attribute;
    uint32_t values = 0;         // That it lets through, or 0 for a range.
    double share = 1;            // Of the rows that have those values.
    std::vector<uint64_t> keys;  // How many each of its look-ups has.
  };

  std::set<catalog::ColumnId> columns;
  std::vector<Filter> filters;
  uint64_t rows = 0;  // In the files that its equalities leave.
  // The keys of a summary for it in which the rows of one group may differ. Distinct counts must add up across them.
  std::set<catalog::ColumnId> open_keys;
};

struct QueryNeeds {
  template <typename Need>
  struct OfTable {
    std::shared_ptr<const catalog::Table> table;
    Need need;
  };

  std::vector<OfTable<ScanNeed>> scans;
  // The smallest summaries that serve it, and the sorted copy that it spells, if it only selects and sorts.
  std::vector<OfTable<catalog::pb::DerivedDefinition>> definitions;
  // No policy binds it, and its rows follow from its tables alone, whoever reads it.
  bool is_materializable = false;
};

// Whether a sorted copy of the table can be ordered by it.
bool CanSortBy(const pb::Attribute& attribute, const catalog::TableDefinition& table);

}  // namespace varve::sql
