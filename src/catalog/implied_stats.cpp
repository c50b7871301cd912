#include "catalog/implied_stats.h"

#include <algorithm>

namespace varve::catalog {
namespace {

// Rows that store no version have the file's own, or NULL while it has none.
Bounds LoadedVersions(const pb::NewFile& file, Version born) {
  const Bounds own = born == 0 ? Bounds{.facts = Bounds::kOnlyNulls} : Bounds::OfNumber(born);
  const auto stored = std::ranges::find(file.stats(), kLoadedVersionColumn, &pb::ColumnStats::column_id);
  if (stored == file.stats().end()) return own;
  Bounds bounds = Bounds::From(*stored, file.file().row_count());
  if (born == 0 || bounds.Has(Bounds::kNoNulls)) return bounds;
  bounds.Include(own);
  bounds.facts |= Bounds::kNoNulls;
  return bounds;
}

bool MayBeAbsent(ColumnId column, const Bounds& last_columns) {
  return column < kLoadedVersionColumn && last_columns.min.view() < Bounds::OfNumber(column).min.view();
}

}  // namespace

StatsRow StatsWithImplied(const pb::NewFile& file, Version born, ColumnId last_column) {
  StatsRow row(file);
  row.Set(kLoadedVersionColumn, LoadedVersions(file, born));
  row.Set(kLastColumn, Bounds::OfNumber(last_column));
  return row;
}

Predicate WithAbsentColumns(const Predicate& predicate, const Bounds& last_columns) {
  using enum Predicate::Kind;
  if (predicate.kind == kAnd || predicate.kind == kOr) {
    Predicate group{.kind = predicate.kind};
    group.children.reserve(predicate.children.size());
    for (const Predicate& child : predicate.children) group.children.push_back(WithAbsentColumns(child, last_columns));
    return group;
  }
  if (predicate.kind == kOpaque || !MayBeAbsent(predicate.column, last_columns)) return predicate;
  const std::string id(Bounds::OfNumber(predicate.column).min.view());
  const Predicate absent{.kind = kRange, .column = kLastColumn, .upper = {{id, false}}};
  const Predicate present{.kind = kRange, .column = kLastColumn, .lower = {{id, true}}};
  return predicate.kind == kIsNull ? Predicate{kOr, {predicate, absent}} : Predicate{kAnd, {predicate, present}};
}

}  // namespace varve::catalog
