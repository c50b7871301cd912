#pragma once

#include <string>
#include <vector>

#include "catalog/write.pb.h"

namespace varve::catalog {

inline bool HasDeclaredOrder(const pb::TableOptions& options) {
  return !options.cluster_by().empty() && !options.order_is_chosen();
}

// The options that only change together.
inline void CopyOrder(const pb::TableOptions& from, pb::TableOptions& to) {
  *to.mutable_cluster_by() = from.cluster_by();
  to.clear_period();
  if (from.has_period()) *to.mutable_period() = from.period();
  to.set_order_is_chosen(from.order_is_chosen());
}

// The items of cluster_by as a user writes them. `name_of` takes a column's ID, and gives "" to leave it out.
std::vector<std::string> OrderItems(const pb::TableOptions& options, const auto& name_of) {
  std::vector<std::string> items;
  for (const uint32_t id : options.cluster_by()) {
    if (std::string name = name_of(id); !name.empty()) items.push_back(std::move(name));
  }
  const std::string time = options.has_period() && !items.empty() ? name_of(options.period().column_id()) : "";
  if (!time.empty())
    items.insert(items.begin(), "period(" + time + ", " + std::to_string(options.period().days()) + ")");
  return items;
}

}  // namespace varve::catalog
