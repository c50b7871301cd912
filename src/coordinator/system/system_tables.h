#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "coordinator/system/cluster_view.h"
#include "coordinator/system/query_archive.h"
#include "sql/derived/derived_use.h"
#include "sql/statement_context.h"

namespace varve::coordinator {

// What one statement's system tables are read from.
struct SystemScope {
  ClusterView& cluster;
  std::shared_ptr<catalog::Snapshot> snapshot;
  catalog::Version version = 0;  // Of sys.files and sys.tables: the snapshot's, or as_of.
  std::string warehouse;
  std::optional<std::string> only_user;  // Whose activity may be seen; empty for an administrator.
  uint64_t user_id = 0;
  sql::DerivedHost* derived = nullptr;
  const QueryArchive* archive = nullptr;
  sql::DerivedRights derived_rights;
};

sql::SystemTables SystemTables(SystemScope scope);

}  // namespace varve::coordinator
