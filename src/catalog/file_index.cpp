#include "catalog/file_index.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "catalog/implied_stats.h"

namespace varve::catalog {
namespace {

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

size_t RoomInLastSegment(const IndexNode& node) {
  return node.is_segment() ? kSegmentFiles - node.size() : RoomInLastSegment(*node.children.back());
}

// With more files in its last segment, which has room for them. `enclosing` is their summary.
IndexNodePtr Grown(const IndexNode& node, const IndexEntries& added, const StatsRow& enclosing) {
  auto copy = std::make_shared<IndexNode>();
  if (node.is_segment()) {
    std::vector<IndexedFile> files = node.Files();
    files.append_range(added.files);
    copy->block = FileBlock(files);
    copy->SetLives(files);
    copy->stats = node.stats.WithMoreRows(added.stats);
  } else {
    copy->children = node.children;
    copy->children.back() = Grown(*node.children.back(), added, enclosing);
    copy->stats = node.stats.WithWiderLastRow(enclosing);
  }
  copy->ComputeVersions();
  return copy;
}

// The segments under `node`, which `summary` encloses, each with its own summary.
void ListSegments(const IndexNodePtr& node, StatsRow summary, IndexEntries& segments) {
  if (node->is_segment()) return segments.Add(node, std::move(summary));
  std::vector<StatsRow> stats = node->stats.Unpack();
  for (size_t i = 0; i < node->size(); ++i) ListSegments(node->children[i], std::move(stats[i]), segments);
}

enum class Edit { kKeep, kChange, kDrop };

StatsBlock StatsOfRows(const IndexNode& node, const std::vector<size_t>& rows) {
  if (rows.size() == node.size()) return node.stats;
  std::vector<StatsRow> all = node.stats.Unpack();
  std::vector<StatsRow> some;
  some.reserve(rows.size());
  for (const size_t row : rows) some.push_back(std::move(all[row]));
  return StatsBlock(some);
}

IndexNodePtr WithLives(const IndexNode& segment, std::vector<Life> lives) {
  auto copy = std::make_shared<IndexNode>(segment.block, std::move(lives), std::vector<IndexNodePtr>(), segment.stats);
  copy->ComputeVersions();
  return copy;
}

// Null if no file is left. `edit` may change a file's life, and says what it did.
template <typename EditFile>
IndexNodePtr WithEditedFiles(const IndexNodePtr& segment, const EditFile& edit) {
  std::vector<IndexedFile> files = segment->Files();
  std::vector<size_t> rows;
  bool changed = false;
  for (size_t i = 0; i < files.size(); ++i) {
    const Edit done = edit(files[i]);
    changed |= done != Edit::kKeep;
    if (done == Edit::kDrop) continue;
    files[rows.size()] = files[i];
    rows.push_back(i);
  }
  if (!changed) return segment;
  if (rows.empty()) return nullptr;
  files.resize(rows.size());
  auto copy = std::make_shared<IndexNode>();
  copy->block = rows.size() == segment->size() ? segment->block : FileBlock(files);
  copy->stats = StatsOfRows(*segment, rows);
  copy->SetLives(files);
  copy->ComputeVersions();
  return copy;
}

// A copy of `node` that shares what is unchanged; null if nothing is left. `judge` says whether a node is to be kept or
// dropped whole, or looked into. `edit` gives what takes a segment's place.
template <typename Judge, typename EditSegment>
IndexNodePtr Edited(const IndexNodePtr& node, const Judge& judge, const EditSegment& edit) {
  const Edit whole = node ? judge(*node) : Edit::kDrop;
  if (whole != Edit::kChange) return whole == Edit::kKeep ? node : nullptr;
  if (node->is_segment()) return edit(node);
  auto copy = std::make_shared<IndexNode>();
  std::vector<size_t> rows;
  for (size_t i = 0; i < node->children.size(); ++i) {
    IndexNodePtr child = Edited(node->children[i], judge, edit);
    if (!child) continue;
    copy->children.push_back(std::move(child));
    rows.push_back(i);
  }
  if (copy->children == node->children) return node;
  if (rows.empty()) return nullptr;
  copy->stats = StatsOfRows(*node, rows);
  copy->ComputeVersions();
  return copy;
}

struct Collection {
  const KeptVersions& kept;
  Version end;
  Garbage& garbage;

  bool Keeps(Version added, Version removed) const { return kept.AnyIn(added, std::min(removed, end)); }

  // Empty if the node stays as it is.
  std::optional<IndexEntries> Survivors(const IndexNode& node) {
    if (garbage.full() || Keeps(node.last_added, node.first_removed)) return std::nullopt;
    return node.is_segment() ? SurvivingFiles(node) : SurvivingChildren(node);
  }

  std::optional<IndexEntries> SurvivingFiles(const IndexNode& segment) {
    const auto stays = [&](const Life& life) { return Keeps(life.added, life.removed); };
    if (std::ranges::all_of(segment.lives, stays)) return std::nullopt;
    IndexEntries survivors;
    if (std::ranges::none_of(segment.lives, stays) && garbage.dead.ids.size() + segment.size() <= garbage.max_files) {
      segment.block.AddTo(garbage.dead);
      return survivors;
    }
    IndexEntries all = IndexEntries::Of(segment);
    for (size_t i = 0; i < all.files.size(); ++i) {
      const IndexedFile& file = all.files[i];
      const bool survives = garbage.full() || Keeps(file.added, file.removed);
      survives ? survivors.Add(file, std::move(all.stats[i])) : garbage.dead.Add(file);
    }
    ++garbage.repacks;
    return survivors;
  }

  std::optional<IndexEntries> SurvivingChildren(const IndexNode& node) {
    IndexEntries survivors;
    std::vector<StatsRow> stats;  // Unpacked at the first change.
    for (size_t i = 0; i < node.children.size(); ++i) {
      std::optional<IndexEntries> left = Survivors(*node.children[i]);
      if (left && stats.empty()) {
        stats = node.stats.Unpack();
        for (size_t before = 0; before < i; ++before) survivors.Add(node.children[before], std::move(stats[before]));
      }
      if (left) {
        AddMerging(survivors, *std::move(left));
      } else if (!stats.empty()) {
        survivors.Add(node.children[i], std::move(stats[i]));
      }
    }
    return stats.empty() ? std::nullopt : std::optional(std::move(survivors));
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
    matches = node->stats.Judge(predicate);
  }
  std::vector<IndexedFile> files;
  for (size_t i = 0, size = node->size(); i < size; ++i) {
    if (matches[i] == Match::kNone) continue;
    if (files.empty()) files = node->Files();
    node->is_segment() ? visit(files[i], matches[i]) : Search(node->children[i], predicate, matches[i], enters, visit);
  }
}

// Gathers the files that are live at one version and not at another.
struct Difference {
  Version at;
  Version other;
  FileTally files;
  std::vector<Version> added;

  void Visit(const IndexNode& node) {
    const bool may_differ =
        other < at ? node.last_added > other : node.first_removed <= other && node.last_removal > at;
    if (!may_differ || !node.MayHaveFilesAt(at)) return;
    for (const IndexNodePtr& child : node.children) Visit(*child);
    if (!node.is_segment()) return;
    added.push_back(node.first_added);
    if (node.AllLiveAt(at) && !node.MayHaveFilesAt(other)) return node.block.AddTo(files);
    for (const IndexedFile& file : node.Files()) {
      if (!file.IsLiveAt(at) || file.IsLiveAt(other)) continue;
      files.Add(file);
      if (file.added != added.back()) added.push_back(file.added);
    }
  }
};

// Each node is followed by its children.
void SaveNode(const IndexNode& node, pb::SavedIndex& saved, BlobNumbers& blobs) {
  const auto add = [&](auto... numbers) { (saved.add_nodes(numbers), ...); };
  add(blobs.Of(node.stats.blob()), node.children.size());
  for (const IndexNodePtr& child : node.children) SaveNode(*child, saved, blobs);
  if (!node.is_segment()) return;
  add(blobs.Of(node.block.blob()), node.lives.size());
  for (const Life& life : node.lives) add(life.added, life.removed == kNever ? 0 : life.removed, life.files);
}

IndexNodePtr LoadNode(const uint64_t*& in, const Blobs& blobs) {
  auto node = std::make_shared<IndexNode>();
  node->stats = StatsBlock(blobs.at(*in++));
  node->children.resize(*in++);
  for (IndexNodePtr& child : node->children) child = LoadNode(in, blobs);
  if (node->is_segment()) {
    node->block = FileBlock(blobs.at(*in++));
    node->lives.resize(*in++);
    for (Life& life : node->lives) {
      life = {in[0], in[1] == 0 ? kNever : in[1], in[2]};
      in += 3;
    }
  }
  node->ComputeVersions();
  return node;
}

}  // namespace

FileSelection FileSelection::Of(std::span<const IndexedFile> files) {
  IdList ids;
  std::vector<Version> added;
  for (const IndexedFile& file : files) {
    ids.Add(file.id);
    if (added.empty() || added.back() != file.added) added.push_back(file.added);
  }
  std::ranges::sort(added);
  return {IdSet(std::move(ids)), std::move(added)};
}

Match FileSelection::Covers(const IndexNode& node) const {
  const auto version = std::ranges::lower_bound(added, node.first_added);
  if (node.last_added <= or_after && (version == added.end() || *version > node.last_added)) return Match::kNone;
  return node.is_segment() ? node.block.AreIn(ids) : Match::kSome;
}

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
  if (root_ && files.size() <= RoomInLastSegment(*root_)) {
    StatsRow enclosing = entries.stats.front();
    for (const StatsRow& row : entries.stats | std::views::drop(1)) enclosing.Include(row);
    root_ = Grown(*root_, entries, enclosing);
  } else {
    SetRoot(root_ ? AppendUnder(*root_, std::move(entries)) : entries.Seal());
  }
  totals_ = std::make_shared<Totals>(std::move(totals));
}

FileTally FileIndex::Adopt(const FileIndex& source, Version at, const FileSelection* only, Version version) {
  FileTally adopted;
  const auto covered = [&](const IndexNode& node) { return only ? only->Covers(node) : Match::kAll; };
  const auto judge = [&](const IndexNode& node) {
    return node.MayHaveFilesAt(at) && covered(node) != Match::kNone ? Edit::kChange : Edit::kDrop;
  };
  const IndexNodePtr tree = Edited(source.root_, judge, [&](const IndexNodePtr& segment) {
    if (segment->AllLiveAt(at) && covered(*segment) == Match::kAll) {
      const uint64_t before = adopted.ids.size();
      segment->block.AddTo(adopted);
      return WithLives(*segment, {{version, kNever, adopted.ids.size() - before}});
    }
    return WithEditedFiles(segment, [&](IndexedFile& file) {
      if (!file.IsLiveAt(at) || (only && !only->ids.Has(file.id))) return Edit::kDrop;
      file.added = version;
      file.removed = kNever;
      adopted.Add(file);
      return Edit::kChange;
    });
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
  if (!under_root) segments.Add(root_, root_->stats.Summarize());
  ListSegments(tree, tree->stats.Summarize(), segments);
  SetRoot(under_root ? AppendUnder(*root_, std::move(segments)) : std::move(segments));
  return adopted;
}

FileTally FileIndex::Remove(const FileSelection& files, Version version) {
  FileTally removed;
  const auto judge = [&](const IndexNode& node) {
    return node.last_removed == kNever && files.Covers(node) != Match::kNone ? Edit::kChange : Edit::kKeep;
  };
  root_ = Edited(root_, judge, [&](const IndexNodePtr& segment) {
    if (segment->first_removed == kNever && files.Covers(*segment) == Match::kAll) {
      segment->block.AddTo(removed);
      std::vector<Life> lives = segment->lives;
      for (Life& life : lives) life.removed = version;
      return WithLives(*segment, std::move(lives));
    }
    return WithEditedFiles(segment, [&](IndexedFile& file) {
      if (file.removed != kNever || !files.ids.Has(file.id)) return Edit::kKeep;
      file.removed = version;
      removed.Add(file);
      return Edit::kChange;
    });
  });
  return removed;
}

void FileIndex::Rewind(Version version) {
  const auto judge = [&](const IndexNode& node) {
    if (node.first_added > version) return Edit::kDrop;
    return std::max(node.last_added, node.last_removal) > version ? Edit::kChange : Edit::kKeep;
  };
  root_ = Edited(root_, judge, [&](const IndexNodePtr& segment) {
    return WithEditedFiles(segment, [&](IndexedFile& file) {
      if (file.added > version) return Edit::kDrop;
      if (file.removed <= version || file.removed == kNever) return Edit::kKeep;
      file.removed = kNever;
      return Edit::kChange;
    });
  });
}

void FileIndex::Collect(const KeptVersions& kept, Version end, Garbage& garbage) {
  if (const auto left = root_ ? Collection{kept, end, garbage}.Survivors(*root_) : std::nullopt) SetRoot(left->Seal());
}

void FileIndex::SetRoot(IndexEntries nodes) {
  while (nodes.children.size() > 1) nodes = nodes.Seal();
  root_ = nodes.children.empty() ? nullptr : nodes.children.front();
}

std::vector<LiveFile> FileIndex::Prune(const Predicate& predicate, Version at) const {
  std::vector<LiveFile> found;
  const auto enters = [at](const IndexNode& node) { return node.MayHaveFilesAt(at); };
  Search(root_, WithAbsentColumns(predicate, Enclose(kLastColumn)), Match::kSome, enters,
         [&](const IndexedFile& file, Match match) {
           if (file.IsLiveAt(at)) found.emplace_back(file.ToDataFile(), file.added, match);
         });
  return found;
}

std::vector<LiveFile> FileIndex::List(const FileSelection& files, Version at) const {
  std::vector<LiveFile> found;
  const auto enters = [&](const IndexNode& node) {
    return node.MayHaveFilesAt(at) && files.Covers(node) != Match::kNone;
  };
  Search(root_, {}, Match::kAll, enters, [&](const IndexedFile& file, Match) {
    if (file.IsLiveAt(at) && files.ids.Has(file.id)) found.emplace_back(file.ToDataFile(), file.added);
  });
  return found;
}

FileSelection FileIndex::OnlyAt(Version at, Version other) const {
  Difference difference{at, other};
  if (root_) difference.Visit(*root_);
  return {IdSet(std::move(difference.files.ids)), std::move(difference.added)};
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

void FileIndex::Save(pb::SavedIndex& saved, BlobNumbers& blobs) const {
  if (root_) SaveNode(*root_, saved, blobs);
  if (!totals_) return;
  saved.set_totals(*StatsBlock(std::span(&totals_->stats, 1)).blob());
  for (const auto& cell : totals_->stats.cells()) saved.add_distinct_counts(EstimateDistinct(cell.column));
}

FileIndex FileIndex::Load(const pb::SavedIndex& saved, const Blobs& blobs) {
  FileIndex index;
  if (const uint64_t* in = saved.nodes().data(); !saved.nodes().empty()) index.root_ = LoadNode(in, blobs);
  if (saved.totals().empty()) return index;
  Totals totals{.stats = StatsBlock(MakeBlob(saved.totals())).Unpack().front()};
  for (int i = 0; i < saved.distinct_counts_size(); ++i) {
    totals.distinct[totals.stats.cells()[i].column] = saved.distinct_counts(i);
  }
  index.totals_ = std::make_shared<Totals>(std::move(totals));
  return index;
}

}  // namespace varve::catalog
