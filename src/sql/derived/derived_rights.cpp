#include "sql/derived/derived_rights.h"

#include <algorithm>

#include "base/text.h"
#include "catalog/access/open_tables.h"
#include "catalog/state/tables_looked_up.h"
#include "sql/derived/copy_order.h"
#include "sql/derived/summary.pb.h"

namespace varve::sql {
namespace {

void Add(const auto& look_up, const std::string& column, LookedUpColumns& columns) {
  columns.insert({catalog::KeyOf({look_up.schema(), look_up.table()}), Lowercase(column)});
}

void AddAll(const pb::Summary::LookUp& look_up, LookedUpColumns& columns) {
  Add(look_up, look_up.key(), columns);
  for (const std::string& column : look_up.columns()) Add(look_up, column, columns);
  for (const pb::Summary::LookUp& next : look_up.further()) {
    Add(look_up, next.from(), columns);
    AddAll(next, columns);
  }
}

}  // namespace

bool LookedUpColumn::Frozen::IsIn(const catalog::TableDefinition& definition) const {
  return definition.id == table && definition.epoch == epoch &&
         std::ranges::contains(definition.columns, column, &catalog::pb::Column::id);
}

LookedUpColumns ColumnsLookedUpBy(const catalog::pb::DerivedDefinition& definition) {
  LookedUpColumns columns;
  if (definition.kind() == catalog::pb::DerivedDefinition::SORTED_COPY) {
    for (const pb::CopySpec spec = SpecOfCopy(definition); const pb::Attribute& attribute : spec.order()) {
      for (const pb::Attribute::LookUp& step : attribute.look_ups()) {
        Add(step, step.key(), columns);
        Add(step, step.column(), columns);
      }
    }
    return columns;
  }
  pb::Summary summary;
  VARVE_CHECK(summary.ParseFromString(definition.spec()));
  for (const pb::Summary::Key& key : summary.keys()) {
    for (const pb::Summary::LookUp& look_up : key.look_ups()) AddAll(look_up, columns);
  }
  return columns;
}

bool DerivedRights::Allow(const LookedUpColumns& columns) const {
  return are_all() || std::ranges::all_of(columns, [&](const LookedUpColumn& column) { return Allow(column); });
}

bool DerivedRights::Allow(const catalog::DerivedSet& set) const {
  if (are_all()) return true;
  if (const auto known = allowed_.find(set.id); known != allowed_.end()) return known->second;
  return allowed_[set.id] = Allow(ColumnsLookedUpBy(set.definition->stored));
}

bool DerivedRights::Allow(const LookedUpColumn& column) const {
  const catalog::TableDefinition* today = Find(column.table, seen_->version());
  if (!today) return false;
  if (!column.frozen) {
    return std::ranges::any_of(today->columns,
                               [&](const catalog::pb::Column& open) { return Lowercase(open.name()) == column.name; });
  }
  if (column.frozen->IsIn(*today)) return true;
  const catalog::TableDefinition* then = column.frozen->at == 0 ? nullptr : Find(column.table, column.frozen->at);
  return then && column.frozen->IsIn(*then);
}

const catalog::TableDefinition* DerivedRights::Find(const catalog::NameKey& name, catalog::Version at) const {
  const auto [found, is_new] = found_.try_emplace({name, at});
  if (is_new) {
    const catalog::TablesLookedUp unrecorded;  // The statement's record must not name the table.
    found->second = catalog::FindWithAllRowsOpen(*seen_, {name.first, name.second}, at);
  }
  return found->second ? &found->second->definition() : nullptr;
}

}  // namespace varve::sql
