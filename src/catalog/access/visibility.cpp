#include "catalog/access/visibility.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/access/policies.h"
#include "catalog/access/same_rows.h"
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
    : snapshot_(snapshot),
      today_(today),
      rights_(std::move(rights)),
      lineages_(snapshot, today),
      successors_(snapshot, today, lineages_) {}

const Lineage* Visibility::LineageOf(TableId table) {
  const std::lock_guard lock(mutex_);
  return lineages_.Of(table);
}

Successors::Found Visibility::SuccessorsOf(TableId table, Version at) {
  const std::lock_guard lock(mutex_);
  return successors_.Of(table, at);
}

// Below ADMIN, grants on a table rest once a new table has the name under which it was dropped, or the user may not
// read a successor.
bool Visibility::GrantsRest(TableId table, Version at, const Lineage& lineage, Purpose purpose) {
  const auto is_closed = [&](const Successor& other) {
    return !other.lineage ||
           (rights_.Since(OnTable(lineage.holder.id)) < other.grants_before && rights_.On(*other.lineage) == pb::NONE);
  };
  return purpose != Purpose::kKeepReading &&
         (lineage.last.fate.name_reused ||
          std::ranges::any_of(SuccessorsOf(table, at) | std::views::values, is_closed));
}

std::set<ColumnId> Visibility::ReadableIn(const Successor& successor, const TableDefinition& table) {
  if (!successor.lineage) return {};
  const Lineage& other = *successor.lineage;
  if (rights_.On(other) != pb::NONE) return AllColumns(table);
  const auto last = LastDefinition(snapshot_, today_, other.last);
  if (!last) return {};
  const std::set<ColumnId> granted = rights_.ColumnsOf(other.last.id);
  std::set<ColumnId> readable;
  for (const auto& [later, earlier] : ContinuedColumns(*last, table, successor.links)) {
    if (granted.contains(later)) readable.insert(earlier);
  }
  return readable;
}

std::set<ColumnId> Visibility::OpenColumns(const TableDefinition& table, Version at, Purpose purpose) {
  if (rights_.is_admin()) return AllColumns(table);
  if (at >= today_ && rights_.OnTableIn(table.name.schema, table.id) != pb::NONE) return AllColumns(table);
  if (at >= today_ && rights_.ColumnsOf(table.id).empty()) return {};
  const Lineage* lineage = LineageOf(table.id);
  if (!lineage) return {};
  if (rights_.On(*lineage) == pb::ADMIN || ReadableFrom(table, at, *lineage, purpose) <= at) return AllColumns(table);

  std::set<ColumnId> open = GrantedColumns(table, at, *lineage, purpose);
  if (rights_.On(*lineage) == pb::NONE) return open;
  for (const DatedDefinition& later : snapshot_.DefinitionsOf(table.id, at, today_)) {
    if (ReadableFrom(*later.definition, at, *lineage, purpose) > later.last) continue;
    open.insert_range(SameColumns(table, *later.definition) | std::views::keys);
    if (open.size() == table.columns.size()) break;
  }
  return open;
}

Version Visibility::ReadableFrom(const TableDefinition& table, Version at, const Lineage& lineage, Purpose purpose) {
  const auto since = [&](const pb::Grant& then, const pb::Grant& today) {
    return rights_.On(today) == pb::NONE ? kNever : rights_.Since(then);
  };
  const Version by_schema = since(OnSchema(table.name.schema), OnSchema(lineage.last.fate.name.schema));
  if (GrantsRest(table.id, at, lineage, purpose)) return by_schema;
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
  const bool may_rest = purpose != Purpose::kKeepReading;
  if (granted.empty() || (may_rest && lineage.last.fate.name_reused)) return {};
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
  if (!may_rest) return open;
  for (const Successor& successor : SuccessorsOf(table.id, at) | std::views::values) {
    const auto is_bound = [&](ColumnId id) {
      return rights_.Since(OnColumn(lineage.holder.id, id)) < successor.grants_before;
    };
    if (std::ranges::none_of(granted, is_bound)) continue;
    const std::set<ColumnId> readable = ReadableIn(successor, table);
    std::erase_if(open, [&](ColumnId id) { return !readable.contains(id); });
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
  for (const Successor& successor : SuccessorsOf(table.id, at) | std::views::values) {
    if (AsksMore(successor, table, rule)) return Closed(table, "are not those of a later table of one of its names");
  }
  return rule;
}

bool Visibility::AsksMore(const Successor& successor, const TableDefinition& table,
                          const std::optional<pb::RowRule>& rule) {
  const Lineage* other = successor.lineage;
  if (other && rights_.On(*other) == pb::ADMIN) return false;
  const auto last = other ? LastDefinition(snapshot_, today_, other->last) : nullptr;
  const auto security = last ? TodaysSecurity(snapshot_, today_, *other, *last) : std::nullopt;
  if (!security) return true;
  const auto asked = RuleFor(rights_, table, WithColumns(*security, ContinuedColumns(*last, table, successor.links)));
  return asked && !(rule && OpenSameRows(*rule, *asked, DatabaseZoneOf(rights_.users())));
}

bool Visibility::HidesRowsOf(TableId table) { return RuleOf({.id = table}, today_ - 1).has_value(); }

bool Visibility::OpensAnyVersion(TableId table) {
  if (rights_.is_admin()) return true;
  const Lineage* lineage = LineageOf(table);
  if (!lineage || rights_.On(*lineage) == pb::NONE) return false;
  if (lineage->dropped == kNever || rights_.On(*lineage) == pb::ADMIN) return true;
  return std::ranges::any_of(snapshot_.DefinitionsOf(table, 0, today_), [&](const DatedDefinition& dated) {
    return ReadableFrom(*dated.definition, dated.last, *lineage, Purpose::kRead) <= dated.last;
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
