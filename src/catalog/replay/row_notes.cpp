#include "catalog/replay/row_notes.h"

#include <algorithm>
#include <ranges>

namespace varve::catalog {
namespace {

// An entry for each INSERT would take too much room, so kOtherRows with this tag leaves the date to a field that only
// rises. A restore brings back an older date, which it adds to the second tag.
constexpr uint64_t kDatedByField = 1;
constexpr uint64_t kDatedByTag = 2;
// Forgetting a restore can only bring more doubts.
constexpr int kMostUndone = 100;

bool IsCopy(const pb::SavedObjectRecord::Undone& versions) { return versions.after() == versions.through(); }

}  // namespace

bool HasOtherRows(const ObjectRecord& record) { return record.Find(ObjectRecord::kOtherRows).has_value(); }

Version LastOtherRows(const ObjectRecord& record) {
  const std::optional<ObjectRecord::Entry> note = record.Find(ObjectRecord::kOtherRows);
  if (!note) return 0;
  return note->tag == kDatedByField ? record.old_notes().last_other_rows() : note->tag - kDatedByTag;
}

// A restore or a copy counts unless a later restore has undone it. A copy that counts ends all restores before it.
std::vector<Undone> StillUndone(const ObjectRecord& record) {
  std::vector<Undone> still;
  for (const pb::SavedObjectRecord::Undone& undone : record.old_notes().undone() | std::views::reverse) {
    if (!still.empty() && undone.through() > still.back().after) continue;
    if (IsCopy(undone)) break;
    still.push_back({undone.after(), undone.through()});
  }
  std::ranges::reverse(still);
  return still;
}

ObjectRecord WithNotesAt(const ObjectRecord& record, Version version) {
  ObjectRecord past = record.At(version);
  pb::SavedObjectRecord& notes = past.old_notes();
  notes.set_last_other_rows(std::min(notes.last_other_rows(), version));
  notes.set_last_other_change(std::min(notes.last_other_change(), version));
  notes.set_named(std::min(notes.named(), version));
  return past;
}

void NoteOtherRows(ObjectRecord& record, Version came, Version version) {
  record.old_notes().set_last_other_rows(std::max({record.old_notes().last_other_rows(), LastOtherRows(record), came}));
  if (const auto note = record.Find(ObjectRecord::kOtherRows); !note || note->tag != kDatedByField)
    record.Add({{ObjectRecord::kOtherRows, kDatedByField}}, version);
}

void NoteNamed(ObjectRecord& record, Version version) {
  record.old_notes().set_named(version);
  record.old_notes().clear_undone();
}

void NoteUndone(ObjectRecord& record, Undone versions) {
  auto& all = *record.old_notes().mutable_undone();
  // Only the first copy after a restore matters: no restore takes it back and leaves a later one.
  if (versions.after == versions.through && (all.empty() || IsCopy(*all.rbegin()))) return;
  if (all.size() == kMostUndone) all.erase(all.begin());
  pb::SavedObjectRecord::Undone& undone = *all.Add();
  undone.set_after(versions.after);
  undone.set_through(versions.through);
}

void CarryNotesIntoRestore(ObjectRecord& record, ObjectRecord& past, Version version) {
  if (HasOtherRows(past)) past.Add({{ObjectRecord::kOtherRows, kDatedByTag + LastOtherRows(past)}}, version);
  record.old_notes().set_named(std::max(record.old_notes().named(), past.old_notes().named()));
}

}  // namespace varve::catalog
