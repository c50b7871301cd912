#pragma once

#include "cluster/local_setup.h"
#include "cluster/site.h"

namespace varve::cli {

// Starts whatever of the cluster does not run, and prints its connection strings once queries can use every worker.
// Unless `detach`, it then waits for Ctrl-C and stops the cluster.
void RunUp(const cluster::Site& site, const cluster::UpRequest& request, bool detach);

}  // namespace varve::cli
