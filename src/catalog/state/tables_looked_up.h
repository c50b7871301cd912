#pragma once

#include <map>
#include <string>
#include <utility>

#include "catalog/names.h"
#include "catalog/snapshot.h"
#include "catalog/tables/functions.h"

namespace varve::catalog {

// While it lives, it collects the tables and views that this thread finds in any snapshot. A statement finds all that
// it reads or writes, also if a kept result answers it, so its record can name them without a hook in each path.
class TablesLookedUp {
 public:
  TablesLookedUp() : outer_(std::exchange(innermost_, this)) {}
  TablesLookedUp(const TablesLookedUp&) = delete;
  ~TablesLookedUp() { innermost_ = outer_; }

  static void Note(const TableDefinition& found) {
    if (innermost_ == nullptr || !IsTableOrView(found) || innermost_->names_.contains(found.id)) return;
    innermost_->names_.emplace(found.id, DisplayName(found.name));
  }

  const std::map<TableId, std::string>& names() const { return names_; }

 private:
  static inline constinit thread_local TablesLookedUp* innermost_ = nullptr;

  TablesLookedUp* const outer_;
  std::map<TableId, std::string> names_;
};

}  // namespace varve::catalog
