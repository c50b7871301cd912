#include "catalog/replay/old_object_draft.h"

#include <algorithm>

#include "base/error.h"

namespace varve::catalog {

std::shared_ptr<const ObjectRecord> OldObjectDraft::Of(const TableChange& change) const {
  return change.objects || !change.base ? change.objects : records_.Of(change.base->definition().id);
}

ObjectRecord& OldObjectDraft::ToChange(TableChange& change) const {
  const auto before = Of(change);
  const auto copy = std::make_shared<ObjectRecord>(before ? *before : ObjectRecord());
  change.objects = copy;
  return *copy;
}

ObjectRecorder& OldObjectDraft::recorder() {
  if (!recorder_) recorder_.emplace(records_.Counted().present(), version_, !is_of_release_0_3());
  return *recorder_;
}

EarlierTables& OldObjectDraft::EarlierToChange() {
  if (!earlier_) earlier_ = std::make_shared<EarlierTables>(*committed_);
  return *earlier_;
}

std::shared_ptr<const EarlierTables> OldObjectDraft::ChangedEarlierTables() const {
  return earlier_ ? std::make_shared<EarlierTables>(*earlier_) : nullptr;
}

void OldObjectDraft::OnClonedFromPast(TableChange& clone, const TableDefinition& source, Version version) const {
  if (const auto record = records_.Of(source.id))
    clone.objects = std::make_shared<ObjectRecord>(WithNotesAt(*record, version));
}

void OldObjectDraft::OnCreated(TableChange& created, bool is_undrop) {
  if (is_of_release_0_3()) return;
  if (!is_undrop) return NoteArrival(created);
  NoteOldRows(created, version_);
  const TableName& name = created.definition.name;
  if (earlier()->IsFollowed(name)) EarlierToChange().AddReturn(name, version_);
}

void OldObjectDraft::OnDropping(const TableChange& change) {
  const auto record = is_of_release_0_3() ? nullptr : Of(change);
  if (record) EarlierToChange().Add(change.definition.name, version_, record);
}

void OldObjectDraft::OnRenamed(TableChange& change, const TableName& before) {
  if (is_of_release_0_3() || change.definition.kind != pb::TABLE) return;
  EarlierToChange().Add(before, version_, Of(change), KeyOf(change.definition.name));
  NoteArrival(change);
}

void OldObjectDraft::NoteArrival(TableChange& change) {
  NoteOldRows(change, version_);
  if (Of(change)) NoteNamed(ToChange(change), version_);
}

void OldObjectDraft::TellFormerNames(const TableChange& change) {
  const TableName& name = change.definition.name;
  if (earlier()->IsFollowed(name)) EarlierToChange().AddSoFar(name, version_, change.objects);
}

void OldObjectDraft::NoteOldRows(TableChange& change, Version came) {
  const auto record = Of(change);
  if (is_of_release_0_3() || (record && (record->has_objects() || HasOtherRows(*record)))) return;
  if (change.files.row_count > 0) NoteOtherRows(ToChange(change), came, version_);
}

void OldObjectDraft::OnReplaced(const TableChange& created, const TableChange& replaced) {
  if (auto record = Of(replaced)) of_replaced_[&created] = std::move(record);
}

// The kind of statement decides, and not how many rows it happens to bring.
void OldObjectDraft::Record(TableChange& change, const pb::Operation& operation) {
  NoteOldRows(change, version_);
  const pb::ObjectChange& objects = operation.append().objects();
  const bool is_load = objects.ByteSizeLong() > 0;
  // No load gives an empty change. It comes with the rows of CREATE OR REPLACE ... AS.
  if (!is_load && operation.append().has_objects()) {
    if (const auto replaced = of_replaced_.extract(&change)) {
      change.objects = replaced.mapped();
      if (earlier_) earlier_->TakeBack(change.definition.name, version_, *change.objects);
      TellFormerNames(change);
    }
  }
  // The copy is dated, since a later restore may take it back.
  if (operation.may_copy_rows()) NoteUndone(ToChange(change), {version_, version_});
  if (is_load) return Load(change, objects);
  const bool writes_rows = operation.has_append() || (operation.has_rewrite() && !operation.rewrite().same_rows());
  if (is_of_release_0_3() || !(writes_rows || operation.has_truncate())) return;
  ObjectRecord& record = ToChange(change);
  record.old_notes().set_last_other_change(version_);
  if (writes_rows && operation.label() != "UPDATE" && operation.label() != "DELETE")
    NoteOtherRows(record, version_, version_);
}

void OldObjectDraft::Load(TableChange& change, const pb::ObjectChange& objects) {
  // Another load may have taken one of them before it was deleted and forgotten.
  if (objects.must_be_new() && change.base)
    RequireNoneForgotten(records_.Of(change.base->definition().id).get(), writer_saw_);
  ObjectRecord& record = ToChange(change);
  const ObjectRecord before = record;
  recorder().Load(record, objects, ++loads_);
  if (is_of_release_0_3()) return;
  if (objects.must_be_new()) {
    RequireNoDoubts(change.definition.name, before, objects);
  } else {
    record.old_notes().set_last_other_change(version_);
  }
  Forget(change, before, objects);
  TellFormerNames(change);
}

// The writer has checked this too, but other rows may have come meanwhile.
void OldObjectDraft::RequireNoDoubts(const TableName& table, const ObjectRecord& before,
                                     const pb::ObjectChange& objects) const {
  Doubts doubts = rules_ == 4 ? Doubts::OfRules4(before, *earlier(), table) : Doubts(before, earlier()->Of(table));
  for (const ObjectRecord::Entry& taken : TakenBy(objects)) {
    if (!doubts.Cover(taken.name)) continue;
    throw Error("55000",
                "an earlier table of this name, or a version that was undone, had some of these objects, and this "
                "table may have got their rows from there; nothing was committed");
  }
}

// A forgotten object is new if it comes again, whichever table had it. Its old rows stay, and have no record now.
void OldObjectDraft::Forget(TableChange& change, const ObjectRecord& before, const pb::ObjectChange& objects) {
  const std::vector<ObjectName> names = NamesForgottenBy(objects);
  if (names.empty()) return;
  Version came = 0;
  for (const ObjectName& name : names) {
    const auto had = before.Find(name);
    if (had && !had->is_unread()) came = std::max<Version>(came, name == ObjectRecord::kGap ? version_ : had->version);
  }
  if (came > 0) NoteOtherRows(ToChange(change), came, version_);
  EarlierToChange().Forget(change.definition.name, names, version_);
}

void OldObjectDraft::Restore(TableChange& change, const TableDefinition& source, Version version) {
  const auto record = records_.Of(source.id);
  const auto undone = Of(change);
  ObjectRecord past = record ? WithNotesAt(*record, version) : ObjectRecord();
  if (rules_ == 4) NoteNamed(past, 0);  // Those did not bring back when the rows came to their name.
  if (record || undone) {
    ObjectRecord& present = ToChange(change);
    CarryNotesIntoRestore(present, past, version_);
    recorder().Restore(present, past);
  }
  if (is_of_release_0_3()) return;
  NoteOldRows(change, version);
  const TableName& name = change.definition.name;
  ObjectRecord& restored = ToChange(change);
  restored.old_notes().set_last_other_change(version_);
  // Another table's restores say nothing of this one's past, to which it may yet return.
  if (source.id != change.definition.id) restored.old_notes().clear_undone();
  // Rows from under another name may be copies of whatever this name's tables loaded before they came to it.
  const bool has_followed_others = KeyOf(source.name) != KeyOf(name) && !earlier()->Of(name).empty();
  NoteUndone(restored, {has_followed_others ? std::max(version, restored.old_notes().named()) : version, version_});
  if (restored.last_forgot() == version_) EarlierToChange().AddUndone(name, version_, undone);
}

}  // namespace varve::catalog
