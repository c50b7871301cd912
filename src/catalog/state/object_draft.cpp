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
  return earlier_ ? *earlier_ : earlier_.emplace(*base_.earlier_tables());
}

std::shared_ptr<const EarlierTables> ObjectDraft::FinishEarlierTables() && {
  return earlier_ ? std::make_shared<EarlierTables>(*std::move(earlier_)) : nullptr;
}

void ObjectDraft::OnLeavingName(const TableChange& change, bool lives_on) {
  const auto record = is_of_release_0_3() ? nullptr : Of(change);
  if (record && record->has_objects())
    EarlierToChange().Add(change.definition.name, lives_on && change.base ? change.definition.id : 0, new_version(),
                          record);
}

void ObjectDraft::NoteOldRows(TableChange& change) {
  const auto record = Of(change);
  if (change.files.row_count > 0 && !(record && record->has_objects())) NoteOtherRows(change);
}

void ObjectDraft::NoteOtherRows(TableChange& change) {
  if (is_of_release_0_3()) return;
  if (const auto record = Of(change); !record || !record->has_other_rows())
    ToChange(change).Add({{ObjectRecord::kOtherRows, 1}}, new_version());
}

void ObjectDraft::OnReplaced(const TableChange& created, const TableChange& replaced) {
  if (auto record = Of(replaced)) of_replaced_[&created] = std::move(record);
}

// The kind of statement decides, and not how many rows it happens to bring.
void ObjectDraft::Record(TableChange& change, const pb::Operation& operation) {
  NoteOldRows(change);
  const pb::ObjectChange& objects = operation.append().objects();
  if (objects.ByteSizeLong() > 0) return Load(change, objects);
  // No load gives an empty change. It comes with the rows of CREATE OR REPLACE ... AS.
  if (operation.append().has_objects()) {
    if (const auto replaced = of_replaced_.extract(&change)) {
      change.objects = replaced.mapped();
      if (earlier_) earlier_->TakeBack(change.definition.name, new_version(), *change.objects);
    }
  }
  const bool writes_rows = operation.has_append() || (operation.has_rewrite() && !operation.rewrite().same_rows());
  if (writes_rows && operation.label() != "UPDATE" && operation.label() != "DELETE") NoteOtherRows(change);
}

void ObjectDraft::Load(TableChange& change, const pb::ObjectChange& objects) {
  // Another load may have taken one of them before it was deleted and forgotten.
  if (objects.must_be_new() && change.base && base_.is_commit())
    RequireNoneForgotten(base_.ObjectsOf(change.base->definition()).get(), writer_saw_);
  ObjectRecord& record = ToChange(change);
  const ObjectRecord before = record;
  recorder().Load(record, objects, ++loads_[&change]);
  if (is_of_release_0_3()) return;
  if (objects.must_be_new()) RequireNoDoubts(change.definition.name, before, objects);
  Forget(change, before, objects);
}

// The writer has checked this too, but other rows may have come meanwhile.
void ObjectDraft::RequireNoDoubts(const TableName& table, const ObjectRecord& before,
                                  const pb::ObjectChange& objects) const {
  Doubts doubts(before, earlier_ ? earlier_->Of(table) : base_.earlier_tables()->Of(table));
  for (const ObjectRecord::Entry& taken : TakenBy(objects)) {
    if (!doubts.Cover(taken.name)) continue;
    throw Error("55000",
                "an earlier table of this name had some of these objects, and this one may have got their rows from "
                "there; nothing was committed. {}",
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
  if (std::ranges::any_of(names, [&](const ObjectName& name) { return before.Find(name).has_value(); }))
    NoteOtherRows(change);
  EarlierToChange().Forget(change.definition.name, names, new_version());
}

void ObjectDraft::Restore(TableChange& change, const TableDefinition& source, Version version) {
  const auto record = base_.ObjectsOf(source);
  const ObjectRecord past = record ? record->At(version) : ObjectRecord();
  if (record || Of(change)) recorder().Restore(ToChange(change), past);
  NoteOldRows(change);
}

}  // namespace varve::catalog
