#include "catalog/access/access_draft.h"

#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/names.h"

namespace varve::catalog {
namespace {

pb::Grant OnSchemaOrDefault(const std::string& schema) { return OnSchema(schema.empty() ? kDefaultSchema : schema); }

bool RevokesAll(const pb::GrantChange& change) { return change.revoke() && change.grant().level() == pb::READ; }

// A password ends a user's single sign-on, and with it the issuer's say in her roles.
bool ChangesRights(const pb::UserChange& change, const Users& users) {
  const pb::User* user = users.Find(change.name());
  return change.verb() != pb::UserChange::ALTER || change.has_admin() || change.has_can_log_in() ||
         change.has_sso_subject() || change.has_sso_group() ||
         (change.has_verifier() && user != nullptr && user->has_sso_subject());
}

}  // namespace

AccessDraft::AccessDraft(std::shared_ptr<const Users> users, const pb::Write& write, Version version, uint32_t rules)
    : before_(std::move(users)),
      writer_(write.user_name()),
      login_(WriterOf(write).login),
      rights_(before_, WriterOf(write)),
      version_(version),
      rules_(rules) {}

void AccessDraft::Authorize(const pb::Operation& operation) const {
  if (rights_.is_admin()) return;
  if (const pb::UserChange& change = operation.change_user(); operation.has_change_user()) {
    const bool own_password =
        change.name() == writer_ && !login_ && !ChangesRights(change, *before_) && !change.has_valid_until();
    if (!own_password) rights_.RequireAdmin("create, change or drop users");
    const auto is_own_limit = [&](const pb::SettingDefault& old) {
      return old.user() == writer_ && IsLimit(old.name());
    };
    const bool resets_all = change.has_setting() && change.setting().name().empty();
    if (resets_all ? std::ranges::any_of(before_->defaults(), is_own_limit) : IsLimit(change.setting().name()))
      rights_.RequireAdmin("change a limit");
  }
  if (operation.has_create_tag() || operation.has_drop_tag()) rights_.RequireAdmin("create or drop tags");
  if (operation.has_change_role()) rights_.RequireAdmin("grant or revoke roles");
  if (operation.change_grant().grant().scope() == pb::Grant::LOCATION)
    rights_.RequireAdmin("grant or revoke locations");
  if (IsTemporary(operation.table().schema())) return;
  if (operation.has_create_warehouse()) rights_.RequireAdmin("create warehouses");
  if (operation.has_alter_warehouse()) rights_.Require(pb::WRITE, OnWarehouse(operation.alter_warehouse().name()));
  if (operation.has_drop_warehouse()) rights_.Require(pb::ADMIN, OnWarehouse(operation.drop_warehouse().name()));
  if (operation.create_table().kind() == pb::SCHEMA) {
    if (rights_.On(OnDatabase()) < pb::WRITE) rights_.RequireAdmin("create schemas without CREATE on the database");
    return;
  }
  if (operation.clone().undrop() && rules_ > 0) return;
  if (operation.has_create_table() || operation.has_clone()) {
    rights_.RequireToCreateIn(OnSchemaOrDefault(operation.table().schema()).name());
  }
}

void AccessDraft::Authorize(const pb::Operation& operation, const TableDefinition& table) const {
  if (rights_.is_admin()) return;
  const bool changes_only_rows =
      operation.has_append() || operation.has_rewrite() || operation.has_truncate() || operation.has_restore();
  // A RESTORE also numbers the keys and summaries that it brings back to taken names.
  const bool frees_name = operation.label() == "RESTORE" && (operation.has_set_key() || operation.has_set_derived());
  if (changes_only_rows || frees_name) {
    rights_.RequireToWrite(operation.label(), table);
    return RequireObeyed(operation, table, rights_, rules_);
  }
  rights_.Require(pb::ADMIN, table);
  if (!operation.has_rename()) return;
  const pb::Grant target = OnSchemaOrDefault(operation.rename().schema());
  if (target.name() != OnSchema(table.name.schema).name()) rights_.RequireToCreateIn(target.name());
}

void AccessDraft::NoteRightsChanged() {
  if (rules_ > 3) users().set_rights_changed(version_);
}

void AccessDraft::ChangeUser(const pb::UserChange& change) {
  const bool changes_rights = ChangesRights(change, current());
  users().Apply(change, rules_ > 3 ? version_ : 0);
  if (changes_rights) NoteRightsChanged();
}

void AccessDraft::ChangeRole(const pb::RoleChange& change) {
  users().Apply(change, version_);
  NoteRightsChanged();
}

void AccessDraft::Grant(const pb::GrantChange& change, const pb::Grant& object) {
  NoteRightsChanged();
  const pb::Grant* held = FindGrant(current().Require(change.user()), object);
  pb::Grant grant = object;
  grant.set_level(held ? held->level() : pb::NONE);
  grant.set_actions(held ? held->actions() : 0);
  grant = GrantAfter(grant, change, rules_);
  grant.set_since(version_);
  if (granted_names_) granted_names_->insert(grant.name());
  if (grantees_) (*grantees_)[grant.table_id()].push_back(change.user());
  users().SetLevel(change.user(), grant, grant.level());
}

void AccessDraft::Grant(const pb::GrantChange& change, TableChange& table) {
  // A revocation may name a table that this one replaced under an earlier release.
  const TableId id =
      change.revoke() && change.grant().table_id() != 0 ? change.grant().table_id() : table.definition.id;
  if (change.grant().scope() == pb::Grant::COLUMN) {
    if (id == 0) throw Error(sqlstate::kNotSupported, "commit a new table before granting its columns");
    pb::Grant column = change.grant();
    column.set_table_id(id);
    return Grant(change, column);
  }
  if (id != 0 && RevokesAll(change)) {
    for (const ColumnId column : ColumnsGranted(current().Require(change.user()), id)) {
      users().SetLevel(change.user(), OnColumn(id, column), pb::NONE);
    }
  }
  if (id != 0) return Grant(change, OnTable(id));
  SetLevel(table, current().Require(change.user()).name(), change);
}

void AccessDraft::SetLevel(TableChange& table, const std::string& user, const pb::GrantChange& change) const {
  if (RevokesAll(change)) {
    std::erase_if(table.grants, [&](const auto& entry) { return entry.first.first == user; });
  }
  pb::Grant& grant = table.grants[{user, 0}];
  if (grant.level() == pb::NONE) grant.set_since(version_);
  grant = GrantAfter(grant, change, rules_);
}

std::vector<const pb::User*> AccessDraft::GranteesOf(TableId table) {
  if (!grantees_) {
    auto grantees = std::make_shared<std::map<TableId, std::vector<std::string>>>();
    for (const pb::User* user : current().Unordered()) {
      for (const pb::Grant& grant : user->grants()) (*grantees)[grant.table_id()].push_back(user->name());
    }
    grantees_ = std::move(grantees);
  }
  std::vector<const pb::User*> users;
  for (const std::string& name : std::set(std::from_range, (*grantees_)[table])) {
    if (const pb::User* user = current().Find(name)) users.push_back(user);
  }
  return users;
}

void AccessDraft::OnCreated(TableChange& table, const TableChange* replaced) {
  if (replaced) {
    table.grants = replaced->grants;
    table.succeeds = replaced->base ? replaced->definition.id : replaced->succeeds;
    OnColumnsReplaced(table);
    for (const pb::User* user : replaced->base ? GranteesOf(table.succeeds) : std::vector<const pb::User*>()) {
      if (const pb::Grant* grant = FindGrant(*user, OnTable(table.succeeds))) table.grants[{user->name(), 0}] = *grant;
    }
  }
  pb::GrantChange administer;
  administer.set_user(writer_);
  administer.mutable_grant()->set_level(pb::ADMIN);
  if (rights_.is_admin()) return;
  const TableDefinition& made = table.definition;
  if (made.kind != pb::SCHEMA || IsTemporary(made.name.schema)) return SetLevel(table, writer_, administer);
  Grant(administer, OnSchema(made.name.schema));
  const auto users = std::make_shared<Users>(*with_own_schemas_);
  users->SetLevel(writer_, OnSchema(made.name.schema), pb::ADMIN);
  with_own_schemas_ = users;
  rights_ = {users, {writer_, users->Require(writer_).id(), login_}};
}

void AccessDraft::OnUndropped(TableChange& table, TableId holder, Version dropped) {
  table.succeeds = table.undrops;
  for (const pb::User* user : GranteesOf(holder)) {
    const auto inherit = [&](ColumnId column, const pb::Grant* grant) {
      if (grant && (holder == table.undrops || grant->since() < dropped)) table.grants[{user->name(), column}] = *grant;
    };
    inherit(0, FindGrant(*user, OnTable(holder)));
    for (const ColumnId column : ColumnsGranted(*user, holder))
      inherit(column, FindGrant(*user, OnColumn(holder, column)));
  }
}

void AccessDraft::OnColumnsReplaced(TableChange& table) {
  EndColumnGrants(table, [](ColumnId) { return true; });
}

void AccessDraft::EndColumnGrants(TableChange& table, const std::function<bool(ColumnId)>& ends) {
  std::erase_if(table.grants, [&](const auto& entry) { return entry.first.second != 0 && ends(entry.first.second); });
  if (!table.base) return;
  const TableId id = table.definition.id;
  for (const pb::User* user : GranteesOf(id)) {
    const std::string name = user->name();  // The first change replaces the record.
    for (const ColumnId column : ColumnsGranted(*user, id)) {
      if (ends(column)) users().SetLevel(name, OnColumn(id, column), pb::NONE);
    }
  }
}

void AccessDraft::OnDropped(const pb::Grant& object) {
  if (!granted_names_) {
    granted_names_.emplace();
    for (const pb::User* user : current().Unordered()) {
      for (const pb::Grant& grant : user->grants()) granted_names_->insert(grant.name());
    }
  }
  if (!granted_names_->contains(object.name())) return;
  users().RevokeIf(
      [&](const pb::Grant& grant) { return grant.scope() == object.scope() && grant.name() == object.name(); });
}

}  // namespace varve::catalog
