#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/bounded_map.h"
#include "sql/plans/condition_forms.h"
#include "sql/syntax/parsed_query.h"

namespace varve::sql {

// Optimised plans, by their queries' shapes. A shape's first query is planned just as the later ones are, so no answer
// depends on what is kept. Thread-safe.
class PlanCache {
 public:
  struct Request {
    std::shared_ptr<const ParsedQuery> query;
    ParameterValues parameters;
    std::string wishes;  // Whatever else `bind` goes by.
    std::function<BoundQuery(const duckdb::SQLStatement&)> bind;
  };

  explicit PlanCache(size_t capacity_bytes);
  ~PlanCache();

  // A plan that is the caller's own, with the query's constants. If none can be kept, it is bound as it is written,
  // which is also how it gets its errors.
  BoundQuery Plan(Workspace& workspace, const Request& request);

 private:
  struct Entry;
  class Planner;

  BoundedMap<std::string, Entry> by_shape_;
  ConditionForms forms_;
};

}  // namespace varve::sql
