#include "catalog/tables/view_ties.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/text.h"

namespace varve::catalog {

std::vector<pb::TableRef*> TiesOf(TableDefinition& object) {
  std::vector<pb::TableRef*> ties;
  for (const pb::TableRef* tie : TiesOf(std::as_const(object))) ties.push_back(const_cast<pb::TableRef*>(tie));
  return ties;
}

std::vector<const pb::TableRef*> TiesOf(const TableDefinition& object) {
  std::vector<const pb::TableRef*> ties;
  const auto add = [&](const auto& sources) {
    ties.insert(ties.end(), sources.pointer_begin(), sources.pointer_end());
  };
  if (IsTied(object)) add(object.options.sources());
  for (const pb::Policy& policy : object.options.row_security().policies()) {
    add(policy.old_rows().sources());
    add(policy.new_rows().sources());
  }
  return ties;
}

std::vector<const pb::TableRef*> AllSourcesOf(const TableDefinition& object) {
  const auto& sources = object.options.sources();
  return sources.empty() ? TiesOf(object)
                         : std::vector<const pb::TableRef*>(sources.pointer_begin(), sources.pointer_end());
}

pb::TableRef ViewTies::Live(const TableName& name) {
  pb::TableRef source;
  source.set_schema(name.schema);
  source.set_name(name.name);
  return source;
}

pb::TableRef ViewTies::Dropped(TableId id) {
  pb::TableRef source;
  source.set_id(id);
  return source;
}

ViewTies::Key ViewTies::KeyFor(const pb::TableRef& source) {
  return {KeyOf({source.schema(), source.name()}), source.id()};
}

void ViewTies::Add(TableDefinition& object) {
  for (pb::TableRef* source : TiesOf(object)) sources_[KeyFor(*source)].push_back(source);
}

ViewTies::Sources ViewTies::Take(const pb::TableRef& source) {
  const Key key = KeyFor(source);
  auto found = sources_.extract(key);
  if (!found) return {};
  // Those of a replaced table were pointed elsewhere without being taken.
  std::erase_if(found.mapped(), [&](const pb::TableRef* one) { return KeyFor(*one) != key; });
  return std::move(found.mapped());
}

void ViewTies::Point(const Sources& sources, const pb::TableRef& to) {
  for (pb::TableRef* source : sources) {
    PointTie(*source, to);
    sources_[KeyFor(to)].push_back(source);
  }
}

void TiedViews::Add(const TableDefinition& object) {
  for (const pb::TableRef* source : TiesOf(object))
    views_.emplace(ViewTies::KeyFor(*source), KeyOf(object.name), object.id);
}

void TiedViews::Remove(const TableDefinition& object) {
  for (const pb::TableRef* source : TiesOf(object))
    views_.erase({ViewTies::KeyFor(*source), KeyOf(object.name), object.id});
}

std::vector<TableName> TiedViews::Of(const pb::TableRef& source) const {
  const ViewTies::Key key = ViewTies::KeyFor(source);
  std::vector<TableName> names;
  for (const auto& [read, name, id] : std::ranges::subrange(views_.lower_bound({key, {}, 0}), views_.end())) {
    if (read != key) break;
    names.push_back({name.first, name.second});
  }
  return names;
}

void PointTie(pb::TableRef& source, const pb::TableRef& to) {
  source.set_schema(to.schema());
  source.set_name(to.name());
  source.set_id(to.id());
}

void FollowColumns(pb::TableRef& source, std::span<const pb::Column> before, std::span<const pb::Column> after) {
  std::map<ColumnId, std::string_view> by_id;
  for (const pb::Column& column : after) by_id[column.id()] = column.name();
  std::map<std::string, std::string_view> by_old_name;
  for (const pb::Column& column : before) by_old_name[Lowercase(column.name())] = by_id[column.id()];
  for (std::string& name : *source.mutable_columns()) name = by_old_name[Lowercase(name)];
}

void FollowColumns(pb::TableRef& source, const TableDefinition& before, const TableDefinition& after,
                   const ColumnPairs& pairs) {
  std::vector<pb::Column> renumbered = before.columns;
  for (pb::Column& column : renumbered) column.set_id(pairs.contains(column.id()) ? pairs.at(column.id()) : 0);
  FollowColumns(source, renumbered, after.columns);
}

std::vector<ColumnOrigin> OriginsOf(const pb::TableRef& tie, const TableDefinition& source) {
  const std::map<std::string, ColumnOrigin> by_name = OriginsByName(source);
  std::vector<ColumnOrigin> origins(tie.columns_size());
  for (const auto& lost : tie.lost_columns()) origins.at(lost.place()) = {lost.table(), lost.epoch(), lost.column()};
  for (auto [origin, name] : std::views::zip(origins, tie.columns())) {
    if (const auto found = by_name.find(Lowercase(name)); found != by_name.end()) origin = found->second;
  }
  return origins;
}

void FindLostColumns(pb::TableRef& tie, const TableDefinition& source, std::span<const ColumnOrigin> origins) {
  const auto by_origin = ColumnsByOrigin(source);
  std::set<std::string> names;
  for (const pb::Column& column : source.columns) names.insert(Lowercase(column.name()));
  tie.clear_lost_columns();
  for (auto [place, name, origin] : std::views::zip(std::views::iota(0), *tie.mutable_columns(), origins)) {
    if (origin.table == 0 || names.contains(Lowercase(name))) continue;
    if (const auto found = by_origin.find(origin); found != by_origin.end()) {
      name = found->second->name();
      continue;
    }
    pb::TableRef::LostColumn& lost = *tie.add_lost_columns();
    lost.set_place(place);
    lost.set_table(origin.table);
    lost.set_epoch(origin.epoch);
    lost.set_column(origin.column);
  }
}

const pb::TableRef* SameTie(const TableDefinition& object, int place, const TableDefinition& earlier) {
  if (IsTied(object)) return &earlier.options.sources(place);
  const auto conditions_of = [](const TableDefinition& table) {
    std::vector<const pb::Policy::Condition*> conditions;
    for (const pb::Policy& policy : table.options.row_security().policies())
      conditions.append_range(std::array{&policy.old_rows(), &policy.new_rows()});
    return conditions;
  };
  for (const pb::Policy::Condition* own : conditions_of(object)) {
    if (place >= own->sources_size()) {
      place -= own->sources_size();
      continue;
    }
    // What a condition found includes the version at which it was made.
    for (const pb::Policy::Condition* then : conditions_of(earlier)) {
      if (then->found() == own->found() && place < then->sources_size()) return &then->sources(place);
    }
    break;
  }
  return nullptr;
}

bool HaveSameSources(const TableDefinition& a, const TableDefinition& b) {
  const auto are_same = [](const pb::TableRef& x, const pb::TableRef& y) {
    return x.schema() == y.schema() && x.name() == y.name() && x.id() == y.id() &&
           std::ranges::equal(x.columns(), y.columns()) && x.lost_columns_size() == y.lost_columns_size();
  };
  if (a.kind != pb::TABLE) return std::ranges::equal(a.options.sources(), b.options.sources(), are_same);
  if (!a.options.has_row_security() && !b.options.has_row_security()) return true;
  return std::ranges::equal(TiesOf(a), TiesOf(b), [&](const auto* x, const auto* y) { return are_same(*x, *y); });
}

}  // namespace varve::catalog
