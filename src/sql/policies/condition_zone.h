#pragma once

#include <string>

#include "catalog/write.pb.h"
#include "embedded/zoned_call.h"
#include "sql/logical/plan_tree.h"
#include "sql/run/workspace.h"

// A policy's whole condition is evaluated in the time zone of the session that made it, so no reader can move it.
namespace varve::sql {

// Whether this call itself may, whatever its arguments do.
bool MayReadZone(const duckdb::Expression& part);

// While it lives, the workspace is in the condition's zone. Release 0.3.0 recorded none, and the database's stands in.
class ConditionZone {
 public:
  ConditionZone(Workspace& workspace, const catalog::pb::Policy::Condition& condition,
                const std::string& database_zone);
  ConditionZone(const ConditionZone&) = delete;
  ConditionZone& operator=(const ConditionZone&) = delete;
  ~ConditionZone();

  // Makes a test that was bound in this zone mean the same in its reader's plan.
  void KeepIn(ExpressionPtr& test) const;

 private:
  SettingValues& settings_;
  const std::string readers_;
  const std::string zone_;
  const embedded::ZoneScope scope_;
};

}  // namespace varve::sql
