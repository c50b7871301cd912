#pragma once

#include <duckdb/main/database.hpp>

#include <memory>

#include "exec/executor.h"
#include "sql/split/fragment_plan.pb.h"

namespace varve::exec {

// `rows`, which runs `plan`, with tallies if its batches are the groups of a partial aggregate.
std::shared_ptr<OpenFragment> WithMerging(std::shared_ptr<OpenFragment> rows, duckdb::DatabaseInstance& database,
                                          sql::pb::FragmentPlan plan);

}  // namespace varve::exec
