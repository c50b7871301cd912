#include "sql/fused/choice.h"

#include "sql/fused/pipeline.h"
#include "sql/plan/statement_state.h"

namespace varve::sql::fused {

bool IsAllowed(duckdb::ClientContext& context) {
  const StatementState* statement = StatementState::Find(context);
  if (statement == nullptr) return true;
  const auto setting = statement->context.settings.find(kSetting);
  return setting == statement->context.settings.end() || setting->second == "on";
}

std::string DescribePath(bool allowed, duckdb::LogicalOperator& root) {
  if (!allowed) return fmt::format("  Path: general, since {} is off", kSetting);
  const auto pipeline = MakePipeline(root);
  return pipeline ? "  Path: fused" : "  Path: general, since " + pipeline.error();
}

}  // namespace varve::sql::fused
