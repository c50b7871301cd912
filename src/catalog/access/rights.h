#pragma once

#include <memory>
#include <set>
#include <string>

#include "catalog/access/users.h"
#include "catalog/snapshot.h"
#include "catalog/tables/lineage.h"

namespace varve::catalog {

// Gives the names that SQL has for those bits of pb::Action, such as "INSERT" or "READ FILES".
std::vector<std::string> NamesOfActions(uint32_t actions);

// What one user may do. The Require methods throw 42501.
class Rights {
 public:
  // Throws 28000 if the user has been dropped, and 42501 for a role that its login may not take.
  Rights(std::shared_ptr<const Users> users, const Principal& principal);
  Rights Of(const Principal& other) const { return {users_, other}; }

  bool is_admin() const { return !user_ || user_->admin(); }
  const std::string& user_name() const { return user_->name(); }
  pb::Level On(const pb::Grant& object) const;
  // A table with ID 0 is being created by this user.
  pb::Level OnTableIn(const std::string& schema, TableId table) const;
  // For a table that may have been dropped. A guess can only lower it.
  pb::Level On(const Lineage& lineage) const;
  uint32_t ActionsOn(const TableDefinition& table) const;
  // The level and actions on the table, or with a column on that alone. Unlike the others, this does not take the user
  // for the maker of a table that is not yet committed.
  pb::Grant Held(const TableDefinition& table, ColumnId column = 0) const;
  // The version from which the user has had a level on it, by whatever role; kNever if there is none.
  Version Since(const pb::Grant& object) const;
  // As Since, but by the date of the grant itself, however late the user or her role came by it.
  Version FirstGiven(const pb::Grant& object) const;
  // Those that are granted one by one.
  std::set<ColumnId> ColumnsOf(TableId table) const;
  // Whether the user may make tables and views in the schema.
  bool MayCreateIn(const std::string& schema) const;
  // Gives the URLs of the folders on which the user or a role of theirs has been granted that action.
  std::vector<std::string> LocationsWith(pb::Action action) const;
  bool HasRole(const std::string& name) const;
  // Of the user, a role of theirs, or everyone.
  bool HasRoleWithId(uint64_t id) const;
  // The same, but the roles of the login count too, so that SET ROLE escapes no restrictive policy.
  bool IsRestrictedAs(uint64_t id) const;
  const Users& users() const { return *users_; }

  // For a schema or a warehouse.
  void Require(pb::Level level, const pb::Grant& object) const;
  void Require(pb::Level level, const TableDefinition& table) const;
  void RequireToCreateIn(const std::string& schema) const;
  // WRITE, or the actions that a statement with this label of sys.history takes.
  void RequireToWrite(std::string_view label, const TableDefinition& table) const;
  [[noreturn]] void Refuse(pb::Level level, const TableDefinition& table) const;
  // `action` completes "only an administrator may ...".
  void RequireAdmin(std::string_view action) const;

 private:
  void TakeRole(const pb::UserRef& login, const std::string& role);
  [[noreturn]] void Refuse(pb::Level level, std::string_view kind, std::string_view name) const;

  std::shared_ptr<const Users> users_;
  const pb::User* user_ = nullptr;  // Null for ID 0.
  std::vector<std::pair<const pb::User*, Version>> roles_;
  std::set<uint64_t> roles_of_login_;
};

// What the user's Visibility shows of `snapshot`: finding a closed version of a table throws 42501, one that is partly
// open has only those columns, and lists leave out closed tables and the warehouses that the user may not use. Throws
// 28000 if the user has been dropped.
std::shared_ptr<Snapshot> SeenBy(const Principal& principal, std::shared_ptr<Snapshot> snapshot);

// Those that a table will have once it is committed, by user.
std::multimap<std::string, pb::Grant> NewGrantsOn(const TableDefinition& table);

}  // namespace varve::catalog
