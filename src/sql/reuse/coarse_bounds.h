#pragma once

#include "catalog/snapshot.h"

namespace varve::sql {

// A column's summary with its bounds rounded outwards, by at most an eighth of their distance. The optimiser bakes
// bounds into plans, so exact ones would change a plan, and what it is kept under, with every load of newer rows.
catalog::pb::ColumnStats CoarseSummary(const catalog::Table& table, catalog::ColumnId column);

}  // namespace varve::sql
