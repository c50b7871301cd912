#pragma once

#include <memory>
#include <string>

#include "base/bounded_map.h"
#include "sql/bind/bound_query.h"
#include "sql/logical/open_conditions.h"
#include "sql/reuse/reuse_key.h"
#include "sql/run/workspace.h"

namespace varve::sql {

// An open condition with one query's constants. Its column references stand for the open condition's operand.
using ConditionForm = std::shared_ptr<const duckdb::Expression>;

// Has DuckDB parse, bind and simplify conditions by themselves, so that no rule about constants is written twice, and
// remembers the outcome. Thread-safe.
class ConditionForms {
 public:
  explicit ConditionForms(size_t capacity_bytes) : known_(capacity_bytes) {}

  // Null if the condition is not what its plan took it for, or cannot be judged alone: a constant is NULL or bad, or
  // the column needs a cast that may fail, or that lets several values pass an equality. It is kept only if `settings`
  // covers all that was read.
  ConditionForm Find(Workspace& workspace, const ReuseKey& settings, const QueryShape::Condition& condition,
                     const OpenUse& use, const ParameterValues& parameters);

 private:
  BoundedMap<std::string, ConditionForm> known_;
};

// The values of the parameters that `text` may use, as a part of a key.
std::string ParametersIn(std::string_view text, const ParameterValues& parameters);

}  // namespace varve::sql
