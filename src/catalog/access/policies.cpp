#include "catalog/access/policies.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"
#include "catalog/limits.h"
#include "catalog/tables/view_ties.h"
#include "catalog/view_sources.pb.h"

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

// No write changes the ties of a dropped table, so its sources are followed from their identities instead.
void FollowSource(pb::TableRef& tie, const IdentifiedSource& source, Snapshot& snapshot, Version today) {
  Lineages lineages(snapshot, today);
  const Lineage* lineage = source.table == 0 ? nullptr : lineages.Of(source.table);
  const auto heir = lineage ? LastDefinition(snapshot, today, lineage->last) : nullptr;
  if (!heir) return PointTie(tie, ViewTies::Dropped(0));
  PointTie(tie, lineage->last.fate.dropped == kNever ? ViewTies::Live(heir->name) : ViewTies::Dropped(heir->id));
  std::ranges::fill(*tie.mutable_columns(), "");
  FindLostColumns(tie, *heir, source.columns);
}

}  // namespace

std::vector<pb::Policy::Condition*> ConditionsOf(pb::Policy& policy) {
  std::vector<pb::Policy::Condition*> conditions;
  if (policy.has_old_rows()) conditions.push_back(policy.mutable_old_rows());
  if (policy.has_new_rows()) conditions.push_back(policy.mutable_new_rows());
  return conditions;
}

std::set<uint64_t> RolesOf(const pb::Policy& policy) {
  std::set<uint64_t> roles(std::from_range, policy.role_ids());
  for (const pb::Policy::Condition* condition : {&policy.old_rows(), &policy.new_rows()}) {
    if (pb::ViewSources found; found.ParseFromString(condition->found()))
      roles.insert_range(found.roles() | std::views::transform(&pb::ViewSources::Role::id));
  }
  return roles;
}

bool AreSame(const google::protobuf::MessageLite& a, const google::protobuf::MessageLite& b) {
  return &a == &b || a.SerializeAsString() == b.SerializeAsString();
}

std::shared_ptr<const TableDefinition> LastDefinition(Snapshot& snapshot, Version today, const Lineage::Member& table) {
  if (table.fate.dropped != kNever) return table.fate.remains ? table.fate.remains->definition : nullptr;
  std::vector<DatedDefinition> kept = snapshot.DefinitionsOf(table.id, today, today);
  if (kept.empty()) kept = snapshot.DefinitionsOf(table.id, today, kStaged);
  return kept.empty() ? nullptr : kept.back().definition;
}

bool HaveSameRule(const TableDefinition& a, const TableDefinition& b) {
  return a.options.has_row_rule() == b.options.has_row_rule() && AreSame(a.options.row_rule(), b.options.row_rule());
}

std::string DatabaseZoneOf(const Users& users) {
  const auto defaults = users.DefaultsFor("");
  const auto zone = defaults.find("timezone");
  return zone == defaults.end() ? "UTC" : zone->second;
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

void DateNewConditions(pb::RowSecurity& security, Version version) {
  for (pb::Policy& policy : *security.mutable_policies()) {
    for (pb::Policy::Condition* condition : ConditionsOf(policy)) {
      pb::ViewSources found;
      if (!found.ParseFromString(condition->found()) || !found.has_made_by() || found.made_by() != 0) continue;
      found.set_made_by(version);
      condition->set_found(found.SerializeAsString());
    }
  }
}

pb::RowSecurity WithColumns(pb::RowSecurity security, const ColumnPairs& pairs) {
  for (pb::Policy& policy : *security.mutable_policies()) {
    for (pb::Policy::Condition* condition : ConditionsOf(policy)) {
      for (ColumnId& id : *condition->mutable_columns()) id = pairs.contains(id) ? pairs.at(id) : 0;
    }
  }
  return security;
}

std::vector<pb::TableRef*> TiedSourcesOf(pb::RowSecurity& security) {
  std::vector<pb::TableRef*> ties;
  for (pb::Policy& policy : *security.mutable_policies()) {
    for (pb::Policy::Condition* condition : ConditionsOf(policy)) {
      for (pb::TableRef& source : *condition->mutable_sources()) {
        if (!source.columns().empty()) ties.push_back(&source);
      }
    }
  }
  return ties;
}

std::optional<pb::RowSecurity> TodaysSecurity(Snapshot& snapshot, Version today, const Lineage& lineage,
                                              const TableDefinition& table) {
  const auto heir = LastDefinition(snapshot, today, lineage.last);
  if (!heir) return std::nullopt;
  pb::RowSecurity security = heir->options.row_security();
  if (security.policies().empty()) return security;
  if (const auto& remains = lineage.last.fate.remains) {
    const std::vector<pb::TableRef*> ties = TiedSourcesOf(security);
    VARVE_CHECK(ties.size() == remains->sources.size());
    for (const auto& [tie, source] : std::views::zip(ties, remains->sources))
      FollowSource(*tie, source, snapshot, today);
  }
  return WithColumns(std::move(security), SameColumns(*heir, table));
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
    // DROP ROLE heeds only live tables, and up to 0.3.0 it heeded none. Nobody can tell whom the policy should
    // restrict.
    if (policy.is_restrictive() &&
        std::ranges::any_of(policy.role_ids(), [&](uint64_t id) { return rights.users().WasDropped(id); })) {
      rule.set_refusal(fmt::format("policy \"{}\" of table \"{}\" restricts a role that was dropped; alter or drop it",
                                   policy.name(), table.name.name));
    }
    const auto applies = [&](uint64_t id) {
      return policy.is_restrictive() ? rights.IsRestrictedAs(id) : rights.HasRoleWithId(id);
    };
    if (std::ranges::any_of(policy.role_ids(), applies)) AddToRule(rule, policy, table);
  }
  return rule;
}

void AddToRule(pb::RowRule& rule, const pb::Policy& policy, const TableDefinition& table) {
  for (pb::Policy::Condition* condition : ConditionsOf(*rule.add_policies() = policy)) {
    for (auto [column, name] : std::views::zip(*condition->mutable_columns(), condition->column_names()))
      column = PlaceIn(rule, table, column, name);
  }
}

void RequireObeyed(const pb::Operation& operation, const TableDefinition& table, const Rights& rights, uint32_t rules) {
  std::optional<pb::RowRule> rule = RuleFor(rights, table);
  if (!rule) return;
  if (rules <= 3) rule->clear_refusal();  // Up to 0.3.0, a rule had none.
  if (operation.has_truncate()) RefuseUnderPolicies("truncate", table);
  if (operation.has_restore()) RefuseUnderPolicies("restore", table);
  if (!operation.has_obeyed() || !AreSame(operation.obeyed(), *rule)) RefuseChangedPolicies(table);
}

void RefuseUnderPolicies(std::string_view verb, const TableDefinition& table) {
  throw Error(sqlstate::kNotAllowed, "permission denied: row policies apply, so it takes ADMIN to {} table \"{}\"",
              verb, DisplayName(table.name));
}

void RefuseToDropRole(std::string_view role, const pb::Policy& policy, const TableDefinition& table) {
  throw Error(sqlstate::kDependentObjects, "policy \"{}\" of table \"{}\" names \"{}\"; alter or drop it first",
              policy.name(), DisplayName(table.name), role);
}

void RefuseChangedPolicies(const TableDefinition& table) {
  throw Error(sqlstate::kWriteConflict, "the row policies of table \"{}\" changed meanwhile; run the transaction again",
              DisplayName(table.name));
}

}  // namespace varve::catalog
