#pragma once

#include "sql/bind/bound_query.h"

namespace varve::sql {

inline constexpr char kCancelFunction[] = "pg_cancel_backend";
inline constexpr char kTerminateFunction[] = "pg_terminate_backend";

// Those two act, so it matters for which rows they are called. As in PostgreSQL, a result column calls them for the
// rows that pass its LIMIT, and for all of those, even if nothing reads the column.
void SignalOnlyForResultRows(BoundQuery& query);

}  // namespace varve::sql
