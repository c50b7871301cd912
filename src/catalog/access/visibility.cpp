#include "catalog/access/visibility.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/tables/column_origins.h"
#include "catalog/tables/definition.h"

namespace varve::catalog {
namespace {

std::set<ColumnId> AllColumns(const TableDefinition& table) {
  return std::ranges::to<std::set>(table.columns | std::views::transform(&pb::Column::id));
}

pb::RowRule Closed(std::string refusal) {
  pb::RowRule rule;
  rule.set_refusal(std::move(refusal));
  return rule;
}

// Below ADMIN, the grants on a dropped table rest once a new table has been created under its last name.
bool GrantsRest(const Lineage& lineage, Visibility::Purpose purpose) {
  return purpose != Visibility::Purpose::kKeepReading && lineage.last.fate.name_reused;
}

// A tag may keep an early version of a dropped table long after its last one has been collected.
std::vector<DatedDefinition> WithLastDefinition(Snapshot& snapshot, TableId table, Version first, Version today) {
  std::vector<DatedDefinition> definitions = snapshot.DefinitionsOf(table, first, today);
  const std::optional<Fate> fate = definitions.empty() ? std::nullopt : snapshot.FateOf(table, today);
  if (fate && fate->remains && definitions.back().last < fate->dropped - 1)
    definitions.push_back({fate->remains->definition, fate->dropped - 1});
  return definitions;
}

}  // namespace

Visibility::Visibility(Snapshot& snapshot, Version today, Rights rights)
    : snapshot_(snapshot),
      today_(today),
      rights_(std::move(rights)),
      lineages_(snapshot, today),
      family_rule_(snapshot, today, rights_, lineages_) {}

const Lineage* Visibility::LineageOf(TableId table) {
  const std::lock_guard lock(mutex_);
  return lineages_.Of(table);
}

bool Visibility::IsGone(TableId table) {
  const Lineage* lineage = LineageOf(table);
  return lineage && lineage->last.fate.dropped != kNever;
}

std::optional<std::set<ColumnId>> Visibility::LimitOn(const pb::Grant& grant, const Past& past, Purpose purpose) {
  if (purpose == Purpose::kKeepReading) return std::nullopt;
  const std::lock_guard lock(mutex_);
  return family_rule_.ReadableColumns(past, rights_.FirstGiven(grant));
}

std::set<ColumnId> Visibility::OpenColumns(const TableDefinition& table, Version at, Purpose purpose) {
  if (rights_.is_admin()) return AllColumns(table);
  if (at >= today_ && rights_.OnTableIn(table.name.schema, table.id) != pb::NONE) return AllColumns(table);
  if (at >= today_ && rights_.ColumnsOf(table.id).empty()) return {};
  const Lineage* lineage = LineageOf(table.id);
  if (!lineage) return {};
  const Past past{table, at, *lineage};
  if (rights_.On(*lineage) == pb::ADMIN || ReadableFrom(past, table.name.schema, purpose) <= at)
    return AllColumns(table);

  std::set<ColumnId> open = GrantedColumns(past, purpose);
  if (rights_.On(*lineage) == pb::NONE) return open;
  for (const DatedDefinition& later : WithLastDefinition(snapshot_, table.id, at, today_)) {
    if (ReadableFrom(past, later.definition->name.schema, purpose) > later.last) continue;
    open.insert_range(SameColumns(table, *later.definition) | std::views::keys);
    if (open.size() == table.columns.size()) return open;
  }
  const Family family = snapshot_.FamilyOf(table.id, today_);
  if (!family.lost_columns.contains(table.id)) return open;
  const auto columns = ColumnsByOrigin(table);
  for (const auto& [lost, last] : *family.lost_columns.at(table.id)) {
    const auto& [schema, origin] = lost;
    if (columns.contains(origin) && last >= at && ReadableFrom(past, schema, purpose) <= last)
      open.insert(columns.at(origin)->id());
  }
  return open;
}

Version Visibility::ReadableFrom(const Past& past, const std::string& schema, Purpose purpose) {
  const auto since = [&](const pb::Grant& then, const pb::Grant& today) {
    const Version granted = rights_.On(today) == pb::NONE ? kNever : rights_.Since(then);
    return granted == kNever || LimitOn(then, past, purpose) ? kNever : granted;
  };
  const Lineage& lineage = past.lineage;
  const Version by_schema = since(OnSchema(schema), OnSchema(lineage.last.fate.name.schema));
  if (GrantsRest(lineage, purpose)) return by_schema;
  return std::min(by_schema, since(OnTable(lineage.holder.id), OnTable(lineage.last.id)));
}

// Those that have grants of their own, which name them by the IDs that they have in the last definition.
std::set<ColumnId> Visibility::GrantedColumns(const Past& past, Purpose purpose) {
  const Lineage& lineage = past.lineage;
  std::set<ColumnId> granted = rights_.ColumnsOf(lineage.holder.id);
  std::erase_if(granted, [&](ColumnId id) {
    return std::max(rights_.Since(OnColumn(lineage.holder.id, id)), rights_.Since(OnColumn(lineage.last.id, id))) >=
           lineage.dropped;
  });
  if (granted.empty() || GrantsRest(lineage, purpose)) return {};
  const auto holder = LastDefinition(snapshot_, today_, lineage.holder);
  const auto named = LastDefinition(snapshot_, today_, lineage.last);
  if (!holder || !named) return {};

  const auto columns = ColumnsByOrigin(past.table);
  std::set<ColumnId> open;
  for (const pb::Column& now : named->columns) {
    const auto then = columns.find(OriginOf(*holder, now.id()));
    if (!granted.contains(now.id()) || then == columns.end()) continue;
    if (purpose == Purpose::kRead && then->second->name() != now.name()) continue;
    const auto limit = LimitOn(OnColumn(lineage.holder.id, now.id()), past, purpose);
    if (!limit || limit->contains(then->second->id())) open.insert(then->second->id());
  }
  return open;
}

std::optional<pb::RowRule> Visibility::RuleOf(const TableDefinition& table, Version at) {
  if (rights_.is_admin()) return std::nullopt;
  const Lineage* lineage = at < today_ ? LineageOf(table.id) : nullptr;
  if (!lineage) return RuleFor(rights_, table);
  if (rights_.On(*lineage) == pb::ADMIN) return std::nullopt;
  const auto security = TodaysSecurity(snapshot_, today_, *lineage, table);
  if (!security) {
    return Closed(fmt::format("the last row policies of table \"{}\" are no longer known, so its past needs ADMIN",
                              table.name.name));
  }
  std::optional<pb::RowRule> rule = RuleFor(rights_, table, *security);
  const std::lock_guard lock(mutex_);
  if (auto refusal = family_rule_.RefusalByPolicies({table, at, *lineage}, rule)) return Closed(*std::move(refusal));
  return rule;
}

// It goes by the table's last version, under its last name.
bool Visibility::HidesRowsOf(TableId table) {
  if (rights_.is_admin()) return false;
  const Lineage* lineage = LineageOf(table);
  if (!lineage) return false;
  return RuleOf({.id = table, .name = lineage->last.fate.name}, std::min(today_, lineage->dropped) - 1).has_value();
}

bool Visibility::OpensAnyVersion(TableId table) {
  if (rights_.is_admin()) return true;
  const Lineage* lineage = LineageOf(table);
  if (!lineage || rights_.On(*lineage) == pb::NONE) return false;
  if (lineage->dropped == kNever || rights_.On(*lineage) == pb::ADMIN) return true;
  return std::ranges::any_of(WithLastDefinition(snapshot_, table, 0, today_), [&](const DatedDefinition& dated) {
    return ReadableFrom({*dated.definition, dated.last, *lineage}, dated.definition->name.schema, Purpose::kRead) <=
           dated.last;
  });
}

void Visibility::Refuse(const TableDefinition& table, Version at) {
  const Lineage* lineage = LineageOf(table.id);
  if (!lineage || rights_.On(*lineage) == pb::NONE) rights_.Refuse(pb::READ, table);
  // If the family is the cause, the version would be open to one who was already reading it.
  if (!lineage->last.fate.name_reused &&
      OpenColumns(table, at, Purpose::kKeepReading).size() > OpenColumns(table, at, Purpose::kReadChanges).size())
    throw Error(sqlstate::kNotAllowed, "permission denied: {}", FamilyRule::RefusalByGrants({table, at, *lineage}));
  if (lineage->last.fate.name_reused && !OpenColumns(table, at, Purpose::kKeepReading).empty()) {
    throw Error(
        sqlstate::kNotAllowed,
        "permission denied: version {} of {} \"{}\" needs ADMIN, because it was dropped and a new table was created "
        "under its last name. To keep a past open, rebuild with CREATE OR REPLACE",
        at, KindName(table.kind), DisplayName(table.name));
  }
  throw Error(sqlstate::kNotAllowed,
              "permission denied: version {} of {} \"{}\" holds what was dropped before user \"{}\" got the grants of "
              "today, and needs ADMIN",
              at, KindName(table.kind), DisplayName(table.name), rights_.user_name());
}

}  // namespace varve::catalog
