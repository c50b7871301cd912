#include "catalog/state/object_draft.h"

#include <algorithm>

#include "base/error.h"

namespace varve::catalog {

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
  if (!recorder_) recorder_.emplace(base_.CountRecordedObjects(), new_version(), !is_of_release_0_3());
  return *recorder_;
}

EarlierTables& ObjectDraft::EarlierToChange() {
  if (!earlier_) earlier_ = std::make_shared<EarlierTables>(*base_.earlier_tables());
  return *earlier_;
}

std::shared_ptr<const EarlierTables> ObjectDraft::ChangedEarlierTables() const {
  return earlier_ ? std::make_shared<EarlierTables>(*earlier_) : nullptr;
}

void ObjectDraft::OnCreated(TableChange& created, bool is_undrop) {
  if (is_of_release_0_3()) return;
  if (!is_undrop) return NoteNamed(created);
  NoteOldRows(created, new_version());
  const TableName& name = created.definition.name;
  if (earlier()->IsFollowed(name)) EarlierToChange().AddReturn(name, new_version());
}

void ObjectDraft::OnDropping(const TableChange& change) {
  const auto record = is_of_release_0_3() ? nullptr : Of(change);
  if (record) EarlierToChange().Add(change.definition.name, new_version(), record);
}

void ObjectDraft::OnRenamed(TableChange& change, const TableName& before) {
  if (is_of_release_0_3() || change.definition.kind != pb::TABLE) return;
  EarlierToChange().Add(before, new_version(), Of(change), KeyOf(change.definition.name));
  NoteNamed(change);
}

void ObjectDraft::NoteNamed(TableChange& change) {
  NoteOldRows(change, new_version());
  if (Of(change)) ToChange(change).NoteNamed(new_version());
}

void ObjectDraft::TellFormerNames(const TableChange& change) {
  const TableName& name = change.definition.name;
  if (earlier()->IsFollowed(name)) EarlierToChange().AddSoFar(name, new_version(), change.objects);
}

void ObjectDraft::NoteOldRows(TableChange& change, Version came) {
  const auto record = Of(change);
  if (is_of_release_0_3() || (record && (record->has_objects() || record->has_other_rows()))) return;
  if (change.files.row_count > 0) ToChange(change).NoteOtherRows(came, new_version());
}

void ObjectDraft::OnReplaced(const TableChange& created, const TableChange& replaced) {
  if (auto record = Of(replaced)) of_replaced_[&created] = std::move(record);
}

// The kind of statement decides, and not how many rows it happens to bring.
void ObjectDraft::Record(TableChange& change, const pb::Operation& operation) {
  NoteOldRows(change, new_version());
  const pb::ObjectChange& objects = operation.append().objects();
  const bool is_load = objects.ByteSizeLong() > 0;
  // No load gives an empty change. It comes with the rows of CREATE OR REPLACE ... AS.
  if (!is_load && operation.append().has_objects()) {
    if (const auto replaced = of_replaced_.extract(&change)) {
      change.objects = replaced.mapped();
      if (earlier_) earlier_->TakeBack(change.definition.name, new_version(), *change.objects);
      TellFormerNames(change);
    }
  }
  // The copy is dated, since a later restore may take it back.
  if (operation.may_copy_rows()) ToChange(change).NoteUndone({new_version(), new_version()});
  if (is_load) return Load(change, objects);
  const bool writes_rows = operation.has_append() || (operation.has_rewrite() && !operation.rewrite().same_rows());
  if (is_of_release_0_3() || !(writes_rows || operation.has_truncate())) return;
  ObjectRecord& record = ToChange(change);
  record.NoteOtherChange(new_version());
  if (writes_rows && operation.label() != "UPDATE" && operation.label() != "DELETE")
    record.NoteOtherRows(new_version(), new_version());
}

void ObjectDraft::Load(TableChange& change, const pb::ObjectChange& objects) {
  // Another load may have taken one of them before it was deleted and forgotten.
  if (objects.must_be_new() && change.base && base_.is_commit())
    RequireNoneForgotten(base_.ObjectsOf(change.base->definition()).get(), writer_saw_);
  ObjectRecord& record = ToChange(change);
  const ObjectRecord before = record;
  recorder().Load(record, objects, ++loads_);
  if (is_of_release_0_3()) return;
  if (objects.must_be_new()) {
    RequireNoDoubts(change.definition.name, before, objects);
  } else {
    record.NoteOtherChange(new_version());
  }
  Forget(change, before, objects);
  TellFormerNames(change);
}

// The writer has checked this too, but other rows may have come meanwhile.
void ObjectDraft::RequireNoDoubts(const TableName& table, const ObjectRecord& before,
                                  const pb::ObjectChange& objects) const {
  Doubts doubts = rules_ == 4 ? Doubts::OfRules4(before, *earlier(), table) : Doubts(before, earlier()->Of(table));
  for (const ObjectRecord::Entry& taken : TakenBy(objects)) {
    if (!doubts.Cover(taken.name)) continue;
    throw Error("55000",
                "an earlier table of this name, or a version that was undone, had some of these objects, and this "
                "table may have got their rows from there; nothing was committed. {}",
                Doubts::kRemedy);
  }
}

// A forgotten object is new if it comes again, whichever table had it. Its old rows stay, and have no record now.
void ObjectDraft::Forget(TableChange& change, const ObjectRecord& before, const pb::ObjectChange& objects) {
  std::vector<ObjectName> names;
  for (const ObjectRecord::Entry& entry : ForgottenBy(objects)) names.push_back(entry.name);
  for (const ObjectRecord::Entry& entry : TakenBy(objects)) {
    if (!entry.is_had()) names.push_back(entry.name);
  }
  if (names.empty()) return;
  Version came = 0;
  for (const ObjectName& name : names) {
    const auto had = before.Find(name);
    if (had && !had->is_unread())
      came = std::max<Version>(came, name == ObjectRecord::kGap ? new_version() : had->version);
  }
  if (came > 0) ToChange(change).NoteOtherRows(came, new_version());
  EarlierToChange().Forget(change.definition.name, names, new_version());
}

void ObjectDraft::Restore(TableChange& change, const TableDefinition& source, Version version) {
  const auto record = base_.ObjectsOf(source);
  const auto undone = Of(change);
  ObjectRecord past = record ? record->At(version) : ObjectRecord();
  if (rules_ == 4) past.NoteNamed(0);  // Those did not bring back when the rows came to their name.
  if (record || undone) recorder().Restore(ToChange(change), std::move(past));
  if (is_of_release_0_3()) return;
  NoteOldRows(change, version);
  const TableName& name = change.definition.name;
  ObjectRecord& restored = ToChange(change);
  restored.NoteOtherChange(new_version());
  // Another table's restores say nothing of this one's past, to which it may yet return.
  if (source.id != change.definition.id) restored.NoteCopiedRows();
  // Rows from under another name may be copies of whatever this name's tables loaded before they came to it.
  const bool has_followed_others = KeyOf(source.name) != KeyOf(name) && !earlier()->Of(name).empty();
  restored.NoteUndone({has_followed_others ? std::max(version, restored.named()) : version, new_version()});
  if (restored.last_forgot() == new_version()) EarlierToChange().AddUndone(name, new_version(), undone);
}

}  // namespace varve::catalog
