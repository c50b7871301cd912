#include "coordinator/write/access_changes.h"

#include <ranges>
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
      *operation.mutable_table() = RefOf(TableOrView(transaction, object));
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
