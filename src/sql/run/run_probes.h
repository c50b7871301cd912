#pragma once

#include "sql/run/workspace.h"
#include "sql/summary/probes.h"

namespace varve::sql {

// They run on the statement's workers, each from a connection of its own. None begins once `patience` is over.
Probes ProbesFor(Workspace& workspace, Duration patience);

}  // namespace varve::sql
