#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/bounded_map.h"
#include "sql/reuse/query_shape.h"
#include "sql/run/execution.h"

namespace varve::sql {

// Plans of aggregates over a table and its dimensions, by their queries' shapes. Thread-safe.
class PlanCache {
 public:
  struct Request {
    std::shared_ptr<const duckdb::SQLStatement> statement;
    ParameterValues parameters;
    std::string wishes;  // Whatever else `bind` goes by.
    std::function<BoundQuery(const duckdb::SQLStatement&, ParameterValues)> bind;
    bool explained = false;  // It is planned in the same way, but anew.
  };

  explicit PlanCache(size_t capacity_bytes);
  ~PlanCache();

  // From a kept plan if one holds. The cache must outlive the result.
  std::unique_ptr<Execution> Plan(Workspace& workspace, const Request& request);

 private:
  struct KeptPlan;
  struct PlansOfShape;
  class Planner;

  BoundedMap<std::string, PlansOfShape> by_shape_;
};

}  // namespace varve::sql
