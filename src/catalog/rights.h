#pragma once

#include <memory>
#include <set>
#include <string>

#include "catalog/snapshot.h"
#include "catalog/users.h"

namespace varve::catalog {

// What one user may do. The Require methods throw 42501.
class Rights {
 public:
  // Throws 28000 if the user has been dropped.
  Rights(std::shared_ptr<const Users> users, const Principal& principal);

  bool is_admin() const { return !user_ || user_->admin(); }
  pb::Level On(const pb::Grant& object) const;
  // A table with ID 0 is being created by this user.
  pb::Level OnTableIn(const std::string& schema, TableId table) const;
  // Those on the table or on `schema`, from whatever role, and each as old as the user has had it.
  std::vector<pb::Grant> GrantsOn(const std::string& schema, TableId table) const;
  // Those that are granted one by one.
  std::set<ColumnId> ColumnsOf(TableId table) const;
  bool HasRole(const std::string& name) const;

  // For a schema or a warehouse.
  void Require(pb::Level level, const pb::Grant& object) const;
  void Require(pb::Level level, const TableDefinition& table) const { Require(level, table, table.name.schema); }
  // For a table that is in `schema` now, whatever its name was.
  void Require(pb::Level level, const TableDefinition& table, const std::string& schema) const;
  // `action` completes "only an administrator may ...".
  void RequireAdmin(std::string_view action) const;

 private:
  [[noreturn]] void Refuse(pb::Level level, std::string_view kind, std::string_view name) const;

  std::shared_ptr<const Users> users_;
  const pb::User* user_ = nullptr;  // Null for ID 0.
  std::vector<std::pair<const pb::User*, Version>> roles_;
};

// What the user can see of `snapshot`: finding any version of a table that they may not read throws 42501, and lists
// leave out such tables and the warehouses that they may not use. Of the past, they see only the columns that a
// table has had while they could read it, unless they administer it. With grants on columns alone, the table has only
// those. Throws 28000 if the user has been dropped.
std::shared_ptr<Snapshot> SeenBy(const Principal& principal, std::shared_ptr<Snapshot> snapshot);

}  // namespace varve::catalog
