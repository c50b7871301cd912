#pragma once

#include <functional>

#include "sql/engine/engine.h"

namespace varve::sql {

// Gives a pending default (see dialect/pending_default.h) its value, in the column's type. Any other stays as it is.
void SettleDefault(Engine& engine, const std::function<StatementContext()>& new_context, catalog::pb::Column& column);

}  // namespace varve::sql
