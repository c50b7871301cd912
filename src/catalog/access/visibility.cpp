#include "catalog/access/visibility.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/tables/column_trail.h"
#include "catalog/tables/definition.h"

namespace varve::catalog {
namespace {

std::set<ColumnId> AllColumns(const TableDefinition& table) {
  return std::ranges::to<std::set>(table.columns | std::views::transform(&pb::Column::id));
}

// Below ADMIN, which could undrop it, grants on a dropped table rest once a new table has been given its name.
bool GrantsRest(const Lineage& lineage, Visibility::Purpose purpose) {
  return lineage.last.fate.name_reused && purpose != Visibility::Purpose::kKeepReading;
}

}  // namespace

Visibility::Visibility(Snapshot& snapshot, Version today, Rights rights)
    : snapshot_(snapshot), today_(today), rights_(std::move(rights)), lineages_(snapshot, today) {}

const Lineage* Visibility::LineageOf(TableId table) {
  const std::lock_guard lock(mutex_);
  return lineages_.Of(table);
}

std::set<ColumnId> Visibility::OpenColumns(const TableDefinition& table, Version at, Purpose purpose) {
  if (rights_.is_admin()) return AllColumns(table);
  if (at >= today_ && rights_.OnTableIn(table.name.schema, table.id) != pb::NONE) return AllColumns(table);
  if (at >= today_ && rights_.ColumnsOf(table.id).empty()) return {};
  const Lineage* lineage = LineageOf(table.id);
  if (!lineage) return {};
  if (rights_.On(*lineage) == pb::ADMIN || ReadableFrom(table, *lineage, purpose) <= at) return AllColumns(table);

  std::set<ColumnId> open = GrantedColumns(table, at, *lineage, purpose);
  if (rights_.On(*lineage) == pb::NONE) return open;
  ColumnTrail trail(table);
  for (const DatedDefinition& later : snapshot_.DefinitionsOf(table.id, at, today_)) {
    const std::vector<const pb::Column*> same = trail.StepTo(*later.definition);
    if (ReadableFrom(*later.definition, *lineage, purpose) > later.last) continue;
    for (const auto& [column, kept] : std::views::zip(table.columns, same)) {
      if (kept) open.insert(column.id());
    }
    if (open.size() == table.columns.size()) break;
  }
  return open;
}

Version Visibility::ReadableFrom(const TableDefinition& table, const Lineage& lineage, Purpose purpose) const {
  const auto since = [&](const pb::Grant& then, const pb::Grant& today) {
    return rights_.On(today) == pb::NONE ? kNever : rights_.Since(then);
  };
  const Version by_schema = since(OnSchema(table.name.schema), OnSchema(lineage.last.fate.name.schema));
  if (GrantsRest(lineage, purpose)) return by_schema;
  return std::min(by_schema, since(OnTable(lineage.holder.id), OnTable(lineage.last.id)));
}

// Those that have grants of their own, which name them by the IDs that they have in the last definition.
std::set<ColumnId> Visibility::GrantedColumns(const TableDefinition& table, Version at, const Lineage& lineage,
                                              Purpose purpose) {
  std::set<ColumnId> granted = rights_.ColumnsOf(lineage.holder.id);
  std::erase_if(granted, [&](ColumnId id) {
    return std::max(rights_.Since(OnColumn(lineage.holder.id, id)), rights_.Since(OnColumn(lineage.last.id, id))) >=
           lineage.dropped;
  });
  if (granted.empty() || GrantsRest(lineage, purpose)) return {};
  const std::vector<DatedDefinition> later = snapshot_.DefinitionsOf(table.id, std::min(at, today_), today_);
  if (later.empty()) return {};
  const Version last = std::min(today_, lineage.last.fate.dropped - 1);
  const std::vector<DatedDefinition> present = snapshot_.DefinitionsOf(lineage.last.id, last, last);
  if (present.empty()) return {};
  const TableDefinition& named = *present.back().definition;

  ColumnTrail trail(*later.back().definition);
  for (const DatedDefinition& earlier : later | std::views::reverse) trail.StepTo(*earlier.definition);
  std::set<ColumnId> open;
  for (const auto& [column, then] : std::views::zip(later.back().definition->columns, trail.StepTo(table))) {
    const auto now = std::ranges::find(named.columns, column.id(), &pb::Column::id);
    if (!then || !granted.contains(column.id()) || now == named.columns.end()) continue;
    if (purpose != Purpose::kRead || then->name() == now->name()) open.insert(then->id());
  }
  return open;
}

std::optional<pb::RowRule> Visibility::RuleOf(const TableDefinition& table, Version at) {
  if (rights_.is_admin()) return std::nullopt;
  const Lineage* lineage = at < today_ ? LineageOf(table.id) : nullptr;
  if (!lineage) return RuleFor(rights_, table);
  if (rights_.On(*lineage) == pb::ADMIN) return std::nullopt;
  return RuleFor(rights_, table, TodaysSecurity(snapshot_, today_, *lineage, table));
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
