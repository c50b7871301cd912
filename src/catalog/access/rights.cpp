#include "catalog/access/rights.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/error.h"
#include "base/text.h"
#include "catalog/tables/definition.h"

namespace varve::catalog {

std::vector<std::string> NamesOfActions(uint32_t actions) {
  constexpr std::pair<pb::Action, const char*> kNames[] = {
      {pb::INSERT, "INSERT"},          {pb::UPDATE, "UPDATE"},    {pb::DELETE, "DELETE"},
      {pb::TRUNCATE, "TRUNCATE"},      {pb::CREATE_IN, "CREATE"}, {pb::READ_FILES, "READ FILES"},
      {pb::WRITE_FILES, "WRITE FILES"}};
  std::vector<std::string> names;
  for (const auto& [action, name] : kNames) {
    if ((actions & action) != 0) names.emplace_back(name);
  }
  return names;
}

std::multimap<std::string, pb::Grant> NewGrantsOn(const TableDefinition& table) {
  std::multimap<std::string, pb::Grant> grants;
  if (!table.new_grants) return grants;
  for (const auto& [holder, held] : *table.new_grants) {
    if (held.level() == pb::NONE && held.actions() == 0) continue;
    const auto& [user, column] = holder;
    pb::Grant& grant = grants.emplace(user, column == 0 ? OnTable(table.id) : OnColumn(table.id, column))->second;
    grant.set_level(held.level());
    grant.set_actions(held.actions());
  }
  return grants;
}

Rights::Rights(std::shared_ptr<const Users> users, const Principal& principal) : users_(std::move(users)) {
  if (principal.id == 0) return;
  user_ = users_->Find(principal.name);
  if (user_ && user_->id() != principal.id) user_ = nullptr;
  if (user_) roles_ = users_->WithRoles(*user_);
  if (principal.login) TakeRole(*principal.login, principal.name);
  if (!user_) throw Error(sqlstate::kInvalidAuthorization, "user \"{}\" has been dropped", principal.name);
}

// A role gives its member nothing that she lacks without SET ROLE: neither its ADMIN flag, nor a longer past.
void Rights::TakeRole(const pb::UserRef& login, const std::string& role) {
  const Rights own = Of({login.name(), login.id()});
  if (user_ && own.is_admin()) return;
  const auto membership = std::ranges::find(own.roles_, user_, [](const auto& entry) { return entry.first; });
  if (membership == own.roles_.end() || user_->admin()) {
    throw Error(sqlstate::kNotAllowed, "permission denied: user \"{}\" may not act as the role \"{}\"", login.name(),
                role);
  }
  for (Version& since : roles_ | std::views::values) since = std::max(since, membership->second);
  for (const pb::User* other : own.roles_ | std::views::keys) roles_of_login_.insert(other->id());
}

pb::Level Rights::On(const pb::Grant& object) const {
  if (is_admin()) return pb::ADMIN;
  pb::Level level = pb::NONE;
  for (const auto& [role, since] : roles_) level = std::max(level, LevelOf(*role, object));
  return level;
}

pb::Level Rights::OnTableIn(const std::string& schema, TableId table) const {
  return is_admin() || table == 0 ? pb::ADMIN : std::max(On(OnTable(table)), On(OnSchema(schema)));
}

pb::Level Rights::On(const Lineage& lineage) const {
  return std::min(OnTableIn(lineage.holder.fate.name.schema, lineage.holder.id),
                  OnTableIn(lineage.last.fate.name.schema, lineage.last.id));
}

uint32_t Rights::ActionsOn(const TableDefinition& table) const {
  if (OnTableIn(table.name.schema, table.id) >= pb::WRITE) return pb::ALL_ACTIONS;
  uint32_t actions = 0;
  for (const auto& [role, since] : roles_) {
    if (const pb::Grant* grant = FindGrant(*role, OnTable(table.id))) actions |= grant->actions();
  }
  return actions;
}

pb::Grant Rights::Held(const TableDefinition& table, ColumnId column) const {
  pb::Grant held;
  held.set_level(On(OnSchema(table.name.schema)));
  for (const auto& [role, since] : roles_) {
    const pb::Grant* grant = nullptr;
    if (table.id != 0) {
      grant = FindGrant(*role, column == 0 ? OnTable(table.id) : OnColumn(table.id, column));
    } else if (table.new_grants && table.new_grants->contains({role->name(), column})) {
      grant = &table.new_grants->at({role->name(), column});
    }
    if (grant == nullptr) continue;
    held.set_level(std::max(held.level(), grant->level()));
    held.set_actions(held.actions() | grant->actions());
  }
  return held;
}

Version Rights::Since(const pb::Grant& object) const {
  Version earliest = kNever;
  for (const auto& [role, since] : roles_) {
    if (const pb::Grant* grant = FindGrant(*role, object); grant && grant->level() != pb::NONE)
      earliest = std::min(earliest, std::max(since, grant->since()));
  }
  return earliest;
}

Version Rights::FirstGiven(const pb::Grant& object) const {
  Version earliest = kNever;
  for (const pb::User* role : roles_ | std::views::keys) {
    if (const pb::Grant* grant = FindGrant(*role, object); grant && grant->level() != pb::NONE)
      earliest = std::min(earliest, grant->since());
  }
  return earliest;
}

std::set<ColumnId> Rights::ColumnsOf(TableId table) const {
  std::set<ColumnId> columns;
  for (const auto& [role, since] : roles_) columns.insert_range(ColumnsGranted(*role, table));
  return columns;
}

bool Rights::MayCreateIn(const std::string& schema) const {
  return is_admin() || std::ranges::any_of(roles_ | std::views::keys, [&](const pb::User* role) {
           const pb::Grant* grant = FindGrant(*role, OnSchema(schema));
           return grant && (ActionsOf(*grant) & pb::CREATE_IN) != 0;
         });
}

std::vector<std::string> Rights::LocationsWith(pb::Action action) const {
  std::vector<std::string> locations;
  for (const auto& [role, since] : roles_) {
    for (const pb::Grant& grant : role->grants()) {
      if (grant.scope() == pb::Grant::LOCATION && (grant.actions() & action) != 0) locations.push_back(grant.name());
    }
  }
  return locations;
}

bool Rights::HasRole(const std::string& name) const {
  return is_admin() || std::ranges::contains(roles_ | std::views::keys, name, &pb::User::name);
}

bool Rights::HasRoleWithId(uint64_t id) const {
  return std::ranges::contains(roles_ | std::views::keys, id, &pb::User::id);
}

bool Rights::IsRestrictedAs(uint64_t id) const { return HasRoleWithId(id) || roles_of_login_.contains(id); }

void Rights::Require(pb::Level level, const pb::Grant& object) const {
  if (On(object) < level) Refuse(level, Lowercase(pb::Grant::Scope_Name(object.scope())), object.name());
}

void Rights::Require(pb::Level level, const TableDefinition& table) const {
  if (OnTableIn(table.name.schema, table.id) < level) Refuse(level, table);
}

void Rights::RequireToCreateIn(const std::string& schema) const {
  if (MayCreateIn(schema)) return;
  throw Error(sqlstate::kNotAllowed, "permission denied: user \"{}\" needs CREATE or WRITE on schema \"{}\"",
              user_->name(), Lowercase(schema));
}

void Rights::RequireToWrite(std::string_view label, const TableDefinition& table) const {
  static const std::map<std::string_view, uint32_t> actions = {
      {"INSERT", pb::INSERT}, {"LOAD", pb::INSERT},       {"UPDATE", pb::UPDATE},
      {"DELETE", pb::DELETE}, {"TRUNCATE", pb::TRUNCATE}, {"MERGE", pb::INSERT | pb::UPDATE | pb::DELETE}};
  const auto needed = actions.find(label);
  if (needed == actions.end() || (needed->second & ~ActionsOn(table)) != 0) Require(pb::WRITE, table);
  // Whoever sees only some columns would write rows without the others.
  Require(pb::READ, table);
}

void Rights::Refuse(pb::Level level, const TableDefinition& table) const {
  Refuse(level, KindName(table.kind), DisplayName(table.name));
}

void Rights::RequireAdmin(std::string_view action) const {
  if (!is_admin()) throw Error(sqlstate::kNotAllowed, "permission denied: only an administrator may {}", action);
}

void Rights::Refuse(pb::Level level, std::string_view kind, std::string_view name) const {
  throw Error(sqlstate::kNotAllowed, "permission denied: user \"{}\" needs {} on {} \"{}\"", user_->name(),
              pb::Level_Name(level), kind, name);
}

}  // namespace varve::catalog
