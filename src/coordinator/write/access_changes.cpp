#include "coordinator/write/access_changes.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "catalog/access/policies.h"
#include "catalog/names.h"
#include "catalog/tables/column_origins.h"
#include "catalog/tables/family.h"
#include "catalog/tables/lineage.h"
#include "coordinator/services/copy_locations.h"
#include "coordinator/transaction/operations.h"
#include "coordinator/write/column_changes.h"
#include "pgwire/scram.h"

namespace varve::coordinator {
namespace {

using catalog::pb::Grant;
using catalog::pb::Operation;
using catalog::pb::UserChange;

// psql's \password sends a verifier, so that the password never leaves the client.
std::string VerifierOf(const std::string& password) {
  if (password.empty()) throw Error(sqlstate::kInvalidParameter, "a password cannot be empty");
  return pgwire::IsScramVerifier(password) ? password : pgwire::MakeScramVerifier(password);
}

// Whether the revocation names that grant. `last` is the last definition of its table, or null if that is unknown.
bool Reaches(const sql::ChangeGrants& statement, const Grant& grant, const catalog::TableDefinition* last) {
  if (grant.scope() == Grant::TABLE) return statement.columns.empty();
  if (statement.level != catalog::pb::READ) return false;
  if (statement.columns.empty() || !last) return true;
  return std::ranges::any_of(last->columns, [&](const catalog::pb::Column& column) {
    return std::to_string(column.id()) == grant.name() &&
           std::ranges::contains(statement.columns, Lowercase(column.name()), Lowercase);
  });
}

// Their grants would come back with a RESTORE.
std::set<catalog::ColumnId> DroppedColumnsCalled(const std::string& name, const catalog::TableDefinition& table,
                                                 catalog::Snapshot& committed) {
  std::set<catalog::ColumnId> columns;
  for (const catalog::DatedDefinition& earlier : committed.DefinitionsOf(table.id, 0, committed.version())) {
    for (const catalog::pb::Column& column : earlier.definition->columns) {
      if (earlier.definition->epoch == table.epoch && Lowercase(column.name()) == Lowercase(name))
        columns.insert(column.id());
    }
  }
  for (const catalog::pb::Column& column : table.columns) columns.erase(column.id());
  return columns;
}

// An empty one passes no name.
using NameTest = std::function<bool(const catalog::TableName&)>;

bool HasDropped(const Transaction& transaction, catalog::TableId table) {
  return std::ranges::any_of(transaction.operations(), [&](const Operation& staged) {
    return staged.has_drop_table() && staged.table().id() == table;
  });
}

// Tells which tables have had a name, themselves or through those that they replaced or brought back. It goes by the
// families' record of names, which does not depend on the versions that are kept.
class Callings {
 public:
  Callings(catalog::Snapshot& snapshot, catalog::Lineages& lineages, const NameTest& is_named)
      : snapshot_(snapshot), lineages_(lineages), is_named_(is_named) {}

  bool Include(const catalog::Lineage& lineage) {
    if (!is_named_) return false;
    if (is_named_(lineage.last.fate.name)) return true;
    if (!examined_.contains(lineage.last.id)) Examine(snapshot_.FamilyOf(lineage.last.id, snapshot_.version()));
    return called_.contains(lineage.last.id);
  }

 private:
  void Examine(const catalog::Family& family) {
    examined_.insert_range(family.members);
    for (const catalog::Family::Name& name : family.names) {
      if (!is_named_({name.key.first, name.key.second})) continue;
      for (const catalog::TableId table : name.leavers | std::views::keys) {
        if (const catalog::Lineage* lineage = lineages_.Of(table)) called_.insert(lineage->last.id);
      }
    }
  }

  catalog::Snapshot& snapshot_;
  catalog::Lineages& lineages_;
  const NameTest& is_named_;
  std::set<catalog::TableId> examined_;
  std::set<catalog::TableId> called_;  // Each is the last of its line.
};

// Grants also lie on dropped tables that had such a name, which their administrators may take away, and on those that
// an earlier release replaced by `live`. Gives whether there is such a table.
bool RevokeOnDropped(const Transaction& transaction, const sql::ChangeGrants& statement, const NameTest& is_named,
                     const catalog::Table* live, std::vector<Operation>& operations) {
  catalog::Snapshot& committed = transaction.committed();
  catalog::Lineages lineages(committed, transaction.version());
  const catalog::Rights rights = transaction.rights();
  const auto users = transaction.snapshot()->users();
  Callings callings(committed, lineages, is_named);
  bool found = false;
  for (const std::string& user : statement.users) {
    for (Grant grant : users->Require(user).grants()) {
      const catalog::Lineage* lineage = grant.table_id() == 0 ? nullptr : lineages.Of(grant.table_id());
      if (!lineage) continue;
      const bool is_gone = lineage->last.fate.dropped != catalog::kNever || HasDropped(transaction, lineage->last.id);
      const bool precedes = lineage->dropped != catalog::kNever && live && lineage->last.id == live->definition().id;
      if (!precedes && (!is_gone || !callings.Include(*lineage) || rights.On(*lineage) < catalog::pb::ADMIN)) continue;
      found = true;
      const catalog::Lineage::Member own{
          grant.table_id(), committed.FateOf(grant.table_id(), committed.version()).value_or(catalog::Fate())};
      if (!Reaches(statement, grant, catalog::LastDefinition(committed, committed.version(), own).get())) continue;
      Operation& operation = operations.emplace_back();
      operation.set_label("REVOKE");
      if (precedes) *operation.mutable_table() = RefOf(live->definition());
      grant.set_level(statement.level);
      grant.set_actions(statement.actions);
      operation.mutable_change_grant()->set_user(user);
      operation.mutable_change_grant()->set_revoke(true);
      *operation.mutable_change_grant()->mutable_grant() = grant;
    }
  }
  return found;
}

bool ChangesNothing(const sql::ChangeGrants& statement) {
  return statement.level == catalog::pb::NONE && statement.actions == 0;
}

bool IsInSchemasOf(const sql::ChangeGrants& statement, const catalog::TableName& table) {
  return std::ranges::contains(statement.objects, Lowercase(table.schema), &catalog::TableName::name);
}

std::vector<catalog::TableName> ObjectsOf(const Transaction& transaction, const sql::ChangeGrants& statement) {
  if (!statement.all_tables && !ChangesNothing(statement)) return statement.objects;
  for (const catalog::TableName& schema : statement.objects) {
    if (statement.scope != Grant::DATABASE) transaction.NewName(catalog::NameOfSchema(schema.name));
  }
  for (const std::string& user : statement.users) transaction.snapshot()->users()->Require(user);
  if (ChangesNothing(statement)) return {};
  std::vector<catalog::TableName> tables;
  // Whoever lacks this may not see them all, and would miss some without a word.
  for (const catalog::TableName& schema : statement.objects) {
    const auto made =
        transaction.snapshot()->FindTable(catalog::NameOfSchema(schema.name), transaction.snapshot()->now());
    if (!made || made->definition().id != 0)
      transaction.rights().Require(catalog::pb::READ, catalog::OnSchema(schema.name));
  }
  for (const auto& object : transaction.snapshot()->ListObjects(transaction.snapshot()->now())) {
    if (IsInSchemasOf(statement, object.name) && object.kind != catalog::pb::SCHEMA) tables.push_back(object.name);
  }
  return tables;
}

// A grant names a folder by a URL that ends with a slash, so that s3://b/in/ is no prefix of s3://b/inner/.
std::string FolderNamed(const std::string& text) {
  const std::string url = Location::Parse(text).ToString();
  if (url.contains('*') || url.contains('?')) {
    throw Error(sqlstate::kInvalidParameter, "a location is a folder with all that lies below it, and has no wildcard");
  }
  return url.ends_with('/') ? url : url + "/";
}

// The catalog also takes the user's grants on the folders below the one that a revocation names.
void StageOnLocations(Transaction& transaction, const sql::ChangeGrants& statement) {
  std::vector<Operation> operations;
  for (const auto& [object, user] : std::views::cartesian_product(statement.objects, statement.users)) {
    Operation& operation = operations.emplace_back();
    operation.set_label(statement.revoke ? "REVOKE" : "GRANT");
    catalog::pb::GrantChange& change = *operation.mutable_change_grant();
    change.set_user(user);
    change.set_revoke(statement.revoke);
    change.mutable_grant()->set_scope(Grant::LOCATION);
    change.mutable_grant()->set_name(FolderNamed(object.name));
    change.mutable_grant()->set_actions(statement.actions);
  }
  transaction.Stage(std::move(operations));
}

// The operations name the schemas and not their tables, which the catalog finds when it applies the commit.
void RevokeOnAllTables(Transaction& transaction, const sql::ChangeGrants& statement) {
  std::vector<Operation> operations;
  const catalog::Rights rights = transaction.rights();
  for (const catalog::TableName& name : ObjectsOf(transaction, statement)) {
    const auto live = transaction.Find(name);
    if (live && live->definition().id != 0) rights.Require(catalog::pb::ADMIN, live->definition());
    RevokeOnDropped(transaction, statement, NameTest(), live.get(), operations);
  }
  RevokeOnDropped(transaction, statement, std::bind_front(IsInSchemasOf, std::cref(statement)), nullptr, operations);
  for (const auto& [schema, user] : std::views::cartesian_product(statement.objects, statement.users)) {
    Operation& operation = operations.emplace_back();
    operation.set_label("REVOKE");
    catalog::pb::GrantChange& change = *operation.mutable_change_grant();
    change.set_user(user);
    change.set_revoke(true);
    change.mutable_grant()->set_name(Lowercase(schema.name));
    change.mutable_grant()->set_level(statement.level);
    change.mutable_grant()->set_actions(statement.actions);
  }
  transaction.Stage(std::move(operations));
}

// Gives each user or role that has a grant on a table of the schema, or on a column of one, with such a table's name.
std::map<std::string, std::string> GranteesOfTablesIn(const std::string& schema, catalog::Snapshot& snapshot) {
  std::map<std::string, std::string> grantees;
  std::map<catalog::TableId, std::string> tables;
  for (const catalog::TableDefinition& table : snapshot.ListObjects(snapshot.now())) {
    if (Lowercase(table.name.schema) != schema || table.kind == catalog::pb::SCHEMA) continue;
    const std::string name = catalog::DisplayName(table.name);
    if (table.id != 0) tables[table.id] = name;
    for (const auto& [user, grant] : catalog::NewGrantsOn(table)) grantees[user] = name;
  }
  for (const auto users = snapshot.users(); const catalog::pb::User* user : users->Unordered()) {
    for (const Grant& grant : user->grants()) {
      if (tables.contains(grant.table_id())) grantees[user->name()] = tables.at(grant.table_id());
    }
  }
  return grantees;
}

// In PostgreSQL, whoever loses USAGE also loses the tables that were granted to their other roles or to PUBLIC, and the
// members of a role lose their own. Those grants serve others too, so they cannot be taken along.
void RefuseIfTablesStayOpen(const std::string& schema, const std::vector<std::string>& revoked,
                            catalog::Snapshot& snapshot) {
  const std::map<std::string, std::string> grantees = GranteesOfTablesIn(schema, snapshot);
  if (grantees.empty()) return;
  for (const auto users = snapshot.users(); const catalog::pb::User* user : users->All()) {
    const auto roles = users->WithRoles(*user) | std::views::keys | std::ranges::to<std::vector>();
    const auto is_revoked = [&](const catalog::pb::User* role) { return std::ranges::contains(revoked, role->name()); };
    const auto has_schema = [&](const catalog::pb::User* role) {
      return catalog::LevelOf(*role, catalog::OnSchema(schema)) != catalog::pb::NONE;
    };
    if (user->admin() || std::ranges::none_of(roles, is_revoked) || std::ranges::any_of(roles, has_schema)) continue;
    for (const catalog::pb::User* role : roles) {
      if (!grantees.contains(role->name())) continue;
      throw Error(
          sqlstate::kNotSupported,
          "every user has USAGE, so \"{}\" would keep table \"{}\" through the grant to \"{}\"; revoke that first, "
          "or write REVOKE READ ON SCHEMA, which takes only the grants on the schema itself",
          user->name(), grantees.at(role->name()), role->name());
    }
  }
}

// Everyone has USAGE, so the nearest thing to taking it is to take the grants that it makes usable.
void EndUsage(Transaction& transaction, sql::ChangeGrants statement) {
  statement.ends_usage = false;
  StageAccessChange(transaction, statement);
  statement.scope = Grant::TABLE;
  statement.actions = 0;
  statement.all_tables = true;
  StageAccessChange(transaction, statement);
  for (const catalog::TableName& schema : statement.objects)
    RefuseIfTablesStayOpen(schema.name, statement.users, *transaction.snapshot());
}

// This is one thing that a revocation names, by the grants that cover it.
struct Revoked {
  bool IsCoveredBy(const Grant& held) const {
    if (held.table_id() != 0) return tables.contains(held.table_id());
    if (held.scope() != scope) return false;
    return scope == Grant::LOCATION ? name.starts_with(held.name()) || held.name().starts_with(name)
                                    : held.name() == name;
  }

  Grant::Scope scope;
  std::string name;                                // For a table, this is its schema.
  std::map<catalog::TableId, std::string> tables;  // These have their names.
};

Revoked RevokedAs(const Transaction& transaction, const sql::ChangeGrants& revocation,
                  const catalog::TableName& object) {
  if (revocation.scope == Grant::LOCATION) return {Grant::LOCATION, FolderNamed(object.name)};
  if (revocation.scope != Grant::TABLE) return {revocation.scope, Lowercase(object.name)};
  Revoked revoked{Grant::SCHEMA, Lowercase(object.name)};
  if (revocation.all_tables) {
    for (const auto& table : transaction.snapshot()->ListObjects(transaction.snapshot()->now())) {
      if (Lowercase(table.name.schema) == revoked.name) revoked.tables[table.id] = catalog::DisplayName(table.name);
    }
    return revoked;
  }
  const auto table = transaction.Find(object);
  if (!table) return {Grant::SCHEMA};
  const catalog::TableDefinition& found = table->definition();
  return {Grant::SCHEMA, Lowercase(found.name.schema), {{found.id, catalog::DisplayName(found.name)}}};
}

// Whether `held` gives some of what the statement has revoked.
bool StillGives(const Grant& held, const sql::ChangeGrants& revocation) {
  if (held.scope() == Grant::COLUMN && !revocation.columns.empty()) return false;  // It may be of another column.
  return (revocation.level != catalog::pb::NONE && held.level() >= revocation.level) ||
         (revocation.actions & held.actions()) != 0 || (revocation.actions != 0 && held.level() >= catalog::pb::WRITE);
}

}  // namespace

std::vector<std::string> NoticesOfWiderGrants(const Transaction& transaction, const sql::ChangeGrants& revocation) {
  const auto users = transaction.snapshot()->users();
  std::set<std::string> notices;
  for (const catalog::TableName& object : revocation.objects) {
    const Revoked revoked = RevokedAs(transaction, revocation, object);
    for (const std::string& user : revocation.users) {
      for (const auto& [role, since] : users->WithRoles(users->Require(user))) {
        for (const Grant& held : role->grants()) {
          if (!revoked.IsCoveredBy(held) || !StillGives(held, revocation)) continue;
          const bool is_of_table = held.table_id() != 0;
          notices.insert(fmt::format("\"{}\" still has that through a grant{} on {} \"{}\"; revoke that too", user,
                                     role->name() == user ? "" : fmt::format(" to \"{}\"", role->name()),
                                     is_of_table ? "table" : Lowercase(Grant::Scope_Name(held.scope())),
                                     is_of_table ? revoked.tables.at(held.table_id()) : held.name()));
        }
      }
    }
  }
  return {notices.begin(), notices.end()};
}

void StageAccessChange(Transaction& transaction, const sql::ChangeUser& statement) {
  const UserChange& change = statement.change;
  const bool exists = transaction.snapshot()->users()->Find(change.name()) != nullptr ||
                      (change.has_setting() && change.name() == catalog::kAdminUser);
  if (statement.optional && exists == (change.verb() == UserChange::CREATE)) return;
  Operation operation;
  operation.set_label(UserChange::Verb_Name(change.verb()) + (change.name().empty() ? " DATABASE" : " USER"));
  *operation.mutable_change_user() = change;
  if (statement.password) operation.mutable_change_user()->set_verifier(VerifierOf(*statement.password));
  transaction.Stage({operation});
}

void StageAccessChange(Transaction& transaction, const sql::ChangeGrants& statement) {
  if (statement.scope == Grant::LOCATION) return StageOnLocations(transaction, statement);
  if (statement.ends_usage) return EndUsage(transaction, statement);
  if (statement.revoke && statement.all_tables && !ChangesNothing(statement)) {
    if (statement.columns.empty()) return RevokeOnAllTables(transaction, statement);
    // Columns are found by name at the snapshot, so this would miss a grant that commits after that.
    transaction.NoteRightsRead();
  }
  std::vector<Operation> operations;
  for (const catalog::TableName& object : ObjectsOf(transaction, statement)) {
    Operation operation;
    operation.set_label(statement.revoke ? "REVOKE" : "GRANT");
    catalog::pb::GrantChange& change = *operation.mutable_change_grant();
    change.set_revoke(statement.revoke);
    change.mutable_grant()->set_scope(statement.scope);
    change.mutable_grant()->set_level(statement.level);
    change.mutable_grant()->set_actions(statement.actions);
    if (statement.scope == Grant::TABLE) {
      const auto live = transaction.Find(object);
      const std::vector names = live ? std::vector{live->definition().name} : transaction.Candidates(object);
      const auto is_named = [&](const catalog::TableName& name) {
        return std::ranges::contains(names, catalog::KeyOf(name), catalog::KeyOf);
      };
      if (statement.revoke &&
          RevokeOnDropped(transaction, statement, statement.all_tables ? NameTest() : is_named, live.get(),
                          operations) &&
          !live)
        continue;
      *operation.mutable_table() = RefOf(live ? live->definition() : transaction.Require(object));
    } else {
      change.mutable_grant()->set_name(object.name);
    }
    const auto add_for_users = [&] {
      for (const std::string& user : statement.users) {
        change.set_user(user);
        operations.push_back(operation);
      }
    };
    if (statement.columns.empty()) add_for_users();
    for (const std::string& name : statement.columns) {
      const catalog::TableDefinition table = transaction.Require(object);
      std::set<catalog::ColumnId> columns =
          statement.revoke ? DroppedColumnsCalled(name, table, transaction.committed()) : std::set<catalog::ColumnId>();
      if (columns.empty() || catalog::OriginsByName(table).contains(Lowercase(name)))
        columns.insert(IdOfColumn(table, name));
      for (const catalog::ColumnId column : columns) {
        *change.mutable_grant() = catalog::OnColumn(table.id, column);
        change.mutable_grant()->set_level(statement.level);
        add_for_users();
      }
    }
  }
  if (statement.revoke && statement.all_tables && !ChangesNothing(statement))
    RevokeOnDropped(transaction, statement, std::bind_front(IsInSchemasOf, std::cref(statement)), nullptr, operations);
  transaction.Stage(std::move(operations));
}

void StageAccessChange(Transaction& transaction, const sql::ChangeRoles& statement) {
  std::vector<Operation> operations;
  for (const auto& [role, user] : std::views::cartesian_product(statement.roles, statement.users)) {
    Operation& operation = operations.emplace_back();
    operation.set_label(statement.revoke ? "REVOKE" : "GRANT");
    operation.mutable_change_role()->set_role(role);
    operation.mutable_change_role()->set_user(user);
    operation.mutable_change_role()->set_revoke(statement.revoke);
  }
  transaction.Stage(std::move(operations));
}

}  // namespace varve::coordinator
