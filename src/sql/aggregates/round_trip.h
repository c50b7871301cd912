#pragma once

#include <memory>

#include "sql/logical/plan_tree.h"

namespace varve::sql {

// What a worker makes of the expression, whose deserialiser binds each function again. Throws what that does. Binding
// takes long and queries repeat their expressions, so the answers are remembered.
std::shared_ptr<const duckdb::Expression> AfterRoundTrip(duckdb::ClientContext& connection,
                                                         const duckdb::Expression& expression);

}  // namespace varve::sql
