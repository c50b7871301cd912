#include "coordinator/write/policy_changes.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/access/policies.h"
#include "coordinator/transaction/operations.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;
using catalog::pb::Policy;
using catalog::pb::RowSecurity;
using Verb = sql::ChangePolicy::Verb;

void Stage(Transaction& transaction, const TableDefinition& table, RowSecurity security) {
  if (catalog::AreSame(security, table.options.row_security())) return;
  catalog::pb::Operation operation = NewOperation(table, "ALTER POLICY");
  *operation.mutable_set_row_security() = std::move(security);
  transaction.Stage({operation});
}

bool Needs(const Policy& policy, catalog::ColumnId column) {
  return std::ranges::contains(policy.old_rows().columns(), column) ||
         std::ranges::contains(policy.new_rows().columns(), column);
}

[[noreturn]] void RefuseToLoseColumn(const Policy& policy, const TableDefinition& table) {
  throw Error(sqlstate::kDependentObjects,
              "policy \"{}\" needs a column that table \"{}\" would lack; drop the policy first", policy.name(),
              table.name.name);
}

}  // namespace

void StagePolicyChange(Transaction& transaction, const TableDefinition& table, const sql::ChangePolicy& statement) {
  RowSecurity security = table.options.row_security();
  auto& policies = *security.mutable_policies();
  const auto named = std::ranges::find(policies, statement.policy.name(), &Policy::name);
  if (statement.verb == Verb::kEnable || statement.verb == Verb::kDisable) {
    security.set_is_enabled(statement.verb == Verb::kEnable);
  } else if (statement.verb != Verb::kCreate && named == policies.end()) {
    if (statement.if_exists) return;
    throw Error(sqlstate::kUndefinedObject, "table \"{}\" has no policy \"{}\"", table.name.name,
                statement.policy.name());
  } else if (statement.verb == Verb::kDrop) {
    policies.erase(named);
  } else {
    Policy& policy = statement.verb == Verb::kCreate ? (*policies.Add() = statement.policy) : *named;
    if (!statement.new_name.empty()) policy.set_name(statement.new_name);
    if (statement.policy.has_old_rows()) *policy.mutable_old_rows() = statement.policy.old_rows();
    if (statement.policy.has_new_rows()) *policy.mutable_new_rows() = statement.policy.new_rows();
    if (!statement.roles.empty()) policy.clear_role_ids();
    for (const std::string& role : statement.roles)
      policy.add_role_ids(transaction.snapshot()->users()->Require(role).id());
    if (policy.role_ids().empty()) policy.add_role_ids(0);
    const bool makes_no_rows = policy.command() == Policy::SELECT || policy.command() == Policy::DELETE;
    if (policy.command() == Policy::INSERT ? policy.has_old_rows() : makes_no_rows && policy.has_new_rows()) {
      throw Error(sqlstate::kSyntaxError, "a policy for {} cannot have {}", Policy::Command_Name(policy.command()),
                  makes_no_rows ? "WITH CHECK" : "USING");
    }
  }
  Stage(transaction, table, std::move(security));
}

RowSecurity TodaysSecurity(const Transaction& transaction, const TableDefinition& past) {
  catalog::Lineages lineages(transaction.committed(), transaction.version());
  const catalog::Lineage* lineage = lineages.Of(past.id);
  if (!lineage) return past.options.row_security();
  const std::vector<TableDefinition> present = transaction.snapshot()->ListTables(transaction.snapshot()->now());
  const auto heir = std::ranges::find(present, lineage->last.id, &TableDefinition::id);
  return catalog::TodaysSecurity(transaction.committed(), transaction.version(), *lineage, past,
                                 heir == present.end() ? nullptr : std::make_shared<TableDefinition>(*heir));
}

void KeepPolicies(Transaction& transaction, const catalog::TableName& name, const TableDefinition* before,
                  RowSecurity of_source) {
  const TableDefinition table = transaction.Require(name);
  const bool keeps_own = before != nullptr && before->options.has_row_security() &&
                         (before->options.row_security().is_enabled() || !of_source.is_enabled());
  RowSecurity security = keeps_own ? catalog::SecurityThrough({before, &table}) : std::move(of_source);
  for (const Policy& policy : security.policies()) {
    if (Needs(policy, 0)) RefuseToLoseColumn(policy, table);
  }
  Stage(transaction, table, std::move(security));
}

void DropPoliciesOn(Transaction& transaction, const catalog::TableName& name, catalog::ColumnId column, bool cascade) {
  const TableDefinition table = transaction.Require(name);
  RowSecurity security = table.options.row_security();
  security.clear_policies();
  for (const Policy& policy : table.options.row_security().policies()) {
    if (!Needs(policy, column)) {
      *security.add_policies() = policy;
    } else if (!cascade) {
      RefuseToLoseColumn(policy, table);
    }
  }
  Stage(transaction, table, std::move(security));
}

}  // namespace varve::coordinator
