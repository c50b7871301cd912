#pragma once

#include <string>

#include "cluster/local_cluster.h"

namespace varve::cli {

std::string StatusAsJson(const cluster::LocalCluster& cluster);
std::string StatusAsText(const cluster::LocalCluster& cluster);

}  // namespace varve::cli
