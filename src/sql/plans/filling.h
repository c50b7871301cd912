#pragma once

#include <span>

#include "sql/plans/condition_forms.h"

namespace varve::sql {

// Puts each form in the place of its use's calls, as the optimiser would have left it: what a scan can test becomes
// its filter, and the estimates follow.
void FillConditions(duckdb::ClientContext& connection, OperatorPtr& plan, std::span<const OpenUse> uses,
                    std::span<const ConditionForm> forms);

}  // namespace varve::sql
