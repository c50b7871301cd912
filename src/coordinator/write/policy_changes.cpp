#include "coordinator/write/policy_changes.h"

#include <algorithm>

#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/tables/view_ties.h"
#include "coordinator/transaction/operations.h"

namespace varve::coordinator {
namespace {

using catalog::TableDefinition;
using catalog::pb::Policy;
using catalog::pb::RowSecurity;
using Verb = sql::ChangePolicy::Verb;

void Stage(Transaction& transaction, const TableDefinition& table, RowSecurity security, bool opens_rows = false) {
  if (!opens_rows && catalog::AreSame(security, table.options.row_security())) return;
  catalog::pb::Operation operation = NewOperation(table, "ALTER POLICY");
  operation.set_opens_rows(opens_rows);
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

// What the transaction has made of a committed table or view: itself, or the only one that continues its columns.
const TableDefinition* StagedHeir(const TableDefinition& committed, const std::vector<TableDefinition>& staged) {
  const auto own = std::ranges::find(staged, committed.id, &TableDefinition::id);
  if (own != staged.end()) return &*own;
  const auto continues = [&](const TableDefinition& table) {
    return table.id == 0 && !catalog::SameColumns(committed, table).empty();
  };
  return std::ranges::count_if(staged, continues) == 1 ? &*std::ranges::find_if(staged, continues) : nullptr;
}

// The ties have the names of the transaction's snapshot, and get those that it has staged since.
void FollowStagedSources(const Transaction& transaction, const std::vector<TableDefinition>& staged,
                         RowSecurity& security) {
  catalog::Snapshot& committed = transaction.committed();
  const std::vector<TableDefinition> live = committed.ListObjects(transaction.version());
  for (catalog::pb::TableRef* tie : catalog::TiedSourcesOf(security)) {
    const auto fate = catalog::IsDropped(*tie) ? committed.FateOf(tie->id(), transaction.version()) : std::nullopt;
    const auto named = std::ranges::find(live, catalog::KeyOf({tie->schema(), tie->name()}),
                                         [](const TableDefinition& object) { return catalog::KeyOf(object.name); });
    const TableDefinition* source = named != live.end() ? &*named : nullptr;
    if (fate && fate->remains) source = fate->remains->definition.get();
    if (source == nullptr) continue;
    const TableDefinition* heir = StagedHeir(*source, staged);
    catalog::PointTie(*tie, heir ? catalog::ViewTies::Live(heir->name) : catalog::ViewTies::Dropped(source->id));
    // The lists lack the columns that are closed to the user, who then cannot have changed any.
    if (heir && (heir->id != source->id || heir->columns_changed != source->columns_changed))
      catalog::FollowColumns(*tie, *source, *heir, catalog::SameColumns(*source, *heir));
  }
}

}  // namespace

void StagePolicyChange(Transaction& transaction, const TableDefinition& table, const sql::ChangePolicy& statement) {
  transaction.NotePoliciesRead(table.id);  // It may stage nothing.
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
  Stage(transaction, table, std::move(security), statement.verb == Verb::kDisable);
}

RowSecurity TodaysSecurity(Transaction& transaction, const TableDefinition& past) {
  catalog::Lineages lineages(transaction.committed(), transaction.version());
  const catalog::Lineage* lineage = lineages.Of(past.id);
  if (!lineage) return past.options.row_security();
  if (lineage->last.fate.dropped == catalog::kNever) transaction.NotePoliciesCopied(lineage->last.id);
  const std::vector<TableDefinition> staged = transaction.snapshot()->ListObjects(transaction.snapshot()->now());
  if (const auto heir = std::ranges::find(staged, lineage->last.id, &TableDefinition::id); heir != staged.end()) {
    return catalog::WithColumns(heir->options.row_security(), catalog::SameColumns(*heir, past));
  }
  auto security = catalog::TodaysSecurity(transaction.committed(), transaction.version(), *lineage, past);
  if (!security) security.emplace().set_is_enabled(true);
  if (!security->policies().empty()) FollowStagedSources(transaction, staged, *security);
  return *security;
}

void KeepPolicies(Transaction& transaction, const catalog::TableName& name, const TableDefinition* before,
                  RowSecurity of_source, const TableDefinition* restored) {
  const TableDefinition table = transaction.Require(name);
  const bool keeps_own = before != nullptr && before->options.has_row_security() &&
                         (before->options.row_security().is_enabled() || !of_source.is_enabled());
  RowSecurity security = std::move(of_source);
  if (keeps_own) {
    // A RESTORE may have changed ties to the table itself.
    security = catalog::WithColumns(
        (restored ? table : *before).options.row_security(),
        restored ? catalog::RestoredColumns(*before, *restored) : catalog::Namesakes(*before, table));
  }
  for (const Policy& policy : security.policies()) {
    if (Needs(policy, 0)) RefuseToLoseColumn(policy, table);
  }
  Stage(transaction, table, std::move(security));
}

bool PoliciesMayReadHeldRows(const Transaction& transaction, const TableDefinition& table) {
  if (transaction.held_rows().empty()) return false;
  const auto may_read = [&](const catalog::pb::TableRef& source) {
    const catalog::TableName name{source.schema(), source.name()};
    const auto found = catalog::IsDropped(source) ? nullptr : transaction.Find(name);
    const auto is_held = [&](const sql::RowBuffer& rows) { return KeyOf(rows.table().name) == KeyOf(name); };
    return !found || found->definition().kind != catalog::pb::TABLE || found->definition().options.has_row_rule() ||
           std::ranges::any_of(transaction.held_rows(), is_held);
  };
  return std::ranges::any_of(table.options.row_rule().policies(), [&](const Policy& policy) {
    const Policy::Condition& check = policy.has_new_rows() ? policy.new_rows() : policy.old_rows();
    const bool checks_inserts = policy.command() == Policy::ALL || policy.command() == Policy::INSERT;
    return checks_inserts && std::ranges::any_of(check.sources(), may_read);
  });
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
