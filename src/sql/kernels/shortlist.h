#pragma once

#include <span>

#include "sql/kernels/pipeline.h"

namespace varve::sql::kernels {

// For the last operator of `path`, in which each is the first child of the one before.
Shortlist FindShortlist(std::span<duckdb::LogicalOperator* const> path);

}  // namespace varve::sql::kernels
