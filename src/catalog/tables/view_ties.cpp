#include "catalog/tables/view_ties.h"

#include <algorithm>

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
    source->set_schema(to.schema());
    source->set_name(to.name());
    source->set_id(to.id());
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

void FollowColumns(pb::TableRef& source, std::span<const pb::Column> before, std::span<const pb::Column> after) {
  std::map<ColumnId, std::string_view> by_id;
  for (const pb::Column& column : after) by_id[column.id()] = column.name();
  std::map<std::string, std::string_view> by_old_name;
  for (const pb::Column& column : before) by_old_name[Lowercase(column.name())] = by_id[column.id()];
  for (std::string& name : *source.mutable_columns()) name = by_old_name[Lowercase(name)];
}

bool HaveSameSources(const TableDefinition& a, const TableDefinition& b) {
  const auto are_same = [](const pb::TableRef& x, const pb::TableRef& y) {
    return x.schema() == y.schema() && x.name() == y.name() && x.id() == y.id() &&
           std::ranges::equal(x.columns(), y.columns());
  };
  if (a.kind == pb::VIEW) return std::ranges::equal(a.options.sources(), b.options.sources(), are_same);
  if (!a.options.has_row_security() && !b.options.has_row_security()) return true;
  return std::ranges::equal(TiesOf(a), TiesOf(b), [&](const auto* x, const auto* y) { return are_same(*x, *y); });
}

}  // namespace varve::catalog
