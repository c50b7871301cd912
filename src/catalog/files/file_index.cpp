#include "catalog/files/file_index.h"

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/error.h"
#include "catalog/born_masked.h"
#include "catalog/files/implied_stats.h"

namespace varve::catalog {
namespace {

// Returns the nodes that take the place of `node`. `added` is files, or else nodes that are lower than it.
IndexEntries AppendUnder(const IndexNode& node, IndexEntries added) {
  IndexEntries entries = IndexEntries::Of(node);
  if (node.height() > (added.children.empty() ? 0 : added.children.front()->height() + 1)) {
    added = AppendUnder(*entries.children.back(), std::move(added));
    entries.RemoveLastChild();
  }
  entries.AddAll(std::move(added));
  return entries.Seal();
}

size_t RoomInLastSegment(const IndexNode& node) {
  return node.is_segment() ? kSegmentFiles - node.size() : RoomInLastSegment(*node.Child(node.size() - 1));
}

// With more files in its last segment, which has room for them. `enclosing` is their summary.
IndexNodePtr Grown(const IndexNode& node, const IndexEntries& added, const StatsRow& enclosing) {
  if (node.is_segment()) {
    std::vector<IndexedFile> files = node.Files();
    files.append_range(added.files);
    return std::make_shared<IndexNode>(files, node.stats().WithMoreRows(added.stats));
  }
  std::vector<IndexNodePtr> children = node.Children();
  children.back() = Grown(*children.back(), added, enclosing);
  return std::make_shared<IndexNode>(std::move(children), node.stats().WithWiderLastRow(enclosing));
}

// The nodes of that height under `node`, which `summary` encloses, each with its own summary.
void ListNodes(const IndexNodePtr& node, StatsRow summary, int height, IndexEntries& nodes) {
  if (node->height() == height) return nodes.Add(node, std::move(summary));
  std::vector<StatsRow> stats = node->stats().Unpack();
  for (size_t i = 0; i < node->size(); ++i) ListNodes(node->Child(i), std::move(stats[i]), height, nodes);
}

enum class Edit { kKeep, kChange, kDrop };

StatsBlock StatsOfRows(const IndexNode& node, const std::vector<size_t>& rows) {
  if (rows.size() == node.size()) return node.stats();
  std::vector<StatsRow> all = node.stats().Unpack();
  std::vector<StatsRow> some;
  some.reserve(rows.size());
  for (const size_t row : rows) some.push_back(std::move(all[row]));
  return StatsBlock(some);
}

template <typename EditFile>
IndexNodePtr EditedSegment(const IndexNodePtr& segment, const EditFile& edit) {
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
  return std::make_shared<IndexNode>(std::span(files).first(rows.size()), StatsOfRows(*segment, rows),
                                     rows.size() == files.size() ? segment->block() : FileBlock());
}

uint64_t FilesUnder(const IndexNode& node) { return node.is_segment() ? node.size() : node.file_count(); }

// What takes a node's place, with null for nothing. Empty if the node must be looked into.
using Verdict = std::optional<IndexNodePtr>;

// A copy of `node` that shares what is unchanged; null if nothing is left. `judge` gives a Verdict on a node. `edit`
// may change a file's life, and says what it did.
template <typename Judge, typename EditFile>
IndexNodePtr Edited(const IndexNodePtr& node, const Judge& judge, const EditFile& edit) {
  if (!node) return nullptr;
  if (Verdict whole = judge(node)) return *std::move(whole);
  if (node->is_segment()) return EditedSegment(node, edit);
  const std::vector<IndexNodePtr> before = node->Children();
  std::vector<IndexNodePtr> children;
  std::vector<size_t> rows;
  std::vector<size_t> thinned;  // These are places among `children`.
  for (size_t i = 0; i < before.size(); ++i) {
    IndexNodePtr child = Edited(before[i], judge, edit);
    if (!child) continue;
    if (FilesUnder(*child) < FilesUnder(*before[i])) thinned.push_back(children.size());
    children.push_back(std::move(child));
    rows.push_back(i);
  }
  if (children == before) return node;
  if (rows.empty()) return nullptr;
  StatsBlock stats = StatsOfRows(*node, rows);
  if (!thinned.empty()) {
    std::vector<StatsRow> summaries = stats.Unpack();
    for (const size_t child : thinned) summaries[child] = children[child]->stats().Summarize();
    stats = StatsBlock(summaries);
  }
  return std::make_shared<IndexNode>(std::move(children), std::move(stats));
}

struct Collection {
  const KeptVersions& kept;
  Version end;
  Garbage& garbage;

  bool Keeps(Version added, Version removed) const { return kept.AnyIn(added, std::min(removed, end)); }

  // Empty if the node stays as it is.
  std::optional<IndexEntries> Survivors(const IndexNode& node) {
    if (garbage.full() || Keeps(node.versions().last_added, node.versions().first_removed)) return std::nullopt;
    return node.is_segment() ? SurvivingFiles(node) : SurvivingChildren(node);
  }

  std::optional<IndexEntries> SurvivingFiles(const IndexNode& segment) {
    const auto stays = [&](const Life& life) { return Keeps(life.added, life.removed); };
    if (std::ranges::all_of(segment.lives(), stays)) return std::nullopt;
    IndexEntries survivors;
    if (std::ranges::none_of(segment.lives(), stays) && garbage.dead.ids.size() + segment.size() <= garbage.max_files) {
      segment.AddTo(garbage.dead);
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
    const std::vector<IndexNodePtr> children = node.Children();
    for (size_t i = 0; i < children.size(); ++i) {
      std::optional<IndexEntries> left = Survivors(*children[i]);
      if (left && stats.empty()) {
        stats = node.stats().Unpack();
        for (size_t before = 0; before < i; ++before) survivors.Add(children[before], std::move(stats[before]));
      }
      if (left) {
        AddMerging(survivors, *std::move(left));
      } else if (!stats.empty()) {
        survivors.Add(children[i], std::move(stats[i]));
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

// Conditions that must all hold.
using Terms = std::vector<const Predicate*>;

void AddTerms(const Predicate& predicate, Terms& terms) {
  if (predicate.kind != Predicate::Kind::kAnd) return terms.push_back(&predicate);
  for (const Predicate& child : predicate.children) AddTerms(child, terms);
}

// A term that holds for all of a node is not judged again below it.
template <typename Enters, typename Visit>
void SearchByTerms(const IndexNode& node, const Terms& terms, const Enters& enters, const Visit& visit) {
  if (!enters(node, terms.empty() ? Match::kAll : Match::kSome)) return;
  StatsBlock::Matches matches;
  matches.fill(Match::kAll);
  const std::span of_rows(matches.data(), node.size());
  std::vector<Terms> open(node.is_segment() ? 0 : of_rows.size());
  for (const Predicate* term : terms) {
    const StatsBlock::Matches own = node.stats().Judge(*term);
    for (size_t i = 0; i < of_rows.size(); ++i) matches[i] = std::min(matches[i], own[i]);
    if (std::ranges::count(of_rows, Match::kNone) == std::ssize(of_rows)) return;
    for (size_t i = 0; i < open.size(); ++i) {
      if (own[i] == Match::kSome && matches[i] != Match::kNone) open[i].push_back(term);
    }
  }
  const std::vector<IndexedFile> files = node.Files();
  for (size_t i = 0; i < of_rows.size(); ++i) {
    if (matches[i] == Match::kNone) continue;
    node.is_segment() ? visit(files[i], matches[i]) : SearchByTerms(*node.Child(i), open[i], enters, visit);
  }
}

// Visits the files that may match, in the nodes that `enters` accepts.
template <typename Enters, typename Visit>
void Search(const IndexNodePtr& root, const Predicate& predicate, const Enters& enters, const Visit& visit) {
  Terms terms;
  AddTerms(predicate, terms);
  if (root) SearchByTerms(*root, terms, enters, visit);
}

// Gathers the files that are live at one version and not at another.
struct Difference {
  Version at;
  Version other;
  FileTally files;
  IdList added;

  void Visit(const IndexNode& node) {
    const Versions& lives = node.versions();
    const bool may_differ =
        other < at ? lives.last_added > other : lives.first_removed <= other && lives.last_removal > at;
    if (!may_differ || !lives.MayBeLiveAt(at)) return;
    if (node.is_tallied() && lives.AllLiveAt(at) && !lives.MayBeLiveAt(other)) {
      added.Add({lives.first_added, lives.last_added + 1});
      return node.AddTo(files);
    }
    for (const IndexNodePtr& child : node.Children()) Visit(*child);
    for (const IndexedFile& file : node.Files()) {
      if (!file.IsLiveAt(at) || file.IsLiveAt(other)) continue;
      files.Add(file);
      added.Add(file.added);
    }
  }
};

struct Original {
  Version born = 0;
  StatsRow stats;
};
using Originals = std::map<FileId, Original>;  // By data file.

void FindOriginals(const IndexNode& node, const FileSelection& files, Originals& found) {
  if (files.Covers(node) == Match::kNone) return;
  for (const IndexNodePtr& child : node.Children()) FindOriginals(*child, files, found);
  if (!node.is_segment()) return;
  IndexEntries entries = IndexEntries::Of(node);
  for (auto [file, stats] : std::views::zip(entries.files, entries.stats)) {
    if (files.ids.Has(file.id)) found[file.data_id()] = {file.born, std::move(stats)};
  }
}

// A bound is a value of some row, so it must go with that row's file, or checkpoints would keep an erased value.
StatsRow NarrowedTo(const IndexNode& files, const StatsRow& totals) {
  StatsRow narrowed = files.stats().Summarize();
  narrowed.Set(kLastColumn, totals.Find(kLastColumn));
  return narrowed;
}

// Each node is followed by its children.
void SaveNode(const IndexNode& node, pb::SavedIndex& saved, BlobNumbers& blobs) {
  const auto add = [&](auto... numbers) { (saved.add_nodes(numbers), ...); };
  const std::vector<IndexNodePtr> children = node.Children();
  add(blobs.Of(node.stats().blob()), children.size());
  for (const IndexNodePtr& child : children) SaveNode(*child, saved, blobs);
  if (!node.is_segment()) return;
  add(blobs.Of(node.block().blob()), node.lives().size());
  for (const Life& life : node.lives()) add(life.added, life.removed == kNever ? 0 : life.removed, life.files);
}

IndexNodePtr LoadNode(const uint64_t*& in, const Blobs& blobs) {
  StatsBlock stats(blobs.at(*in++));
  if (std::vector<IndexNodePtr> children(*in++); !children.empty()) {
    for (IndexNodePtr& child : children) child = LoadNode(in, blobs);
    return std::make_shared<IndexNode>(std::move(children), std::move(stats));
  }
  FileBlock block(blobs.at(*in++));
  std::vector<Life> lives(*in++);
  for (Life& life : lives) {
    life = {in[0], in[1] == 0 ? kNever : in[1], in[2]};
    in += 3;
  }
  return std::make_shared<IndexNode>(std::move(block), std::move(lives), std::move(stats));
}

}  // namespace

FileSelection FileSelection::Of(std::span<const IndexedFile> files) {
  IdList ids;
  IdList added;
  for (const IndexedFile& file : files) {
    ids.Add(file.id);
    if (added.empty() || added.runs().back().end != file.added + 1) added.Add(file.added);
  }
  return {IdSet(std::move(ids)), IdSet(std::move(added))};
}

Match FileSelection::Covers(const IndexNode& node) const {
  const Versions& lives = node.versions();
  const IdRun versions{lives.first_added, lives.last_added + 1};
  if (lives.last_added <= or_after && added.Covers(versions) == Match::kNone) return Match::kNone;
  return node.is_tallied() ? node.AreIn(ids) : Match::kSome;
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

void FileIndex::Append(std::span<const pb::NewFile* const> files, Version version, Version born, ColumnId last_column,
                       const FileSelection& replaced) {
  if (files.empty()) return;
  Originals originals;
  const auto is_masked = [](const pb::NewFile* file) { return file->file().has_mask() && !IsBornMasked(*file); };
  if (root_ && std::ranges::any_of(files, is_masked)) FindOriginals(*root_, replaced, originals);
  IndexEntries entries;
  for (const pb::NewFile* file : files) {
    const auto original = originals.extract(file->file().mask().data_id());
    if (is_masked(file) && !original) throw Error(sqlstate::kInternal, "a mask replaces no entry of its data file");
    entries.Add(IndexedFile::From(file->file(), version),
                original ? original.mapped().stats : StatsWithImplied(*file, born, last_column));
    entries.files.back().born = original ? original.mapped().born : born;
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
  const auto judge = [&](const IndexNodePtr& node) -> Verdict {
    if (!node->versions().MayBeLiveAt(at)) return nullptr;
    const Match selected = only ? only->Covers(*node) : Match::kAll;
    if (selected == Match::kNone) return nullptr;
    if (selected == Match::kSome || !node->is_tallied() || !node->versions().AllLiveAt(at)) return std::nullopt;
    node->AddTo(adopted);
    return node->Relived(version, kNever);
  };
  const IndexNodePtr tree = Edited(source.root_, judge, [&](IndexedFile& file) {
    if (!file.IsLiveAt(at) || (only && !only->ids.Has(file.id))) return Edit::kDrop;
    file.added = version;
    file.removed = kNever;
    adopted.Add(file);
    return Edit::kChange;
  });
  if (!tree) return adopted;

  Totals totals{NarrowedTo(*tree, source.totals_->stats), source.totals_->distinct};
  if (totals_) totals.Include(*totals_);
  totals_ = std::make_shared<Totals>(std::move(totals));
  if (!root_) {
    root_ = tree;
    return adopted;
  }
  // Many files come with their summaries; a few would leave those nearly empty.
  const int height = std::min(adopted.ids.size() > kSegmentFiles * kSummaryFanout ? 1 : 0, root_->height());
  const bool under_root = root_->height() > height;
  IndexEntries nodes;
  if (!under_root) nodes.Add(root_, root_->stats().Summarize());
  ListNodes(tree, tree->stats().Summarize(), height, nodes);
  SetRoot(under_root ? AppendUnder(*root_, std::move(nodes)) : std::move(nodes));
  return adopted;
}

FileTally FileIndex::Remove(const FileSelection& files, Version version) {
  FileTally removed;
  const auto judge = [&](const IndexNodePtr& node) -> Verdict {
    const Match selected = node->versions().last_removed == kNever ? files.Covers(*node) : Match::kNone;
    if (selected == Match::kNone) return node;
    if (selected == Match::kSome || node->versions().first_removed != kNever) return std::nullopt;
    node->AddTo(removed);
    return node->Relived(0, version);
  };
  root_ = Edited(root_, judge, [&](IndexedFile& file) {
    if (file.removed != kNever || !files.ids.Has(file.id)) return Edit::kKeep;
    file.removed = version;
    removed.Add(file);
    return Edit::kChange;
  });
  return removed;
}

void FileIndex::Rewind(Version version) {
  const auto judge = [&](const IndexNodePtr& node) -> Verdict {
    const Versions& lives = node->versions();
    if (lives.first_added > version) return nullptr;
    return std::max(lives.last_added, lives.last_removal) > version ? Verdict() : node;
  };
  root_ = Edited(root_, judge, [&](IndexedFile& file) {
    if (file.added > version) return Edit::kDrop;
    if (file.removed <= version || file.removed == kNever) return Edit::kKeep;
    file.removed = kNever;
    return Edit::kChange;
  });
}

void FileIndex::Collect(const KeptVersions& kept, Version end, Garbage& garbage) {
  const auto left = root_ ? Collection{kept, end, garbage}.Survivors(*root_) : std::nullopt;
  if (!left) return;
  SetRoot(left->Seal());
  totals_ = root_ ? std::make_shared<Totals>(NarrowedTo(*root_, totals_->stats), totals_->distinct) : nullptr;
}

void FileIndex::SetRoot(IndexEntries nodes) {
  while (nodes.children.size() > 1) nodes = nodes.Seal();
  root_ = nodes.children.empty() ? nullptr : nodes.children.front();
}

std::vector<LiveFile> FileIndex::Prune(const Predicate& predicate, Version at) const {
  std::vector<LiveFile> found;
  const auto enters = [at](const IndexNode& node, Match) { return node.versions().MayBeLiveAt(at); };
  Search(root_, WithAbsentColumns(predicate, Enclose(kLastColumn)), enters, [&](const IndexedFile& file, Match match) {
    if (file.IsLiveAt(at)) found.emplace_back(file.ToDataFile(), file.added, match);
  });
  return found;
}

std::vector<LiveFile> FileIndex::PruneTo(const Predicate& predicate, Version at, Match match,
                                         uint64_t enough_rows) const {
  std::vector<LiveFile> found;
  uint64_t rows = 0;
  const auto enters = [&](const IndexNode& node, Match known) {
    return rows < enough_rows && known <= match && node.versions().MayBeLiveAt(at);
  };
  Search(root_, WithAbsentColumns(predicate, Enclose(kLastColumn)), enters, [&](const IndexedFile& file, Match own) {
    if (own != match || !file.IsLiveAt(at) || rows >= enough_rows) return;
    found.emplace_back(file.ToDataFile(), file.added, match);
    rows += file.row_count;
  });
  return found;
}

FileCount FileIndex::Count(const Predicate& predicate, Version at) const {
  FileCount count;
  const auto add = [&](uint64_t files, uint64_t rows, Match match) {
    count.files += files;
    count.rows += rows;
    if (match == Match::kAll) count.sure_rows += rows;
  };
  const auto enters = [&](const IndexNode& node, Match known) {
    const bool is_whole = known == Match::kAll && !node.is_segment() && node.versions().AllLiveAt(at);
    if (is_whole) add(node.file_count(), node.row_count(), known);
    return !is_whole && node.versions().MayBeLiveAt(at);
  };
  Search(root_, WithAbsentColumns(predicate, Enclose(kLastColumn)), enters, [&](const IndexedFile& file, Match match) {
    if (file.IsLiveAt(at)) add(1, file.row_count, match);
  });
  return count;
}

std::vector<LiveFile> FileIndex::List(const FileSelection& files, Version at) const {
  std::vector<LiveFile> found;
  const auto enters = [&](const IndexNode& node, Match) {
    return node.versions().MayBeLiveAt(at) && files.Covers(node) != Match::kNone;
  };
  Search(root_, {.kind = Predicate::Kind::kAnd}, enters, [&](const IndexedFile& file, Match) {
    if (file.IsLiveAt(at) && files.ids.Has(file.id)) found.emplace_back(file.ToDataFile(), file.added);
  });
  return found;
}

FileSelection FileIndex::OnlyAt(Version at, Version other) const {
  Difference difference{at, other};
  if (root_) difference.Visit(*root_);
  return {IdSet(std::move(difference.files.ids)), IdSet(std::move(difference.added))};
}

std::vector<IndexedFile> FileIndex::Changed(Version after, Version through, const Predicate& predicate) const {
  const auto overlaps = [&](Version first, Version last) { return first <= through && last > after; };
  const auto enters = [&](const IndexNode& node, Match) {
    const Versions& lives = node.versions();
    return overlaps(lives.first_added, lives.last_added) || overlaps(lives.first_removed, lives.last_removal);
  };
  std::vector<IndexedFile> found;
  Search(root_, predicate, enters, [&](const IndexedFile& file, Match) {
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
