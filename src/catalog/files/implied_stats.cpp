#include "catalog/files/implied_stats.h"

#include <algorithm>

#include "catalog/sorted_ranges.h"

#include "catalog/files/masked_file.h"

namespace varve::catalog {
namespace {

// Rows that store no version have the file's own, or NULL while it has none.
Bounds LoadedVersions(const pb::NewFile& file, Version born) {
  const Bounds own = born == 0 ? Bounds{.facts = Bounds::kOnlyNulls} : Bounds::OfNumber(born);
  const auto stored = std::ranges::find(file.stats(), kLoadedVersionColumn, &pb::ColumnStats::column_id);
  if (stored == file.stats().end()) return own;
  Bounds bounds = Bounds::From(*stored, StoredRows(file.file()));
  if (born == 0 || bounds.Has(Bounds::kNoNulls)) return bounds;
  bounds.Include(own);
  bounds.facts |= Bounds::kNoNulls;
  return bounds;
}

bool MayBeAbsent(ColumnId column, const Bounds& last_columns) {
  return column < kLoadedVersionColumn && last_columns.min.view() < Bounds::OfNumber(column).min.view();
}

Predicate LacksColumn(ColumnId column) {
  const std::string id(Bounds::OfNumber(column).min.view());
  return {.kind = Predicate::Kind::kRange, .column = kLastColumn, .upper = {{id, false}}};
}

}  // namespace

Predicate HasColumn(ColumnId column) {
  const std::string id(Bounds::OfNumber(column).min.view());
  return {.kind = Predicate::Kind::kRange, .column = kLastColumn, .lower = {{id, true}}};
}

StatsRow StatsWithImplied(const pb::NewFile& file, Version born, ColumnId last_column) {
  StatsRow row(file);
  row.Set(kLoadedVersionColumn, LoadedVersions(file, born));
  row.Set(kLastColumn, Bounds::OfNumber(last_column));
  return row;
}

Predicate WithAbsentColumns(const Predicate& predicate, const Bounds& last_columns) {
  using enum Predicate::Kind;
  if (IsGroup(predicate)) {
    Predicate group{.kind = predicate.kind};
    group.children.reserve(predicate.children.size());
    for (const Predicate& child : predicate.children) group.children.push_back(WithAbsentColumns(child, last_columns));
    return group;
  }
  if (predicate.kind == kOpaque || !MayBeAbsent(predicate.column, last_columns)) return predicate;
  return predicate.kind == kIsNull ? Predicate{kOr, {predicate, LacksColumn(predicate.column)}}
                                   : Predicate{kAnd, {predicate, HasColumn(predicate.column)}};
}

Predicate WithAbsentValues(Predicate predicate, const std::vector<pb::Column>& columns) {
  using enum Predicate::Kind;
  if (IsGroup(predicate) || predicate.kind == kOpaque) {
    for (Predicate& child : predicate.children) child = WithAbsentValues(std::move(child), columns);
    return predicate;
  }
  const ColumnId id = predicate.column;
  const auto column = std::ranges::find(columns, id, &pb::Column::id);
  if (column == columns.end() || !column->has_absent_value()) return predicate;
  return {kOr, {{kAnd, {std::move(predicate), HasColumn(id)}}, {kAnd, {LacksColumn(id), Predicate()}}}};
}

}  // namespace varve::catalog
