#include "catalog/file_index.h"

#include <algorithm>

#include "catalog/implied_stats.h"

namespace varve::catalog {
namespace {

template <typename Visit>
void ForEachSegment(const IndexNodePtr& node, const Visit& visit) {
  if (!node) return;
  if (node->is_segment()) visit(*node);
  for (const IndexNodePtr& child : node->children) ForEachSegment(child, visit);
}

// Returns the nodes that take the place of `node`. `added` is files, or else segments, and then `node` is not one.
IndexEntries AppendUnder(const IndexNode& node, IndexEntries added) {
  IndexEntries entries = IndexEntries::Of(node);
  if (node.is_segment() || (!added.children.empty() && node.children.back()->is_segment())) {
    entries.AddAll(std::move(added));
  } else {
    entries.RemoveLastChild();
    entries.AddAll(AppendUnder(*node.children.back(), std::move(added)));
  }
  return entries.Seal();
}

// The segments under `node`, which `summary` encloses, each with its own summary.
void ListSegments(const IndexNodePtr& node, StatsRow summary, IndexEntries& segments) {
  if (node->is_segment()) return segments.Add(node, std::move(summary));
  std::vector<StatsRow> stats = node->stats->Unpack();
  for (size_t i = 0; i < node->size(); ++i) ListSegments(node->children[i], std::move(stats[i]), segments);
}

enum class Edit { kKeep, kChange, kDrop };

std::shared_ptr<const StatsBlock> StatsOfRows(const IndexNode& node, const std::vector<size_t>& rows) {
  if (rows.size() == node.size()) return node.stats;
  std::vector<StatsRow> all = node.stats->Unpack();
  std::vector<StatsRow> some;
  some.reserve(rows.size());
  for (const size_t row : rows) some.push_back(std::move(all[row]));
  return std::make_shared<StatsBlock>(some);
}

// A copy of `node` that shares what is unchanged; null if nothing is left. `judge` says whether a node is to be kept or
// dropped whole, or looked into. `edit` may change a file, and says what it did.
template <typename Judge, typename EditFile>
IndexNodePtr Edited(const IndexNodePtr& node, const Judge& judge, const EditFile& edit) {
  const Edit whole = node ? judge(*node) : Edit::kDrop;
  if (whole != Edit::kChange) return whole == Edit::kKeep ? node : nullptr;
  auto copy = std::make_shared<IndexNode>();
  copy->files.reserve(node->files.size());
  std::vector<size_t> rows;
  bool changed = false;
  for (size_t i = 0; i < node->files.size(); ++i) {
    IndexedFile file = node->files[i];
    const Edit done = edit(file);
    changed |= done != Edit::kKeep;
    if (done == Edit::kDrop) continue;
    copy->files.push_back(file);
    rows.push_back(i);
  }
  for (size_t i = 0; i < node->children.size(); ++i) {
    IndexNodePtr child = Edited(node->children[i], judge, edit);
    changed |= child != node->children[i];
    if (!child) continue;
    copy->children.push_back(std::move(child));
    rows.push_back(i);
  }
  if (!changed) return node;
  if (rows.empty()) return nullptr;
  copy->stats = StatsOfRows(*node, rows);
  copy->ComputeVersions();
  return copy;
}

struct Collection {
  const KeptVersions& kept;
  Version end;
  size_t limit;
  std::vector<FileId> dead;

  bool Keeps(Version added, Version removed) const {
    return dead.size() == limit || kept.AnyIn(added, std::min(removed, end));
  }
  bool KeepsAll(const IndexNode& node) const { return Keeps(node.last_added, node.first_removed); }

  IndexEntries Survivors(const IndexNodePtr& node) {
    IndexEntries survivors;
    if (node->is_segment() && dead.size() + node->size() <= limit && !Keeps(node->first_added, node->last_removed)) {
      for (const IndexedFile& file : node->files) dead.push_back(file.id);
      return survivors;
    }
    std::vector<StatsRow> stats = node->stats->Unpack();
    for (size_t i = 0; i < node->files.size(); ++i) {
      const IndexedFile& file = node->files[i];
      Keeps(file.added, file.removed) ? survivors.Add(file, std::move(stats[i])) : dead.push_back(file.id);
    }
    for (size_t i = 0; i < node->children.size(); ++i) {
      const IndexNodePtr& child = node->children[i];
      KeepsAll(*child) ? survivors.Add(child, std::move(stats[i])) : AddMerging(survivors, Survivors(child));
    }
    return survivors;
  }

  // Thinned neighbours become one node, or compaction would leave a segment for every file.
  static void AddMerging(IndexEntries& nodes, IndexEntries entries) {
    if (entries.stats.empty()) return;
    const IndexNodePtr last = nodes.children.empty() ? nullptr : nodes.children.back();
    if (last && last->is_segment() == entries.children.empty() &&
        last->size() + entries.stats.size() <= last->capacity()) {
      IndexEntries both = IndexEntries::Of(*last);
      both.AddAll(std::move(entries));
      entries = std::move(both);
      nodes.RemoveLastChild();
    }
    nodes.AddAll(entries.Seal());
  }
};

// Visits the files that may match, in the nodes that `enters` accepts.
template <typename Enters, typename Visit>
void Search(const IndexNodePtr& node, const Predicate& predicate, Match known, const Enters& enters,
            const Visit& visit) {
  if (!node || !enters(*node)) return;
  StatsBlock::Matches matches;
  if (known == Match::kAll) {
    matches.fill(Match::kAll);
  } else {
    matches = node->stats->Judge(predicate);
  }
  for (size_t i = 0; i < node->size(); ++i) {
    if (matches[i] == Match::kNone) continue;
    node->is_segment() ? visit(node->files[i], matches[i])
                       : Search(node->children[i], predicate, matches[i], enters, visit);
  }
}

auto MayHaveFilesAt(Version at) {
  return [at](const IndexNode& node) { return node.first_added <= at && at < node.last_removed; };
}

}  // namespace

FileSelection FileSelection::Of(std::span<const IndexedFile> files) {
  FileSelection selection;
  for (const IndexedFile& file : files) {
    selection.ids.push_back(file.id);
    if (selection.added.empty() || selection.added.back() != file.added) selection.added.push_back(file.added);
  }
  selection.Sort();
  return selection;
}

void FileSelection::Sort() {
  std::ranges::sort(ids);
  std::ranges::sort(added);
}

bool FileSelection::MayBeIn(const IndexNode& node) const {
  const auto version = std::ranges::lower_bound(added, node.first_added);
  return node.last_added > or_after || (version != added.end() && *version <= node.last_added);
}

bool FileSelection::Has(FileId file) const { return std::ranges::binary_search(ids, file); }

// Values beyond all earlier ones are new, as with keys and dates; values among them are taken to be repeats.
void FileIndex::Totals::Include(const pb::NewFile& file, const StatsRow& row) {
  for (const pb::ColumnStats& column : file.stats()) {
    uint64_t& estimate = distinct[column.column_id()];
    const bool beyond = stats.Find(column.column_id()).Precedes(row.Find(column.column_id()));
    estimate = beyond ? estimate + column.distinct_count() : std::max(estimate, column.distinct_count());
  }
  stats.Include(row);
}

void FileIndex::Totals::Include(const Totals& other) {
  for (const auto& [column, count] : other.distinct) distinct[column] = std::max(distinct[column], count);
  stats.Include(other.stats);
}

void FileIndex::Append(std::span<const pb::NewFile* const> files, Version version, Version born, ColumnId last_column) {
  if (files.empty()) return;
  IndexEntries entries;
  for (const pb::NewFile* file : files) {
    entries.Add(IndexedFile::From(file->file(), version), StatsWithImplied(*file, born, last_column));
    entries.files.back().born = born;
  }
  Totals totals = totals_ ? *totals_ : Totals{.stats = entries.stats.front()};
  for (size_t i = 0; i < files.size(); ++i) totals.Include(*files[i], entries.stats[i]);
  SetRoot(root_ ? AppendUnder(*root_, std::move(entries)) : entries.Seal());
  totals_ = std::make_shared<Totals>(std::move(totals));
}

std::vector<IndexedFile> FileIndex::Adopt(const FileIndex& source, Version at, const FileSelection* only,
                                          Version version) {
  std::vector<IndexedFile> adopted;
  const auto judge = [&](const IndexNode& node) {
    return MayHaveFilesAt(at)(node) && (!only || only->MayBeIn(node)) ? Edit::kChange : Edit::kDrop;
  };
  const IndexNodePtr tree = Edited(source.root_, judge, [&](IndexedFile& file) {
    if (!file.IsLiveAt(at) || (only && !only->Has(file.id))) return Edit::kDrop;
    file.added = version;
    file.removed = kNever;
    adopted.push_back(file);
    return Edit::kChange;
  });
  if (!tree) return adopted;

  Totals totals = totals_ ? *totals_ : *source.totals_;
  totals.Include(*source.totals_);
  totals_ = std::make_shared<Totals>(std::move(totals));
  if (!root_) {
    root_ = tree;
    return adopted;
  }
  const bool under_root = !root_->is_segment();
  IndexEntries segments;
  if (!under_root) segments.Add(root_, root_->stats->Summarize());
  ListSegments(tree, tree->stats->Summarize(), segments);
  SetRoot(under_root ? AppendUnder(*root_, std::move(segments)) : std::move(segments));
  return adopted;
}

std::vector<IndexedFile> FileIndex::Remove(const FileSelection& files, Version version) {
  std::vector<IndexedFile> removed;
  const auto judge = [&](const IndexNode& node) {
    return node.last_removed == kNever && files.MayBeIn(node) ? Edit::kChange : Edit::kKeep;
  };
  root_ = Edited(root_, judge, [&](IndexedFile& file) {
    if (file.removed != kNever || !files.Has(file.id)) return Edit::kKeep;
    file.removed = version;
    removed.push_back(file);
    return Edit::kChange;
  });
  return removed;
}

void FileIndex::Rewind(Version version) {
  const auto judge = [&](const IndexNode& node) {
    if (node.first_added > version) return Edit::kDrop;
    return std::max(node.last_added, node.last_removal) > version ? Edit::kChange : Edit::kKeep;
  };
  root_ = Edited(root_, judge, [&](IndexedFile& file) {
    if (file.added > version) return Edit::kDrop;
    if (file.removed <= version || file.removed == kNever) return Edit::kKeep;
    file.removed = kNever;
    return Edit::kChange;
  });
}

std::vector<FileId> FileIndex::Collect(const KeptVersions& kept, Version end, size_t limit) {
  Collection collection{kept, end, limit};
  if (root_ && !collection.KeepsAll(*root_)) SetRoot(collection.Survivors(root_).Seal());
  return std::move(collection.dead);
}

void FileIndex::SetRoot(IndexEntries nodes) {
  while (nodes.children.size() > 1) nodes = nodes.Seal();
  root_ = nodes.children.empty() ? nullptr : nodes.children.front();
}

std::vector<LiveFile> FileIndex::Prune(const Predicate& predicate, Version at) const {
  std::vector<LiveFile> found;
  Search(root_, WithAbsentColumns(predicate, Enclose(kLastColumn)), Match::kSome, MayHaveFilesAt(at),
         [&](const IndexedFile& file, Match match) {
           if (file.IsLiveAt(at)) found.emplace_back(file.ToDataFile(), file.added, match);
         });
  return found;
}

std::vector<IndexedFile> FileIndex::LiveAt(Version at) const {
  std::vector<IndexedFile> found;
  Search(root_, {}, Match::kAll, MayHaveFilesAt(at), [&](const IndexedFile& file, Match) {
    if (file.IsLiveAt(at)) found.push_back(file);
  });
  return found;
}

std::vector<IndexedFile> FileIndex::Changed(Version after, Version through, const Predicate& predicate) const {
  const auto overlaps = [&](Version first, Version last) { return first <= through && last > after; };
  const auto enters = [&](const IndexNode& node) {
    return overlaps(node.first_added, node.last_added) || overlaps(node.first_removed, node.last_removal);
  };
  std::vector<IndexedFile> found;
  Search(root_, predicate, Match::kSome, enters, [&](const IndexedFile& file, Match) {
    if (file.added == file.removed) return;  // One write added and removed it, so no version has it.
    if (overlaps(file.added, file.added) || overlaps(file.removed, file.removed)) found.push_back(file);
  });
  return found;
}

Bounds FileIndex::Enclose(ColumnId column) const { return totals_ ? totals_->stats.Find(column) : Bounds::OfNoRows(); }

uint64_t FileIndex::EstimateDistinct(ColumnId column) const {
  return totals_ && totals_->distinct.contains(column) ? totals_->distinct.at(column) : 0;
}

void FileIndex::Describe(pb::SavedIndex& saved) const {
  ForEachSegment(root_, [&](const IndexNode&) { saved.set_segments(saved.segments() + 1); });
  if (!totals_) return;
  StatsBlock(std::span(&totals_->stats, 1)).Save(*saved.mutable_totals());
  for (const auto& cell : totals_->stats.cells()) saved.add_distinct_counts(EstimateDistinct(cell.column));
}

void FileIndex::SaveSegments(RecordWriter& writer) const {
  pb::SavedSegment saved;
  ForEachSegment(root_, [&](const IndexNode& segment) {
    saved.Clear();
    for (const IndexedFile& file : segment.files) {
      auto& out = *saved.add_files();
      *out.mutable_file() = file.ToDataFile();
      out.set_added(file.added);
      if (file.removed != kNever) out.set_removed(file.removed);
    }
    segment.stats->Save(*saved.mutable_stats());
    writer.Write(saved);
  });
}

FileIndex FileIndex::Load(const pb::SavedIndex& saved, RecordReader& segments) {
  IndexEntries nodes;
  pb::SavedSegment record;
  for (uint64_t i = 0; i < saved.segments(); ++i) {
    segments.Read(record);
    auto segment = std::make_shared<IndexNode>();
    segment->files.reserve(record.files_size());
    for (const auto& file : record.files()) {
      segment->files.push_back(IndexedFile::From(file.file(), file.added()));
      if (file.has_removed()) segment->files.back().removed = file.removed();
    }
    segment->stats = std::make_shared<StatsBlock>(std::move(*record.mutable_stats()));
    segment->ComputeVersions();
    nodes.Add(segment, segment->stats->Summarize());
  }
  FileIndex index;
  index.SetRoot(std::move(nodes));
  if (saved.has_totals()) {
    Totals totals{.stats = StatsBlock(pb::SavedStats(saved.totals())).Summarize()};
    for (int i = 0; i < saved.distinct_counts_size(); ++i) {
      totals.distinct[saved.totals().columns(i).id()] = saved.distinct_counts(i);
    }
    index.totals_ = std::make_shared<Totals>(std::move(totals));
  }
  return index;
}

}  // namespace varve::catalog
