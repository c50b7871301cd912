#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "catalog/access/rights.h"
#include "catalog/tables/table_change.h"

namespace varve::catalog {

// The part of a draft that is about users: whether the writer may do an operation, and the users as it leaves them.
class AccessDraft {
 public:
  AccessDraft(std::shared_ptr<const Users> users, const pb::Write& write, Version version, uint32_t rules);

  // As they were before the write, and ADMIN on the schemas that it has made.
  const Rights& rights() const { return rights_; }

  // For all that does not depend on an existing table.
  void Authorize(const pb::Operation& operation) const;
  void Authorize(const pb::Operation& operation, const TableDefinition& table) const;

  // As the write has left them so far.
  const Users& current() const { return changed_ ? *changed_ : *before_; }

  void ChangeUser(const pb::UserChange& change);
  void ChangeRole(const pb::RoleChange& change);
  void Grant(const pb::GrantChange& change, const pb::Grant& object);
  void Grant(const pb::GrantChange& change, TableChange& table);
  // The creator administers it, and it has the grants of `replaced`, but for those on columns.
  void OnCreated(TableChange& table, const TableChange* replaced);
  // It gets the grants that `holder` has had since before the drop.
  void OnUndropped(TableChange& table, TableId holder, Version dropped);
  // Its columns' IDs now mean others.
  void OnColumnsReplaced(TableChange& table);
  void EndColumnGrants(TableChange& table, const std::function<bool(ColumnId)>& ends);
  void OnDropped(const pb::Grant& object);

  // Empty if they are unchanged.
  std::optional<Users> Finish() && { return std::move(changed_); }

 private:
  void SetLevel(TableChange& table, const std::string& user, const pb::GrantChange& change) const;
  // At least those who have a grant on it, or on a column of it.
  std::vector<const pb::User*> GranteesOf(TableId table);
  void NoteRightsChanged();
  Users& users() { return changed_ ? *changed_ : changed_.emplace(*before_); }

  const std::shared_ptr<const Users> before_;
  const std::string writer_;
  std::shared_ptr<const Users> with_own_schemas_ = before_;
  std::optional<pb::UserRef> login_;
  Rights rights_;
  const Version version_;
  const uint32_t rules_;
  std::optional<Users> changed_;
  // Of the schemas and warehouses that may have grants, so that dropping thousands goes through the users once.
  std::optional<std::set<std::string>> granted_names_;
  // Likewise for tables. It may also name those who no longer have a grant, so copies of the draft share it.
  std::shared_ptr<std::map<TableId, std::vector<std::string>>> grantees_;
};

}  // namespace varve::catalog
