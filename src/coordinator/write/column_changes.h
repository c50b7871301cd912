#pragma once

#include <vector>

#include "sql/definition.h"

namespace varve::coordinator {

// The table's columns after those changes. A column keeps its ID for life, so no file has to change.
std::vector<catalog::pb::Column> ChangedColumns(const catalog::TableDefinition& table,
                                                const std::vector<sql::ColumnChange>& changes);

// Throws 42703.
catalog::ColumnId IdOfColumn(const catalog::TableDefinition& table, const std::string& name);

// For each of the table's columns that the changes drop, the one that does, in the written order.
using ColumnDrops = std::vector<std::pair<catalog::ColumnId, sql::ColumnChange>>;
ColumnDrops DropsOfColumns(const catalog::TableDefinition& table, const std::vector<sql::ColumnChange>& changes);

}  // namespace varve::coordinator
