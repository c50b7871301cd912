#include "catalog/tables/saved_origins.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "base/hash.h"
#include "base/text.h"
#include "catalog/tables/column_origins.h"

namespace varve::catalog {
namespace {

uint64_t LayoutOf(const TableDefinition& table) {
  std::string layout;
  for (const pb::Column& column : table.columns)
    layout += fmt::format("{} {:?} {},", column.id(), column.name(), column.type());
  return HashBytes(layout);
}

}  // namespace

void SaveOrigin(const ColumnOrigin& origin, pb::SavedOrigin& saved) {
  saved.set_table_id(origin.table);
  saved.set_epoch(origin.epoch);
  saved.set_column_id(origin.column);
}

ColumnOrigin LoadOrigin(const pb::SavedOrigin& saved) { return {saved.table_id(), saved.epoch(), saved.column_id()}; }

void OriginsWriter::Write(const TableDefinition& definition, pb::SavedTable::Definition& saved) {
  const auto before = std::exchange(last_, definition.inherited);
  if (before == last_ || (before && last_ && *before == *last_)) return;
  pb::SavedTable::Inherited& inherited = *saved.mutable_inherited();
  if (!last_) return;
  for (const auto& [column, origin] : *last_) {
    inherited.add_column_ids(column);
    SaveOrigin(origin, *inherited.add_origins());
  }
}

std::shared_ptr<const InheritedColumns> OriginsReader::Read(const pb::SavedTable::Definition& saved) {
  if (!saved.has_inherited()) return last_;
  InheritedColumns inherited;
  for (const auto& [column, origin] : std::views::zip(saved.inherited().column_ids(), saved.inherited().origins()))
    inherited[column] = LoadOrigin(origin);
  return last_ = inherited.empty() ? nullptr : std::make_shared<const InheritedColumns>(std::move(inherited));
}

std::shared_ptr<const InheritedColumns> OriginsGuesser::Next(TableDefinition definition) {
  const bool is_first = !last_ || last_->id != definition.id;
  if (is_first) by_epoch_.clear();
  const auto [known, is_new] = by_epoch_.try_emplace(definition.epoch);
  if (is_new && (!is_first || definition.epoch != 0)) {
    known->second = OfRestored(definition);
  } else if (is_new && last_ && definition.columns_changed == 0) {
    // These are the names with which it replaced the last one.
    known->second = Inherit(*last_, Namesakes(*last_, definition), kNever);
  }
  definition.inherited = known->second;
  auto& of_layout = by_layout_[LayoutOf(definition)];
  for (const pb::Column& column : definition.columns) {
    const ColumnOrigin origin = OriginOf(definition, column.id());
    of_layout[column.id()].insert(origin);
    origins_[Lowercase(column.name())].insert(origin);
    names_[origin].insert(Lowercase(column.name()));
  }
  last_ = std::move(definition);
  return known->second;
}

std::shared_ptr<const InheritedColumns> OriginsGuesser::OfRestored(const TableDefinition& restored) const {
  InheritedColumns inherited;
  const auto sources = by_layout_.find(LayoutOf(restored));
  for (const pb::Column& column : restored.columns) {
    if (sources != by_layout_.end()) {
      const std::set<ColumnOrigin>& origins = sources->second.at(column.id());
      if (origins.size() == 1) inherited[column.id()] = *origins.begin();
      continue;
    }
    const auto known = origins_.find(Lowercase(column.name()));
    if (known == origins_.end() || known->second.size() != 1) continue;
    const ColumnOrigin origin = *known->second.begin();
    if (names_.at(origin).size() == 1) inherited[column.id()] = origin;
  }
  return inherited.empty() ? nullptr : std::make_shared<const InheritedColumns>(std::move(inherited));
}

std::map<TableId, TableId> PredecessorsIn(const pb::SavedTables& saved) {
  std::map<TableId, TableId> predecessors;
  std::set<TableId> without_known_heir;
  std::map<TableId, Version> created;
  for (const pb::SavedTable& table : saved.tables()) created[table.id()] = table.created();
  for (const pb::SavedTable& table : saved.tables()) {
    // Its last transaction may have renamed its columns, and so may a table in between that has been collected.
    const bool is_direct = !table.has_options_at_drop() && created[table.heir()] == table.dropped();
    if (table.heir() != 0 && (is_direct || table.undropped())) predecessors[table.heir()] = table.id();
    if (table.dropped() != kNever && !table.has_dropped_as()) without_known_heir.insert(table.id());
  }
  for (const auto& [earlier, later] : saved.bindings() | std::views::pairwise) {
    const bool is_same_name = earlier.schema() == later.schema() && earlier.name() == later.name();
    if (is_same_name && without_known_heir.contains(earlier.table_id()))
      predecessors.emplace(later.table_id(), earlier.table_id());
  }
  return predecessors;
}

void SaveSources(const std::vector<IdentifiedSource>& sources, pb::SavedTable& saved) {
  for (const IdentifiedSource& source : sources) {
    pb::SavedTable::Source& out = *saved.add_sources();
    out.set_table_id(source.table);
    for (const ColumnOrigin& column : source.columns) SaveOrigin(column, *out.add_columns());
  }
}

std::vector<IdentifiedSource> LoadSources(const pb::SavedTable& saved) {
  std::vector<IdentifiedSource> sources;
  for (const pb::SavedTable::Source& source : saved.sources())
    sources.push_back({source.table_id(), {std::from_range, source.columns() | std::views::transform(LoadOrigin)}});
  return sources;
}

}  // namespace varve::catalog
