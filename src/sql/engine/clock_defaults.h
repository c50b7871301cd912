#pragma once

#include <functional>

#include "sql/engine/engine.h"

namespace varve::sql {

// Gives a column whose default reads the clock the statement's value as default_value, for writers that bind no query.
// The catalog must not get both.
void EvaluateDefault(Engine& engine, catalog::pb::Column& column, const std::function<StatementContext()>& context);

}  // namespace varve::sql
