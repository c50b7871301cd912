#include "catalog/tables/table_change.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/files/masked_file.h"
#include "catalog/files/removed_files.h"
#include "catalog/limits.h"

namespace varve::catalog {

TableChange::TableChange(std::shared_ptr<const Table> table, Version version) : base(std::move(table)) {
  if (base) {
    definition = base->definition();
    files = base->files();
    files.index.Rewind(files.at);
  } else {
    files.generation = version;
    redefined = changes_rows = revises_rows = true;
  }
  files.at = version;
  files.committed = false;
}

void TableChange::Append(const google::protobuf::RepeatedPtrField<pb::NewFile>& added, Version born) {
  rows_added += Add(added, born);
  changes_rows |= !added.empty();
}

void TableChange::Rewrite(const pb::Operation::Rewrite& rewrite, Version base_version, Version born,
                          const FindCompaction& find) {
  FileSelection selection = RemovedFilesOf(rewrite);
  selection.or_after = base_version;
  const uint64_t removed = Remove(selection, rewrite.same_rows() ? nullptr : find);
  const uint64_t added = Add(rewrite.files(), born, selection);
  const uint64_t carried = rewrite.same_rows() ? std::max(added, removed) : rewrite.rows_carried();
  if (carried > std::min(added, removed)) {
    throw Error(sqlstate::kInternal, "a rewrite of {} rows into {} cannot leave {} unchanged", removed, added, carried);
  }
  rows_added += added - carried;
  rows_removed += removed - carried;
  if (!rewrite.same_rows() && !(selection.ids.empty() && rewrite.files().empty())) changes_rows = revises_rows = true;
}

void TableChange::Truncate() {
  files = {.table = files.table, .generation = files.at, .at = files.at, .committed = false};
  references = {};
  rows_added = 0;
  rows_removed = base ? base->row_count() : 0;
  changes_rows = revises_rows = true;
}

void TableChange::Restore(const TableFiles& source) {
  if (files.file_count == 0) {
    rows_added += Adopt(source.index, source.at, nullptr);
    if (source.file_count > 0) changes_rows = revises_rows = true;
    return;
  }
  const IndexDiff since = Diff(source, files);
  rows_removed += Remove(since.added, nullptr);
  rows_added += Adopt(source.index, source.at, &since.removed);
  if (!since.added.ids.empty() || !since.removed.ids.empty()) changes_rows = revises_rows = true;
}

uint64_t TableChange::Add(const google::protobuf::RepeatedPtrField<pb::NewFile>& added, Version born,
                          const FileSelection& replaced) {
  std::vector<const pb::NewFile*> list;
  uint64_t rows = 0;
  for (const pb::NewFile& file : added) {
    list.push_back(&file);
    references.Add(file.file().id());
    if (file.file().has_mask()) references.Add(DataId(file.file()));
    rows += file.file().row_count();
  }
  files.index.Append(list, files.at, born, definition.last_column_id, replaced);
  files.row_count += rows;
  files.file_count += list.size();
  return rows;
}

uint64_t TableChange::Adopt(const FileIndex& source, Version at, const FileSelection* only) {
  const FileTally adopted = files.index.Adopt(source, at, only, files.at);
  references.AddAll(adopted.ids);
  references.AddAll(adopted.masked_data);
  files.file_count += adopted.ids.size();
  files.row_count += adopted.rows;
  return adopted.rows;
}

uint64_t TableChange::Remove(const FileSelection& selection, const FindCompaction& find, int depth) {
  uint64_t rows = 0;
  FileSelection left = selection;
  for (size_t before = 0; !left.ids.empty();) {
    FileTally removed = files.index.Remove(left, files.at);
    rows += removed.rows;
    files.row_count -= removed.rows;
    files.file_count -= removed.ids.size();
    left.ids = left.ids.Without(IdSet(std::move(removed.ids)));
    if (left.ids.empty()) break;
    if (!find || std::exchange(before, left.ids.size()) == left.ids.size()) RefuseReplacedFile();
    UndoCompactionOf(left.ids.front(), selection.or_after, find, depth);
  }
  return rows;
}

TableFiles TableChange::WithoutCompactions(Version since, const FindCompaction& find) const {
  // Newest first, since undoing one brings back the outputs of those before it.
  std::map<Version, std::vector<IndexedFile>, std::greater<>> outputs;
  for (const IndexedFile& entry : files.index.Changed(since, files.at)) {
    if (entry.added > since && find(entry.added)) outputs[entry.added].push_back(entry);
  }
  TableChange undone(nullptr, files.at);
  undone.files = files;
  for (const auto& [version, made] : outputs | std::views::take(kMaxCompactionsUndone)) {
    FileSelection live = FileSelection::Of(made);
    live.or_after = since;
    if (undone.files.index.List(live, files.at).size() < made.size()) continue;
    const TableFiles before = undone.files;
    try {
      undone.UndoCompaction(version, since, find, 0);
    } catch (const Error&) {
      undone.files = before;
    }
  }
  return undone.files;
}

TableFiles TableChange::WithoutLastCompactions(Version since, const FindCompaction& find) const {
  TableChange undone = *this;
  try {
    for (int count = 0; count < kMaxCompactionsUndone; ++count) {
      Version newest = 0;
      for (const IndexedFile& entry : undone.files.index.Changed(since, files.at)) {
        if (entry.removed == kNever && entry.added > std::max(since, newest) && find(entry.added)) newest = entry.added;
      }
      if (newest == 0) break;
      undone.UndoCompaction(newest, since, find, 0);
    }
  } catch (const Error&) {
    return files;
  }
  return undone.files;
}

void TableChange::UndoCompactionOf(FileId file, Version since, const FindCompaction& find, int depth) {
  Version removed = 0;
  for (const IndexedFile& entry : files.index.Changed(since, files.at)) {
    if (entry.id == file) removed = std::max(removed, entry.removed);
  }
  UndoCompaction(removed, since, find, depth);
}

// The compaction's outputs hold the same rows as its inputs, so the inputs can take their place again.
void TableChange::UndoCompaction(Version version, Version since, const FindCompaction& find, int depth) {
  const std::optional<Compaction> compaction = find(version);
  if (!compaction || depth == kMaxCompactionsUndone) RefuseReplacedFile();

  std::vector<IndexedFile> inputs;
  std::vector<IndexedFile> outputs;
  for (const IndexedFile& entry : files.index.Changed(version - 1, version)) {
    (entry.added == version ? outputs : inputs).push_back(entry);
  }
  if (inputs.size() != compaction->inputs || outputs.size() != compaction->outputs) RefuseReplacedFile();
  FileSelection going = FileSelection::Of(outputs);
  going.or_after = since;
  Remove(going, find, depth + 1);
  const FileSelection returning = FileSelection::Of(inputs);
  Adopt(FileIndex(files.index), version - 1, &returning);
}

void TableChange::RefuseReplacedFile() const {
  throw Error(sqlstate::kWriteConflict, "another write changed the same rows of table \"{}\"; nothing was committed",
              definition.name.name);
}

}  // namespace varve::catalog
