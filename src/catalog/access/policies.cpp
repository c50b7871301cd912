#include "catalog/access/policies.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"
#include "catalog/limits.h"
#include "catalog/tables/column_trail.h"

namespace varve::catalog {
namespace {

uint32_t PlaceIn(pb::RowRule& rule, const TableDefinition& table, ColumnId id, const std::string& name) {
  const auto known = std::ranges::find(rule.columns(), id, &pb::Column::id);
  if (id != 0 && known != rule.columns().end()) return known - rule.columns().begin();
  pb::Column& added = *rule.add_columns();
  added.set_name(name);
  if (const auto column = std::ranges::find(table.columns, id, &pb::Column::id); column != table.columns.end())
    added = *column;
  return rule.columns_size() - 1;
}

}  // namespace

std::vector<pb::Policy::Condition*> ConditionsOf(pb::Policy& policy) {
  std::vector<pb::Policy::Condition*> conditions;
  if (policy.has_old_rows()) conditions.push_back(policy.mutable_old_rows());
  if (policy.has_new_rows()) conditions.push_back(policy.mutable_new_rows());
  return conditions;
}

bool AreSame(const google::protobuf::MessageLite& a, const google::protobuf::MessageLite& b) {
  return &a == &b || a.SerializeAsString() == b.SerializeAsString();
}

bool HaveSameRule(const TableDefinition& a, const TableDefinition& b) {
  return a.options.has_row_rule() == b.options.has_row_rule() && AreSame(a.options.row_rule(), b.options.row_rule());
}

void CheckRowSecurity(const pb::RowSecurity& security) {
  const size_t bytes = security.ByteSizeLong();
  for (std::set<std::string_view> names; const pb::Policy& policy : security.policies()) {
    if (policy.name().size() > kMaxNameBytes || bytes > kMaxPolicyBytes) {
      throw Error(sqlstate::kLimitExceeded, "the policies of a table may take {} bytes, and a name {}", kMaxPolicyBytes,
                  kMaxNameBytes);
    }
    if (!names.insert(policy.name()).second)
      throw Error(sqlstate::kDuplicateObject, "the table already has a policy \"{}\"", policy.name());
  }
}

pb::RowSecurity SecurityThrough(const std::vector<const TableDefinition*>& definitions) {
  const TableDefinition& first = *definitions.front();
  pb::RowSecurity security = first.options.row_security();
  if (security.policies().empty()) return security;
  ColumnTrail trail(first);
  std::vector<const pb::Column*> last;
  for (const TableDefinition* next : definitions) last = trail.StepTo(*next);
  for (pb::Policy& policy : *security.mutable_policies()) {
    for (pb::Policy::Condition* condition : ConditionsOf(policy)) {
      for (ColumnId& id : *condition->mutable_columns()) {
        const size_t place = std::ranges::find(first.columns, id, &pb::Column::id) - first.columns.begin();
        id = place < last.size() && last[place] ? last[place]->id() : 0;
      }
    }
  }
  return security;
}

pb::RowSecurity TodaysSecurity(Snapshot& snapshot, Version today, const Lineage& lineage, const TableDefinition& table,
                               std::shared_ptr<const TableDefinition> governing) {
  const auto last_of = [&](TableId id, Version dropped) {
    const Version last = std::min(today, dropped - 1);
    std::vector<DatedDefinition> kept = snapshot.DefinitionsOf(id, last, last);
    if (kept.empty()) kept = snapshot.DefinitionsOf(id, last, kStaged);
    return kept.empty() ? nullptr : kept.back().definition;
  };
  if (!governing) governing = last_of(lineage.last.id, lineage.last.fate.dropped);
  if (!governing) governing = last_of(table.id, lineage.dropped);  // Its heir has left retention first.
  if (!governing) return table.options.row_security();
  std::vector<DatedDefinition> between;
  // Columns pass to another numbering by the names that they had at that step.
  if (governing->options.has_row_security() && NumberingOf(*governing) != NumberingOf(table)) {
    between = snapshot.DefinitionsOf(table.id, table.epoch, today);
    if (governing->id != table.id) between.append_range(snapshot.DefinitionsOf(governing->id, 0, today));
  }
  std::vector<const TableDefinition*> steps = {governing.get()};
  for (const DatedDefinition& earlier : between | std::views::reverse) steps.push_back(earlier.definition.get());
  steps.push_back(&table);
  return SecurityThrough(steps);
}

std::optional<pb::RowRule> RuleFor(const Rights& rights, const TableDefinition& table) {
  const pb::RowSecurity& security = table.options.row_security();
  if (!security.is_enabled() || rights.OnTableIn(table.name.schema, table.id) == pb::ADMIN) return std::nullopt;
  return RuleFor(rights, table, security);
}

std::optional<pb::RowRule> RuleFor(const Rights& rights, const TableDefinition& table,
                                   const pb::RowSecurity& security) {
  if (!security.is_enabled()) return std::nullopt;
  pb::RowRule rule;
  for (const pb::Policy& policy : security.policies()) {
    if (std::ranges::none_of(policy.role_ids(), [&](uint64_t id) { return rights.HasRoleWithId(id); })) continue;
    for (pb::Policy::Condition* condition : ConditionsOf(*rule.add_policies() = policy)) {
      for (auto [column, name] : std::views::zip(*condition->mutable_columns(), condition->column_names()))
        column = PlaceIn(rule, table, column, name);
    }
  }
  return rule;
}

void RequireObeyed(const pb::Operation& operation, const TableDefinition& table, const Rights& rights) {
  const std::optional<pb::RowRule> rule = RuleFor(rights, table);
  if (!rule) return;
  if (operation.has_truncate()) RefuseUnderPolicies("truncate", table);
  if (operation.has_restore()) RefuseUnderPolicies("restore", table);
  if (!operation.has_obeyed() || !AreSame(operation.obeyed(), *rule)) RefuseChangedPolicies(table);
}

void RefuseUnderPolicies(std::string_view verb, const TableDefinition& table) {
  throw Error(sqlstate::kNotAllowed, "permission denied: row policies apply, so it takes ADMIN to {} table \"{}\"",
              verb, DisplayName(table.name));
}

void RefuseChangedPolicies(const TableDefinition& table) {
  throw Error(sqlstate::kWriteConflict, "the row policies of table \"{}\" changed meanwhile; run the transaction again",
              DisplayName(table.name));
}

}  // namespace varve::catalog
