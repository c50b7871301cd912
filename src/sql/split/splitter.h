#pragma once

#include <duckdb/common/enums/optimizer_type.hpp>
#include <duckdb/planner/binder.hpp>

#include <array>
#include <map>
#include <span>
#include <string>

#include "sql/logical/plan_tree.h"
#include "sql/split/options.h"

namespace varve::sql {

// Passes that must not have run on a plan that is to be split.
inline constexpr std::array kPassesToDisable = {
    duckdb::OptimizerType::COMPRESSED_MATERIALIZATION,  // Changes types at the cuts.
    duckdb::OptimizerType::JOIN_FILTER_PUSHDOWN,        // Links operators across cuts; each side reruns it.
    duckdb::OptimizerType::LATE_MATERIALIZATION,        // Needs row IDs.
    duckdb::OptimizerType::SAMPLING_PUSHDOWN,
};

class Steps;

SplitOptions WithSettings(SplitOptions options, const std::map<std::string, std::string>& settings);

// Moves every Varve scan of the optimised `plan` into one of `steps`, and leaves in `plan` what the coordinator runs
// last, with the same result columns. It waits for the steps whose size or rows decide about later ones. Call it inside
// the transaction and with the binder that made the plan, after the session's settings were applied to its context.
// A large result is cut into ranges of the columns at the positions `cluster_keys`, if there are any.
void Split(duckdb::Binder& binder, OperatorPtr& plan, Steps& steps, const SplitOptions& options,
           std::span<const size_t> cluster_keys = {});

}  // namespace varve::sql
