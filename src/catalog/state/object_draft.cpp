#include "catalog/state/object_draft.h"

#include <algorithm>

#include "base/error.h"

namespace varve::catalog {

ObjectDraft::ObjectDraft(const DraftBase& base, DraftTables& tables, Version writer_saw, uint32_t rules)
    : base_(base), tables_(tables), writer_saw_(writer_saw), rules_(rules) {
  if (rules < 7) old_.emplace(*base.object_records(), base.earlier_tables(), new_version(), writer_saw, rules);
}

std::shared_ptr<const ObjectRecord> ObjectDraft::Of(const TableChange& change) const {
  return change.objects || !change.base ? change.objects : base_.ObjectsOf(change.base->definition());
}

ObjectRecord& ObjectDraft::ToChange(TableChange& change) const {
  const auto before = Of(change);
  const auto copy = std::make_shared<ObjectRecord>(before ? *before : ObjectRecord());
  change.objects = copy;
  return *copy;
}

ObjectRecorder& ObjectDraft::recorder() {
  const ObjectRecords* all = base_.object_records();
  if (!recorder_)
    recorder_.emplace(all ? all->Counted().present() : 0, new_version(), /*keeps_past=*/true,
                      /*notes_loads=*/rules_ > 7);
  return *recorder_;
}

void ObjectDraft::NoteUnknownRows(TableChange& change) const {
  const auto record = Of(change);
  if (record && record->rows_as_of() != kNever) ToChange(change).NoteUnknownRows(new_version());
}

// A restored version's rows are known to lack only what the family of their name at that time had yet to load.
void ObjectDraft::NoteArrival(TableChange& change) const {
  if (const auto record = Of(change); record && record->rows_as_of() != 0) NoteUnknownRows(change);
}

void ObjectDraft::OnClonedFromPast(TableChange& clone, const TableDefinition& source, Version version) {
  if (old_) return old_->OnClonedFromPast(clone, source, version);
  if (const auto record = base_.ObjectsOf(source)) clone.objects = std::make_shared<ObjectRecord>(record->At(version));
}

void ObjectDraft::OnCreated(TableChange& created, const pb::Operation& operation) {
  if (old_) return old_->OnCreated(created, operation.clone().undrop());
  const pb::Operation::Clone& clone = operation.clone();
  if (clone.undrop() && KeyOf(NameOf(clone.source())) == KeyOf(created.definition.name)) return;
  // A clone that knows all of its source's lapsed objects can go on knowing which version's rows it has.
  if (operation.has_clone() && rules_ > 7) return InheritDoubts(created, clone);
  if (operation.has_clone()) return NoteArrival(created);
  if (created.definition.kind == pb::TABLE) ToChange(created).NoteRowsAsOf(0, new_version());
}

// The clone still has its source's record as it was.
void ObjectDraft::InheritDoubts(const TableChange& clone, const pb::Operation::Clone& from) {
  const TableName source = NameOf(from.source());
  if (KeyOf(source) == KeyOf(clone.definition.name)) return;
  const FamilyLoads family = Changes().LoadsOf(source, [&](const TableName& name) {
    const auto committed = base_.LoadsOfFamily(name, /*except=*/0);
    return committed ? committed : std::make_shared<FamilyLoads>(FamilyLoads{.names = {KeyOf(name)}});
  });
  std::vector<ObjectRecord::Entry> doubts =
      family.Doubts(clone.objects ? *clone.objects : ObjectRecord(), from.has_version() ? from.version() : kNever);
  if (!doubts.empty()) changes_.inherited.emplace_back(KeyOf(clone.definition.name), ObjectSet(std::move(doubts)));
}

void ObjectDraft::OnDropping(const TableChange& change) {
  if (old_) return old_->OnDropping(change);
  of_last_dropped_ = Of(change);
  const NameKey name = KeyOf(change.definition.name);
  if (of_last_dropped_ && of_last_dropped_->has_objects()) changes_.left.push_back({name, name, of_last_dropped_});
}

void ObjectDraft::OnRenamed(TableChange& change, const TableName& before) {
  if (old_) return old_->OnRenamed(change, before);
  if (change.definition.kind != pb::TABLE) return;
  changes_.left.push_back({KeyOf(before), KeyOf(change.definition.name), Of(change)});
  NoteArrival(change);
}

void ObjectDraft::OnReplaced(const TableChange& created, const TableChange& replaced) {
  if (old_) return old_->OnReplaced(created, replaced);
  if (of_last_dropped_) of_replaced_[&created] = of_last_dropped_;
}

// The kind of statement decides whether a table was written, and not how many rows it happens to bring.
void ObjectDraft::Record(TableChange& change, const pb::Operation& operation) {
  if (old_) return old_->Record(change, operation);
  if (const pb::ObjectChange& objects = operation.append().objects(); objects.ByteSizeLong() > 0) {
    Load(change, objects);
    if (operation.append().files().empty()) return;  // It has only marked or forgotten objects.
  } else if (operation.append().has_objects()) {
    // No load gives an empty change. It comes with the rows of CREATE OR REPLACE ... AS.
    if (const auto replaced = of_replaced_.extract(&change)) {
      change.objects = replaced.mapped();
      if (!changes_.left.empty() && changes_.left.back().record == change.objects) changes_.left.pop_back();
    }
  }
  if (operation.has_append() || operation.has_truncate() ||
      (operation.has_rewrite() && !operation.rewrite().same_rows()))
    NoteUnknownRows(change);
}

void ObjectDraft::Load(TableChange& change, const pb::ObjectChange& objects) {
  // Another load may have taken one of them before it was deleted and forgotten.
  if (objects.must_be_new() && change.base && base_.is_commit())
    RequireNoneForgotten(base_.ObjectsOf(change.base->definition()).get(), writer_saw_);
  if (objects.untaken_since() != 0) RequireUntaken(change, objects);
  ObjectRecord& record = ToChange(change);
  const ObjectRecord before = record;
  recorder().Load(record, objects);
  if (objects.must_be_new() && !objects.reloads() && base_.is_commit()) RequireNoneLapsed(change, before, objects);
  if (std::vector<ObjectName> forgotten = NamesForgottenBy(objects); !forgotten.empty())
    changes_.forgotten.emplace_back(KeyOf(change.definition.name), std::move(forgotten));
}

// Release 0.5.0 looked only at the objects that the table still had.
void ObjectDraft::RequireUntaken(const TableChange& change, const pb::ObjectChange& objects) const {
  const auto record = Of(change);
  if (!record) return;
  const std::vector<ObjectRecord::Entry> own =
      rules_ > 7 ? record->TakenAfter(objects.untaken_since()) : record->Entries();
  std::vector<ObjectRecord::Entry> published = TakenBy(objects);
  if (rules_ > 7) published.append_range(ForgottenBy(objects));
  for (const ObjectRecord::Entry& entry : published) {
    const auto same = std::ranges::lower_bound(own, entry.name, {}, &ObjectRecord::Entry::name);
    if (same == own.end() || same->name != entry.name || same->version <= objects.untaken_since()) continue;
    throw Error(sqlstate::kWriteConflict,
                "table \"{}\" and its clone have both loaded the same object, which the table did in version {}; "
                "nothing was committed",
                change.definition.name.name, Version{same->version});
  }
}

// The writer has checked this too, but the table or its family may have changed since.
void ObjectDraft::RequireNoneLapsed(const TableChange& change, const ObjectRecord& before,
                                    const pb::ObjectChange& objects) const {
  FamilyChanges changes = Changes();
  std::erase_if(changes.changed, [&](const auto& table) { return table.second == change.objects; });
  const FamilyLoads family = changes.LoadsOf(
      change.definition.name, [&](const TableName& name) { return base_.LoadsOfFamily(name, change.definition.id); });
  for (const ObjectRecord::Entry& taken : TakenBy(objects)) {
    if (!family.Bars(before, taken.name)) continue;
    throw Error("55000",
                "another write came first, and table \"{}\" may now have the rows of some of these objects; nothing "
                "was committed. Run the COPY again, which then names them",
                change.definition.name.name);
  }
}

void ObjectDraft::Restore(TableChange& change, const TableDefinition& source, Version version) {
  if (old_) return old_->Restore(change, source, version);
  const auto past = base_.ObjectsOf(source);
  const NameKey name = KeyOf(change.definition.name);
  if (auto undone = Of(change); undone && undone->has_objects())
    changes_.left.push_back({name, name, std::move(undone)});
  ObjectRecord& record = ToChange(change);
  recorder().Restore(record, past ? past->At(version) : ObjectRecord());
  record.NoteRowsAsOf(version, new_version());
  if (KeyOf(source.name) != name) NoteArrival(change);
}

FamilyChanges ObjectDraft::Changes() const {
  FamilyChanges changes = changes_;
  for (const TableChange& table : tables_.changes()) {
    if (table.objects && !table.dropped) changes.changed.emplace_back(KeyOf(table.definition.name), table.objects);
  }
  return changes;
}

void ObjectDraft::Finish(Draft& draft) const {
  if (old_) {
    draft.earlier_tables = old_->ChangedEarlierTables();
  } else {
    draft.families = Changes();
  }
}

}  // namespace varve::catalog
