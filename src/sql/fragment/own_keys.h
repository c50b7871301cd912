#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "sql/logical/plan_tree.h"
#include "sql/wire/fragment_plan.pb.h"

// If a table is sorted by a key, most of its values occur in a single row group, where their groups are complete.
namespace varve::sql {

struct KeyRange {
  bool empty() const { return low > high; }
  // Becomes a part of itself that `other` does not touch.
  void Avoid(const KeyRange& other);

  int64_t low = 0;
  int64_t high = -1;
};

// For an aggregate over one scan. Nothing unless one of its groups is a column with many values, most of which
// statistics prove to lie in only one of the scan's files.
std::optional<pb::OwnKeys> FindOwnKeys(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate);

}  // namespace varve::sql
