#pragma once

#include "sql/run/execution.h"
#include "sql/summary/probes.h"

namespace varve::sql {

// For a query that a statement runs while it is planned. It has nothing of the session.
StatementContext ContextBeside(const StatementContext& outer);

// In a workspace that serves nothing else. The plan names the probe's files, so it is never kept.
std::unique_ptr<Execution> PlanProbe(Workspace& workspace, const Probe& probe);

// They run on the statement's workers, each from a connection of its own. None begins once `patience` is over.
Probes ProbesFor(Workspace& workspace, Duration patience);

}  // namespace varve::sql
