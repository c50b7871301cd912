#pragma once

#include "sql/logical/plan_tree.h"
#include "sql/wire/fragment_plan.pb.h"

namespace varve::sql {

// Gives a fragment's operators, without what their notes add. Deserialising binds each function again, and the queries
// of a shape send the same bytes, so a node keeps what it has made of them and copies that. The connection must have
// the plan's time zone and calendar.
OperatorPtr PreparedOperators(duckdb::ClientContext& connection, const pb::FragmentPlan& plan);

}  // namespace varve::sql
