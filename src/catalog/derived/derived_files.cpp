#include "catalog/derived/derived_files.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "base/fallback.h"
#include "base/hash.h"
#include "catalog/files/file_fates.h"
#include "catalog/files/masked_file.h"
#include "catalog/find_column.h"
#include "catalog/stored_places.h"

namespace varve::catalog {
namespace {

IdList ListOf(const std::vector<FileId>& objects) {
  IdList list;
  for (const FileId object : objects) list.Add(object);
  return list;
}

void CheckSources(const DerivedSet& set) {
  size_t sources = 0;
  bool are_listed = true;
  for (const auto& part : set.parts | std::views::values) {
    sources += part->stored.sources_size();
    for (const pb::DataFile& source : part->stored.sources()) are_listed &= set.PartOf(source) == part.get();
  }
  if (!are_listed || sources != set.by_data_file.size())
    NoteUnexpectedFallback(fmt::format("the list of sources of derived set {} differs from its parts", set.id));
}

}  // namespace

DefinitionId IdOf(const pb::DerivedDefinition& definition) { return HashBytes(definition.SerializeAsString()); }

pb::DerivedDefinition DefineDerived(pb::DerivedDefinition::Kind kind, const TableDefinition& table,
                                    const std::set<ColumnId>& columns, std::string spec) {
  pb::DerivedDefinition definition;
  definition.set_kind(kind);
  definition.set_spec(std::move(spec));
  std::vector<pb::Column> places;
  for (const ColumnId id : columns) {
    if (IsPlacesColumn(id)) continue;
    const pb::Column& column = ColumnWithId(table.columns, id);
    pb::Column& used = *definition.add_columns();
    used.set_id(id);
    used.set_type(column.type());
    used.set_keeps_places(column.keeps_places());
    if (column.has_absent_value()) used.set_absent_value(column.absent_value());
    if (column.keeps_places()) places.push_back(PlacesColumnOf(column));
  }
  if (kind == pb::DerivedDefinition::SORTED_COPY) definition.mutable_columns()->Add(places.begin(), places.end());
  return definition;
}

bool Fits(const pb::DerivedDefinition& definition, const TableDefinition& table) {
  return std::ranges::all_of(definition.columns(), [&](const pb::Column& used) {
    if (IsPlacesColumn(used.id())) return true;
    // Unless some were dropped, the IDs count the columns.
    auto column = table.columns.begin() + std::min<ptrdiff_t>(used.id() - 1, std::ssize(table.columns));
    if (column == table.columns.end() || column->id() != used.id())
      column = std::ranges::find(table.columns, used.id(), &pb::Column::id);
    return column != table.columns.end() && column->type() == used.type() &&
           column->keeps_places() == used.keeps_places() && column->has_absent_value() == used.has_absent_value() &&
           column->absent_value() == used.absent_value();
  });
}

std::vector<FileId> ObjectsOf(const pb::DerivedPart& part) {
  std::vector<FileId> objects;
  for (const pb::NewFile& file : part.files()) {
    objects.push_back(file.file().id());
    if (file.file().has_mask()) objects.push_back(DataId(file.file()));
  }
  for (const pb::DataFile& attachment : part.attachments()) objects.push_back(attachment.id());
  for (const pb::DataFile& source : part.sources()) {
    if (source.has_mask()) objects.push_back(source.id());
  }
  return objects;
}

uint64_t BytesOf(const pb::DerivedPart& part) {
  uint64_t bytes = 0;
  for (const pb::NewFile& file : part.files()) bytes += file.file().bytes();
  for (const pb::DataFile& attachment : part.attachments()) bytes += attachment.bytes();
  return bytes;
}

const DerivedPart* DerivedSet::PartOf(const pb::DataFile& entry) const {
  const auto found = by_data_file.find(DataId(entry));
  if (found == by_data_file.end()) return nullptr;
  // A reader takes the file out of its scan on this word alone, so a wrong part would lose rows in silence.
  const auto [part, number] = found->second;
  if (number < part->stored.sources_size() && DataId(part->stored.sources(number)) == DataId(entry)) return part;
  NoteUnexpectedFallback(fmt::format("part {} is listed for file {}, which it lacks", part->stored.id(), entry.id()));
  return nullptr;
}

DerivedFiles::DerivedFiles(const pb::SavedDerivedFiles& saved)
    : revision_(saved.revision()), last_part_(saved.last_part()) {
  for (const auto& claim : saved.claims()) AddClaim(claim);
  DerivedSet* set = nullptr;
  for (const pb::DerivedPart& part : saved.parts()) {
    if (!set || set->id != part.definition()) set = &Editable(part.definition());
    Add(*set, part);
  }
  for (const auto& dropped : saved.dropped()) dropped_[dropped.revision()].assign_range(dropped.objects());
}

void DerivedFiles::Save(pb::SavedDerivedFiles& saved) const {
  saved.set_revision(revision_);
  saved.set_last_part(last_part_);
  for (const auto& [table, claims] : claims_) {
    for (const Claim& claim : claims) {
      auto& entry = *saved.add_claims();
      entry.set_table_id(table);
      *entry.mutable_definition() = sets_.at(claim.definition)->definition->stored;
      entry.set_is_chosen(claim.is_chosen);
    }
  }
  for (const auto& set : sets_ | std::views::values) {
    for (const auto& part : set->parts | std::views::values) *saved.add_parts() = part->stored;
  }
  for (const auto& [revision, objects] : dropped_) {
    auto& entry = *saved.add_dropped();
    entry.set_revision(revision);
    entry.mutable_objects()->Assign(objects.begin(), objects.end());
  }
}

std::vector<const DerivedSet*> DerivedFiles::SetsFor(const TableDefinition& table,
                                                     pb::DerivedDefinition::Kind kind) const {
  std::vector<const DerivedSet*> found;
  for (const Claim& claim : ClaimsOf(table.id)) {
    const DerivedSet& set = *sets_.at(claim.definition);
    if (set.definition->stored.kind() == kind && Fits(set.definition->stored, table)) found.push_back(&set);
  }
  return found;
}

std::span<const DerivedFiles::Claim> DerivedFiles::ClaimsOf(TableId table) const {
  const auto found = claims_.find(table);
  return found == claims_.end() ? std::span<const Claim>() : found->second;
}

std::vector<TableId> DerivedFiles::ClaimantsOf(DefinitionId definition) const {
  std::vector<TableId> tables;
  for (const auto& [table, claims] : claims_) {
    if (std::ranges::contains(claims, definition, &Claim::definition)) tables.push_back(table);
  }
  return tables;
}

DerivedFiles DerivedFiles::Changed(const pb::DerivedChange& change, FileFates& fates,
                                   const std::function<bool(FileId)>& is_new) const {
  DerivedFiles next = *this;
  ++next.revision_;
  for (const auto& claim : change.claim()) next.AddClaim(claim);
  for (const auto& claim : change.release()) next.Release(claim.table_id(), IdOf(claim.definition()));
  for (const PartId part : change.drop_parts()) {
    for (const auto& [id, set] : next.sets_) {
      if (set->parts.contains(part)) next.Drop(next.Editable(id), part);
    }
  }
  std::vector<FileId> objects;
  for (pb::DerivedPart part : change.add_parts()) {
    if (!next.sets_.contains(part.definition())) {
      throw Error(sqlstate::kWriteConflict, "the sorted copy or summary was dropped meanwhile");
    }
    objects.append_range(ObjectsOf(part));
    part.set_id(++next.last_part_);
    DerivedSet& set = next.Editable(part.definition());
    next.Add(set, std::move(part));
  }
  if (!std::ranges::all_of(objects, [&](FileId object) { return fates.IsReferenced(object) || is_new(object); })) {
    throw Error(sqlstate::kWriteConflict, "a file of the sorted copy or summary was collected meanwhile");
  }
  fates.Refer(ListOf(objects));
  for (const auto& [id, set] : next.sets_) {
    if (const auto before = sets_.find(id); before == sets_.end() || before->second != set) CheckSources(*set);
  }
  return next;
}

void DerivedFiles::ReleaseTablesIf(const std::function<bool(TableId)>& is_gone) {
  for (const auto& [table, claims] : auto(claims_)) {
    if (!is_gone(table)) continue;
    ++revision_;
    for (const Claim& claim : claims) Release(table, claim.definition);
  }
}

void DerivedFiles::DropPartsUnless(const std::function<bool(TableId)>& reads_them) {
  std::set<DefinitionId> read;
  for (const auto& [table, claims] : claims_) {
    if (reads_them(table)) read.insert_range(claims | std::views::transform(&Claim::definition));
  }
  for (const DefinitionId id : sets_ | std::views::keys) {
    if (read.contains(id) || sets_.at(id)->parts.empty()) continue;
    ++revision_;
    for (DerivedSet& set = Editable(id); !set.parts.empty();) Drop(set, set.parts.begin()->first);
  }
}

void DerivedFiles::Collect(uint64_t oldest_read, FileFates& fates) {
  while (!dropped_.empty() && dropped_.begin()->first <= oldest_read) {
    fates.Release(ListOf(dropped_.extract(dropped_.begin()).mapped()));
  }
}

void DerivedFiles::AddClaim(const pb::DerivedChange::Claim& claim) {
  const DefinitionId id = IdOf(claim.definition());
  auto& set = sets_[id];
  if (!set) set = std::make_shared<DerivedSet>(id, std::make_shared<DerivedDefinition>(claim.definition()));
  if (set->definition->stored.SerializeAsString() != claim.definition().SerializeAsString()) {
    throw Error(sqlstate::kWriteConflict, "another sorted copy or summary has the same hash");
  }
  std::vector<Claim>& claims = claims_[claim.table_id()];
  std::erase_if(claims, [&](const Claim& old) { return old.definition == id; });
  claims.push_back({id, claim.is_chosen()});
}

void DerivedFiles::Release(TableId table, DefinitionId definition) {
  const auto claims = claims_.find(table);
  if (claims == claims_.end() || !sets_.contains(definition)) return;
  std::erase_if(claims->second, [&](const Claim& claim) { return claim.definition == definition; });
  if (claims->second.empty()) claims_.erase(claims);
  if (!ClaimantsOf(definition).empty()) return;
  for (DerivedSet& set = Editable(definition); !set.parts.empty();) Drop(set, set.parts.begin()->first);
  sets_.erase(definition);
}

DerivedSet& DerivedFiles::Editable(DefinitionId definition) {
  const auto copy = std::make_shared<DerivedSet>(*sets_.at(definition));
  sets_[definition] = copy;
  return *copy;
}

void DerivedFiles::Add(DerivedSet& set, pb::DerivedPart part) {
  for (const pb::DataFile& source : part.sources()) {
    if (const DerivedPart* old = set.PartOf(source)) Drop(set, old->stored.id());
  }
  const auto added = std::make_shared<const DerivedPart>(std::move(part));
  for (const auto [number, source] : std::views::enumerate(added->stored.sources()))
    set.by_data_file[DataId(source)] = {added.get(), static_cast<int>(number)};
  set.parts[added->stored.id()] = added;
}

void DerivedFiles::Drop(DerivedSet& set, PartId part) {
  const auto dropped = set.parts.extract(part).mapped();
  for (const pb::DataFile& source : dropped->stored.sources()) set.by_data_file.erase(DataId(source));
  dropped_[revision_].append_range(ObjectsOf(dropped->stored));
}

}  // namespace varve::catalog
