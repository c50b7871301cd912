#pragma once

#include <duckdb/common/enums/optimizer_type.hpp>
#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/logical_operator.hpp>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "sql/exchange.h"
#include "sql/split/options.h"

namespace varve::sql {

// Passes that must not have run on a plan that is to be split.
inline constexpr std::array kPassesToDisable = {
    duckdb::OptimizerType::COMPRESSED_MATERIALIZATION,  // Changes types at the cuts.
    duckdb::OptimizerType::JOIN_FILTER_PUSHDOWN,        // Links operators across cuts; each side reruns it.
    duckdb::OptimizerType::LATE_MATERIALIZATION,        // Needs row IDs.
    duckdb::OptimizerType::SAMPLING_PUSHDOWN,
};

class Gather;

// The fragments of one query. Whoever runs the coordinator's plan keeps this until that has ended.
class Fragments {
 public:
  explicit Fragments(std::vector<std::shared_ptr<Gather>> gathers);
  // Stops the scans that still run.
  ~Fragments();
  Fragments(const Fragments&) = delete;
  Fragments& operator=(const Fragments&) = delete;

  // Starts them all side by side. Call once, before running the coordinator's plan.
  void Start(Exchange& exchange);
  // For EXPLAIN. After Start it also shows what each fragment has scanned so far.
  std::vector<std::string> Describe() const;

 private:
  std::vector<std::shared_ptr<Gather>> gathers_;
};

// Moves every Varve scan of the optimised `plan` into a fragment, and leaves in `plan` what the coordinator runs, with
// the same result columns. Call it inside the transaction and with the binder that made the plan, after the session's
// settings were applied to the binder's context. It starts nothing.
std::unique_ptr<Fragments> Split(duckdb::Binder& binder, duckdb::unique_ptr<duckdb::LogicalOperator>& plan,
                                 const SplitOptions& options = {});

}  // namespace varve::sql
