#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "base/bounded_map.h"
#include "sql/bind/bound_query.h"
#include "sql/followed_settings.h"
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
  struct Known {
    ConditionForm form;
    bool lacks_clock = false;      // Then it has a column in the place of now(), and is not yet simplified.
    std::optional<int32_t> today;  // It holds only on this day, if it read the date.
    FollowedSettings followed;
  };

  std::shared_ptr<const Known> Make(Workspace& workspace, const ReuseKey& settings, const std::string& key,
                                    const QueryShape::Condition& condition, const OpenUse& use,
                                    const ParameterValues& parameters);

  BoundedMap<std::string, Known> known_;
};

// While it lives, the statement's stability tells only what has been read since. A plan and each of its open conditions
// are kept apart, so one that reads the clock must not count against the others. The statement still answers for all.
class OwnInputs {
 public:
  explicit OwnInputs(Stability& stability)
      : stability_(stability),
        was_stable_(std::exchange(stability.stable, true)),
        read_today_(std::exchange(stability.reads_today, false)) {}
  OwnInputs(const OwnInputs&) = delete;
  ~OwnInputs() {
    stability_.stable &= was_stable_;
    stability_.reads_today |= read_today_;
  }

 private:
  Stability& stability_;
  const bool was_stable_;
  const bool read_today_;
};

// The values of the parameters that `text` may use, as a part of a key.
std::string ParametersIn(std::string_view text, const ParameterValues& parameters);

}  // namespace varve::sql
