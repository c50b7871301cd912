#pragma once

#include <duckdb/main/database.hpp>

#include <memory>

#include "exec/fragment/open_fragment.h"
#include "sql/wire/fragment_plan.pb.h"

namespace varve::exec {

// `rows`, which runs `plan`, with tallies if its batches are the groups of a partial aggregate.
std::shared_ptr<OpenFragment> WithMerging(std::shared_ptr<OpenFragment> rows, duckdb::DatabaseInstance& database,
                                          sql::pb::FragmentPlan plan);

}  // namespace varve::exec
