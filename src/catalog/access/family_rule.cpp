#include "catalog/access/family_rule.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "catalog/access/policies.h"
#include "catalog/access/protected_names.h"
#include "catalog/access/same_rows.h"
#include "catalog/tables/definition.h"

namespace varve::catalog {
namespace {

// It names no other table, since the user may have no right to know of it.
std::string Refusal(const FamilyRule::Past& past, std::string_view cause) {
  return fmt::format(
      "version {} of {} \"{}\" needs ADMIN, because {}. To keep a past open, rebuild with CREATE OR REPLACE, or give "
      "each "
      "table its own staging and backup names and the same rights again",
      past.at, KindName(past.table.kind), DisplayName(past.table.name), cause);
}

// These are the columns of the version whose names still mean the same throughout the family.
TableDefinition SteadyColumns(const FamilyRule::Past& past, const FamilyMarks& marks) {
  TableDefinition steady;
  for (const pb::Column& column : past.table.columns) {
    if (!marks.WasRenamedAfter(Lowercase(column.name()), past.at)) steady.columns.push_back(column);
  }
  return steady;
}

}  // namespace

FamilyRule::Demands* FamilyRule::DemandsOn(const Past& past) {
  const bool keeps_name =
      past.lineage.dropped == kNever && KeyOf(past.lineage.last.fate.name) == KeyOf(past.table.name);
  if (past.at >= today_ || keeps_name) return nullptr;
  if (!demands_.contains(past.table.id)) {
    const Family family = snapshot_.FamilyOf(past.table.id, today_);
    const auto demands = std::make_shared<Demands>(
        Demands{.holders = UnreadableHoldersIn(family), .stand_ins = family.stand_ins, .marks = family.marks});
    demands->unexamined.push_range(family.without_heir);
    demands_[past.table.id] = demands;
    for (const TableId member : family.members) demands_[member] = demands;
  }
  return demands_.at(past.table.id).get();
}

void FamilyRule::FindBinders(Demands& demands, Version at) {
  std::vector<Binder>& binders = demands.binders;
  for (; !demands.unexamined.empty() && demands.unexamined.top().first > at; demands.unexamined.pop()) {
    const auto [dropped, table] = demands.unexamined.top();
    std::optional<Binder> binder = AsBinder(table, dropped, demands.stand_ins.contains(table));
    if (!binder) continue;
    // Rebuilds give the same policies again and again. Two of a run are enough, as one may be the table that is read.
    const auto is_alike = [&](const Binder& later) { return BindAlike(later, *binder); };
    if (binders.size() < 2 || !std::all_of(binders.end() - 2, binders.end(), is_alike))
      binders.push_back(*std::move(binder));
  }
}

std::optional<FamilyRule::Binder> FamilyRule::AsBinder(TableId table, Version dropped, bool is_stand_in) {
  Binder unknown{table, dropped};
  const Lineage* lineage = lineages_.Of(table);
  if (!lineage) return unknown;  // It was forgotten just now, so its mark is not among the family's.
  if (lineage->last.id != table || (!is_stand_in && rights_.On(*lineage) == pb::ADMIN)) return std::nullopt;
  const auto last = LastDefinition(snapshot_, today_, lineage->last);
  if (!last) return unknown;
  if (!IsProtected(*last)) return std::nullopt;
  const auto security = TodaysSecurity(snapshot_, today_, *lineage, *last);
  return security ? Binder{table, dropped, last, *security} : unknown;
}

bool FamilyRule::BindAlike(const Binder& a, const Binder& b) const {
  if (!a.definition || !b.definition) return false;
  const auto of_a = RuleFor(rights_, *a.definition, a.security);
  const auto of_b = RuleFor(rights_, *a.definition, WithColumns(b.security, Namesakes(*b.definition, *a.definition)));
  return of_a && of_b && OpenSameRows(*of_a, *of_b, DatabaseZoneOf(rights_.users()));
}

std::vector<FamilyRule::Holder> FamilyRule::UnreadableHoldersIn(const Family& family) {
  std::vector<Holder> holders;
  for (const Family::Name& name : family.names) {
    if (name.last_holder == 0) continue;
    const Lineage* lineage = lineages_.Of(name.last_holder);
    if (lineage && rights_.On(*lineage) != pb::NONE) continue;
    Holder& holder = holders.emplace_back(name.key);
    if (!lineage) continue;  // It was forgotten just now, so its mark is not among the family's.
    holder.table = lineage->last.id;
    holder.dropped = lineage->last.fate.dropped;
    if (const auto last = LastDefinition(snapshot_, today_, lineage->last)) {
      const std::set<ColumnId> granted = rights_.ColumnsOf(holder.table);
      for (const pb::Column& column : last->columns) {
        if (granted.contains(column.id())) holder.readable.insert(Lowercase(column.name()));
      }
    }
    for (const auto& [table, left] : name.leavers) {
      if (const Lineage* leaver = lineages_.Of(table)) holder.left[leaver->last.id] = left;
    }
  }
  std::ranges::stable_sort(holders, std::greater(), &Holder::dropped);
  return holders;
}

std::optional<std::string> FamilyRule::RefusalByPolicies(const Past& past, const std::optional<pb::RowRule>& own) {
  Demands* demands = DemandsOn(past);
  if (!demands) return std::nullopt;
  if (past.at < demands->marks.closed_before)
    return Refusal(past, "a table that shared a name with it has expired, and its row policies are no longer known");
  FindBinders(*demands, past.at);
  const TableDefinition steady = demands->binders.empty() ? TableDefinition() : SteadyColumns(past, demands->marks);
  for (const Binder& binder : demands->binders) {
    if (binder.dropped <= past.at) break;
    if (binder.table == past.lineage.last.id) continue;
    if (own && binder.definition) {
      const auto asked =
          RuleFor(rights_, past.table, WithColumns(binder.security, Namesakes(*binder.definition, steady)));
      if (asked && OpenSameRows(*own, *asked, DatabaseZoneOf(rights_.users()))) continue;
    }
    return Refusal(past, "a table that is tied to it by a shared name has or had other row policies");
  }
  return std::nullopt;
}

std::optional<std::set<ColumnId>> FamilyRule::ReadableColumns(const Past& past, Version granted) {
  const TableId own = past.lineage.last.id;
  const Demands* demands = past.lineage.last.fate.dropped == kNever ? nullptr : DemandsOn(past);
  if (!demands) return std::nullopt;
  for (const auto& [schema, until] : demands->marks.forgotten_holders) {
    if (past.at < until && rights_.On(OnSchema(schema)) == pb::NONE) return std::set<ColumnId>();
  }
  std::optional<TableDefinition> open;
  for (const Holder& holder : demands->holders) {
    if (holder.dropped <= past.at || (open && open->columns.empty())) break;
    // Whoever gave the grant after the table had left this name did not mean it for that name.
    const bool was_left_before = holder.left.contains(own) && holder.left.at(own) <= granted;
    if (holder.table == own || (was_left_before && holder.name != KeyOf(past.table.name))) continue;
    if (!open) open = SteadyColumns(past, demands->marks);
    std::erase_if(open->columns,
                  [&](const pb::Column& column) { return !holder.readable.contains(Lowercase(column.name())); });
  }
  if (!open) return std::nullopt;
  return std::ranges::to<std::set>(open->columns | std::views::transform(&pb::Column::id));
}

std::string FamilyRule::RefusalByGrants(const Past& past) {
  return Refusal(past,
                 "it was dropped, and the user may not read the last table that had one of its names, or a name "
                 "that is tied to those by another table");
}

}  // namespace varve::catalog
