#include "catalog/tables/column_origins.h"

#include "base/text.h"

namespace varve::catalog {

ColumnOrigin OriginOf(const TableDefinition& table, ColumnId column) {
  if (table.inherited) {
    if (const auto found = table.inherited->find(column); found != table.inherited->end()) return found->second;
  }
  return {table.id, table.epoch, column};
}

std::map<ColumnOrigin, const pb::Column*> ColumnsByOrigin(const TableDefinition& table) {
  std::map<ColumnOrigin, const pb::Column*> columns;
  for (const pb::Column& column : table.columns) {
    if (const ColumnOrigin origin = OriginOf(table, column.id()); origin.table != 0) columns[origin] = &column;
  }
  return columns;
}

std::map<std::string, ColumnOrigin> OriginsByName(const TableDefinition& table) {
  std::map<std::string, ColumnOrigin> origins;
  for (const pb::Column& column : table.columns) origins[Lowercase(column.name())] = OriginOf(table, column.id());
  return origins;
}

ColumnPairs SameColumns(const TableDefinition& from, const TableDefinition& to) {
  const auto known = ColumnsByOrigin(to);
  ColumnPairs pairs;
  for (const pb::Column& column : from.columns) {
    const auto same = known.find(OriginOf(from, column.id()));
    if (same != known.end()) pairs[column.id()] = same->second->id();
  }
  return pairs;
}

ColumnPairs Namesakes(const TableDefinition& from, const TableDefinition& to) {
  std::map<std::string, ColumnId> known;
  for (const pb::Column& column : to.columns) known[Lowercase(column.name())] = column.id();
  ColumnPairs pairs;
  for (const pb::Column& column : from.columns) {
    const auto same = known.find(Lowercase(column.name()));
    if (same != known.end()) pairs[column.id()] = same->second;
  }
  return pairs;
}

ColumnPairs RestoredColumns(const TableDefinition& table, const TableDefinition& source) {
  ColumnPairs same = SameColumns(table, source);
  return same.empty() && source.id != table.id ? Namesakes(table, source) : same;
}

std::shared_ptr<const InheritedColumns> Inherit(const TableDefinition& from, const ColumnPairs& pairs, Version now) {
  InheritedColumns inherited;
  for (const auto& [earlier, later] : pairs) {
    const ColumnOrigin origin = OriginOf(from, earlier);
    if (origin.table != 0 && origin.epoch != now) inherited[later] = origin;
  }
  return inherited.empty() ? nullptr : std::make_shared<const InheritedColumns>(std::move(inherited));
}

std::shared_ptr<const InheritedColumns> InheritAll(const TableDefinition& from) {
  return Inherit(from, SameColumns(from, from), kNever);
}

std::shared_ptr<const InheritedColumns> InheritRestored(const TableDefinition& table, const TableDefinition& source,
                                                        Version now) {
  if (source.id == table.id) return source.inherited;
  return SameColumns(table, source).empty() ? Inherit(table, Namesakes(table, source), now) : InheritAll(source);
}

}  // namespace varve::catalog
