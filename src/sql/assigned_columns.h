#pragma once

#include <string>
#include <vector>

#include "catalog/ids.h"
#include "catalog/write.pb.h"

namespace varve::sql {

// Gives those of a table's columns that these statements have surely left alone in the rows that it had. They must be
// all that changed the table in one commit, as sys.history has them. It gives none unless it understands them all.
std::vector<catalog::ColumnId> UnassignedColumns(const std::string& statements,
                                                 const std::vector<catalog::pb::Column>& columns);

}  // namespace varve::sql
