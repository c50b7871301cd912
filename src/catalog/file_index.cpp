#include "catalog/file_index.h"

#include <algorithm>

namespace varve::catalog {
namespace {

template <typename Visit>
void ForEachSegment(const IndexNodePtr& node, const Visit& visit) {
  if (!node) return;
  if (node->is_segment()) visit(*node);
  for (const IndexNodePtr& child : node->children) ForEachSegment(child, visit);
}

// Returns the nodes that take the place of `node`.
IndexEntries AppendUnder(const IndexNode& node, IndexEntries files) {
  IndexEntries entries = IndexEntries::Of(node);
  if (node.is_segment()) {
    entries.AddAll(std::move(files));
  } else {
    entries.RemoveLastChild();
    entries.AddAll(AppendUnder(*node.children.back(), std::move(files)));
  }
  return entries.Seal();
}

struct Removal {
  FileId id;
  Version added;
  Version version;
  uint64_t row_count = 0;

  // The changed node, which shares its statistics; null if the file is not live under it.
  IndexNodePtr From(const IndexNode& node) {
    if (added < node.first_added || added > node.last_added) return nullptr;
    std::shared_ptr<IndexNode> changed;
    const auto file = std::ranges::find(node.files, id, &IndexedFile::id);
    if (file != node.files.end() && file->removed == kNever) {
      row_count = file->row_count;
      changed = std::make_shared<IndexNode>(node);
      changed->files[file - node.files.begin()].removed = version;
    }
    for (size_t i = 0; i < node.children.size() && !changed; ++i) {
      if (IndexNodePtr child = From(*node.children[i])) {
        changed = std::make_shared<IndexNode>(node);
        changed->children[i] = std::move(child);
      }
    }
    if (changed) changed->ComputeVersions();
    return changed;
  }
};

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
    if (last && last->size() + entries.stats.size() <= last->capacity()) {
      IndexEntries both = IndexEntries::Of(*last);
      both.AddAll(std::move(entries));
      entries = std::move(both);
      nodes.RemoveLastChild();
    }
    nodes.AddAll(entries.Seal());
  }
};

struct Pruning {
  const Predicate& predicate;
  Version at;
  std::vector<LiveFile> found;

  void Search(const IndexNode& node, Match known) {
    if (node.first_added > at || node.last_removed <= at) return;
    StatsBlock::Matches matches;
    if (known == Match::kAll) {
      matches.fill(Match::kAll);
    } else {
      matches = node.stats->Judge(predicate);
    }
    for (size_t i = 0; i < node.size(); ++i) {
      if (matches[i] == Match::kNone) continue;
      if (!node.is_segment()) {
        Search(*node.children[i], matches[i]);
      } else if (const IndexedFile& file = node.files[i]; file.added <= at && at < file.removed) {
        found.emplace_back(file.ToDataFile(), file.added, matches[i]);
      }
    }
  }
};

}  // namespace

// Values beyond all earlier ones are new, as with keys and dates; values among them are taken to be repeats.
void FileIndex::Totals::Include(const pb::NewFile& file, const StatsRow& row) {
  for (const pb::ColumnStats& column : file.stats()) {
    uint64_t& estimate = distinct[column.column_id()];
    const bool beyond = stats.Find(column.column_id()).Precedes(row.Find(column.column_id()));
    estimate = beyond ? estimate + column.distinct_count() : std::max(estimate, column.distinct_count());
  }
  stats.Include(row);
}

void FileIndex::Append(std::span<const pb::NewFile* const> files, Version version) {
  if (files.empty()) return;
  Totals totals = totals_ ? *totals_ : Totals{.stats = StatsRow(*files.front())};
  IndexEntries entries;
  for (const pb::NewFile* file : files) {
    entries.Add(IndexedFile::From(file->file(), version), StatsRow(*file));
    totals.Include(*file, entries.stats.back());
  }
  SetRoot(root_ ? AppendUnder(*root_, std::move(entries)) : entries.Seal());
  totals_ = std::make_shared<Totals>(std::move(totals));
}

std::optional<uint64_t> FileIndex::Remove(FileId file, Version added, Version version) {
  Removal removal{file, added, version};
  IndexNodePtr changed = root_ ? removal.From(*root_) : nullptr;
  if (!changed) return std::nullopt;
  root_ = std::move(changed);
  return removal.row_count;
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
  Pruning pruning{predicate, at};
  if (root_) pruning.Search(*root_, Match::kSome);
  return std::move(pruning.found);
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
