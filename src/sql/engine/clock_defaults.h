#pragma once

#include <functional>
#include <optional>

#include "sql/engine/engine.h"

namespace varve::sql {

// Evaluates the defaults that read the clock, all at one time, for writers that bind no query.
class ClockDefaults {
 public:
  ClockDefaults(Engine& engine, std::function<StatementContext()> new_context)
      : engine_(engine), new_context_(std::move(new_context)) {}

  // Such a column gets a default_value besides its expression. The catalog must not get both.
  void Evaluate(catalog::pb::Column& column);

 private:
  Engine& engine_;
  const std::function<StatementContext()> new_context_;
  std::optional<StatementContext> context_;
};

}  // namespace varve::sql
