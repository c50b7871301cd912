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

pb::RowRule Closed(const TableDefinition& table, std::string_view why) {
  pb::RowRule rule;
  rule.set_refusal(
      fmt::format("the last row policies of table \"{}\" {}, so its past needs ADMIN", table.name.name, why));
  return rule;
}

}  // namespace

Visibility::Visibility(Snapshot& snapshot, Version today, Rights rights)
    : snapshot_(snapshot), today_(today), rights_(std::move(rights)), lineages_(snapshot, today) {}

const Lineage* Visibility::LineageOf(TableId table) {
  const std::lock_guard lock(mutex_);
  return lineages_.Of(table);
}

std::vector<const Lineage*> Visibility::SuccessorsOf(TableId table, const Lineage& lineage) {
  if (lineage.last.fate.dropped == kNever) return {};
  std::set<TableId> ids(std::from_range, lineage.last.fate.successors);
  if (const auto own = table == lineage.last.id ? std::nullopt : snapshot_.FateOf(table, today_))
    ids.insert_range(own->successors);
  std::vector<const Lineage*> successors;
  for (const TableId id : ids) {
    const Lineage* other = LineageOf(id);
    if (!other || other->last.id != lineage.last.id) successors.push_back(other);
  }
  return successors;
}

// Below ADMIN, which could undrop it, grants on a dropped table rest once a new table has been given its name, or one
// that the user may not read has taken its place.
bool Visibility::GrantsRest(TableId table, const Lineage& lineage, Purpose purpose) {
  const auto is_closed = [&](const Lineage* other) { return !other || rights_.On(*other) == pb::NONE; };
  return purpose != Purpose::kKeepReading &&
         (lineage.last.fate.name_reused || std::ranges::any_of(SuccessorsOf(table, lineage), is_closed));
}

std::set<ColumnId> Visibility::OpenColumns(const TableDefinition& table, Version at, Purpose purpose) {
  if (rights_.is_admin()) return AllColumns(table);
  if (at >= today_ && rights_.OnTableIn(table.name.schema, table.id) != pb::NONE) return AllColumns(table);
  if (at >= today_ && rights_.ColumnsOf(table.id).empty()) return {};
  const Lineage* lineage = LineageOf(table.id);
  if (!lineage) return {};
  if (rights_.On(*lineage) == pb::ADMIN || ReadableFrom(table, *lineage, purpose) <= at) return AllColumns(table);

  std::set<ColumnId> open = GrantedColumns(table, *lineage, purpose);
  if (rights_.On(*lineage) == pb::NONE) return open;
  for (const DatedDefinition& later : snapshot_.DefinitionsOf(table.id, at, today_)) {
    if (ReadableFrom(*later.definition, *lineage, purpose) > later.last) continue;
    open.insert_range(SameColumns(table, *later.definition) | std::views::keys);
    if (open.size() == table.columns.size()) break;
  }
  return open;
}

Version Visibility::ReadableFrom(const TableDefinition& table, const Lineage& lineage, Purpose purpose) {
  const auto since = [&](const pb::Grant& then, const pb::Grant& today) {
    return rights_.On(today) == pb::NONE ? kNever : rights_.Since(then);
  };
  const Version by_schema = since(OnSchema(table.name.schema), OnSchema(lineage.last.fate.name.schema));
  if (GrantsRest(table.id, lineage, purpose)) return by_schema;
  return std::min(by_schema, since(OnTable(lineage.holder.id), OnTable(lineage.last.id)));
}

// Those that have grants of their own, which name them by the IDs that they have in the last definition.
std::set<ColumnId> Visibility::GrantedColumns(const TableDefinition& table, const Lineage& lineage, Purpose purpose) {
  std::set<ColumnId> granted = rights_.ColumnsOf(lineage.holder.id);
  std::erase_if(granted, [&](ColumnId id) {
    return std::max(rights_.Since(OnColumn(lineage.holder.id, id)), rights_.Since(OnColumn(lineage.last.id, id))) >=
           lineage.dropped;
  });
  if (granted.empty() || GrantsRest(table.id, lineage, purpose)) return {};
  const auto last_of = [&](const Lineage::Member& member) {
    const Version last = std::min(today_, member.fate.dropped - 1);
    const std::vector<DatedDefinition> kept = snapshot_.DefinitionsOf(member.id, last, last);
    return kept.empty() ? nullptr : kept.back().definition;
  };
  const auto holder = last_of(lineage.holder);
  const auto named = last_of(lineage.last);
  if (!holder || !named) return {};

  const auto columns = ColumnsByOrigin(table);
  std::set<ColumnId> open;
  for (const pb::Column& now : named->columns) {
    const auto then = columns.find(OriginOf(*holder, now.id()));
    if (!granted.contains(now.id()) || then == columns.end()) continue;
    if (purpose != Purpose::kRead || then->second->name() == now.name()) open.insert(then->second->id());
  }
  return open;
}

std::optional<pb::RowRule> Visibility::RuleOf(const TableDefinition& table, Version at) {
  if (rights_.is_admin()) return std::nullopt;
  const Lineage* lineage = at < today_ ? LineageOf(table.id) : nullptr;
  if (!lineage) return RuleFor(rights_, table);
  if (rights_.On(*lineage) == pb::ADMIN) return std::nullopt;
  const auto security = TodaysSecurity(snapshot_, today_, *lineage, table);
  if (!security) return Closed(table, "are no longer known");
  std::optional<pb::RowRule> rule = RuleFor(rights_, table, *security);
  for (const Lineage* successor : SuccessorsOf(table.id, *lineage)) {
    if (AsksMore(successor, table, rule)) return Closed(table, "are not those of the table that took its place");
  }
  return rule;
}

// No record pairs the columns of the two, so the successor's policies cannot be applied in the rule's stead.
bool Visibility::AsksMore(const Lineage* successor, const TableDefinition& table,
                          const std::optional<pb::RowRule>& rule) {
  if (successor && rights_.On(*successor) == pb::ADMIN) return false;
  const auto last = successor ? LastDefinition(snapshot_, today_, successor->last) : nullptr;
  const auto security = last ? TodaysSecurity(snapshot_, today_, *successor, *last) : std::nullopt;
  if (!security) return true;
  const auto asked = RuleFor(rights_, table, WithColumns(*security, Namesakes(*last, table)));
  return asked && !(rule && OpenSameRows(*rule, *asked));
}

bool Visibility::HidesRowsOf(TableId table) { return RuleOf({.id = table}, 0).has_value(); }

bool Visibility::OpensAnyVersion(TableId table) {
  if (rights_.is_admin()) return true;
  const Lineage* lineage = LineageOf(table);
  if (!lineage || rights_.On(*lineage) == pb::NONE) return false;
  if (lineage->dropped == kNever || rights_.On(*lineage) == pb::ADMIN) return true;
  return std::ranges::any_of(snapshot_.DefinitionsOf(table, 0, today_), [&](const DatedDefinition& dated) {
    return ReadableFrom(*dated.definition, *lineage, Purpose::kRead) <= dated.last;
  });
}

void Visibility::Refuse(const TableDefinition& table, Version at) {
  const Lineage* lineage = LineageOf(table.id);
  if (!lineage || rights_.On(*lineage) == pb::NONE) rights_.Refuse(pb::READ, table);
  throw Error(sqlstate::kNotAllowed,
              "permission denied: version {} of {} \"{}\" holds what was dropped before user \"{}\" got the grants of "
              "today, and needs ADMIN",
              at, KindName(table.kind), DisplayName(table.name), rights_.user_name());
}

}  // namespace varve::catalog
