#pragma once

#include "catalog/write.pb.h"

namespace varve::catalog {

// Whether two rules for one definition, from the policies of different tables, are sure to let a user read the same
// rows: their conditions have the same words, and these are bound to the same tables, columns, roles and time zone.
// `database_zone` is that of the conditions of 0.3.0.
bool OpenSameRows(const pb::RowRule& a, const pb::RowRule& b, const std::string& database_zone);

}  // namespace varve::catalog
