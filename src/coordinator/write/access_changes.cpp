#include "coordinator/write/access_changes.h"

#include <ranges>
#include <set>
#include "base/text.h"
#include "coordinator/write/column_changes.h"
#include "coordinator/write/operations.h"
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

catalog::TableDefinition TableOrView(const Transaction& transaction, const catalog::TableName& name) {
  const auto object = transaction.Find(name);
  return object ? object->definition() : transaction.Require(name);
}

// The dropped tables that its past shows, under any name that it or they have had.
std::set<catalog::TableId> PredecessorsOf(const catalog::TableDefinition& table, const Transaction& transaction) {
  std::set<std::string> names = {Lowercase(catalog::DisplayName(table.name))};
  std::set<catalog::TableId> live;
  live.insert_range(transaction.snapshot()->ListObjects(transaction.version()) |
                    std::views::transform(&catalog::TableDefinition::id));
  std::set<catalog::TableId> found;
  for (const catalog::HistoryEntry& entry : transaction.committed().History() | std::views::reverse) {
    if (entry.table_id == 0) continue;
    const std::string name = Lowercase(entry.table_name);
    if (!live.contains(entry.table_id) && names.contains(name)) found.insert(entry.table_id);
    if (entry.table_id == table.id || found.contains(entry.table_id)) names.insert(name);
  }
  return found;
}

// Each replaced table keeps grants of its own, by which its past is read.
void RevokeOnPredecessors(const Transaction& transaction, const sql::ChangeGrants& statement,
                          const catalog::TableDefinition& table, Operation operation,
                          std::vector<Operation>& operations) {
  const std::set<catalog::TableId> predecessors = PredecessorsOf(table, transaction);
  const auto users = transaction.snapshot()->users();
  for (const std::string& user : statement.users) {
    operation.mutable_change_grant()->set_user(user);
    for (Grant grant : users->Require(user).grants()) {
      if (!predecessors.contains(grant.table_id()) || (grant.scope() == Grant::TABLE && !statement.columns.empty()))
        continue;
      if (grant.scope() == Grant::COLUMN && statement.level != catalog::pb::READ) continue;
      grant.set_level(statement.level);
      *operation.mutable_change_grant()->mutable_grant() = grant;
      operations.push_back(operation);
    }
  }
}

}  // namespace

void StageAccessChange(Transaction& transaction, const sql::ChangeUser& statement) {
  const UserChange& change = statement.change;
  const bool exists = transaction.snapshot()->users()->Find(change.name()) != nullptr;
  if (statement.optional && exists == (change.verb() == UserChange::CREATE)) return;
  Operation operation;
  operation.set_label(UserChange::Verb_Name(change.verb()) + " USER");
  *operation.mutable_change_user() = change;
  if (statement.password) operation.mutable_change_user()->set_verifier(VerifierOf(*statement.password));
  transaction.Stage({operation});
}

void StageAccessChange(Transaction& transaction, const sql::ChangeGrants& statement) {
  std::vector<Operation> operations;
  for (const catalog::TableName& object : statement.objects) {
    Operation operation;
    operation.set_label(statement.revoke ? "REVOKE" : "GRANT");
    catalog::pb::GrantChange& change = *operation.mutable_change_grant();
    change.set_revoke(statement.revoke);
    change.mutable_grant()->set_scope(statement.scope);
    change.mutable_grant()->set_level(statement.level);
    if (statement.scope == Grant::TABLE) {
      const catalog::TableDefinition table = TableOrView(transaction, object);
      *operation.mutable_table() = RefOf(table);
      if (statement.revoke) RevokeOnPredecessors(transaction, statement, table, operation, operations);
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
      *change.mutable_grant() = catalog::OnColumn(table.id, IdOfColumn(table, name));
      change.mutable_grant()->set_level(statement.level);
      add_for_users();
    }
  }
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
