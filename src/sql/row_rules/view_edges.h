#pragma once

#include <duckdb/parser/statement/select_statement.hpp>

#include "base/error.h"
#include "sql/logical/plan_tree.h"

// A view that lends its maker's grants must not tell its reader of the rows that it leaves out. Plans compute
// conditions as early as they can, so one that fails could tell of them. Binding therefore marks the view's edge. If
// nothing that can fail could be moved across that edge, the mark goes, and the view is as fast as its query. Otherwise
// the edge becomes a fence, which no condition gets through. See journal/lending-views.md.
namespace varve::sql {

void MarkEdge(duckdb::SelectStatement& view);

// An open condition of a kept plan counts as safe, so it must not be given a form that can fail.
bool CanFail(duckdb::ClientContext& connection, const duckdb::Expression& expression);

// Takes the marks out of a plan that is not yet optimised. Returns whether it has put fences in place of any, in which
// case FinishFences must follow the optimiser.
bool SettleEdges(duckdb::ClientContext& connection, OperatorPtr& plan);
void FinishFences(OperatorPtr& plan);

// For a statement that has read rows with lent grants. The view's own expressions may fail on what it hides.
Error WithoutValues(const Error& error);

}  // namespace varve::sql
