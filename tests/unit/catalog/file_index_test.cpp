#include "catalog/files/file_index.h"

#include <algorithm>
#include <random>

#include "catalog/sorted_ranges.h"
#include "writes.h"

namespace varve::catalog {
namespace {

using Kind = Predicate::Kind;
using Bound = Predicate::Bound;

Predicate Range(std::optional<Bound> lower, std::optional<Bound> upper, ColumnId column = 1) {
  return {.kind = Kind::kRange, .column = column, .lower = std::move(lower), .upper = std::move(upper)};
}
Predicate Equal(const std::string& key) { return Range(Bound{key}, Bound{key}); }
Predicate Unequal(const std::string& key) {
  return {Kind::kOr, {Range({}, Bound{key, false}), Range(Bound{key, false}, {})}};
}

FileIndex IndexOf(const pb::NewFile& file) {
  FileIndex index;
  index.Append(std::array{&file}, 1, 1);
  return index;
}

Match Judge(const pb::NewFile& file, const Predicate& predicate) {
  const std::vector<LiveFile> found = IndexOf(file).Prune(predicate, 1);
  return found.empty() ? Match::kNone : found.front().match;
}

TEST(PruningTest, UsesBoundsExactly) {
  const pb::NewFile file = File(1, "c", "e");
  EXPECT_EQ(Judge(file, Range(Bound{"c"}, Bound{"e"})), Match::kAll);
  EXPECT_EQ(Judge(file, Range(Bound{"c", false}, {})), Match::kSome);
  EXPECT_EQ(Judge(file, Range(Bound{"e"}, {})), Match::kSome);
  EXPECT_EQ(Judge(file, Range(Bound{"e", false}, {})), Match::kNone);
  EXPECT_EQ(Judge(file, Range({}, Bound{"c", false})), Match::kNone);
  EXPECT_EQ(Judge(file, {.kind = Kind::kIsNull, .column = 1}), Match::kNone);
  EXPECT_EQ(Judge(File(1, "c", "e", 10), Equal("d")), Match::kNone);
}

TEST(PruningTest, NanIsTheHighestValue) {
  const std::string seven = "\xc0\x1c";
  const std::string nan = "\xff\xf8";
  const pb::NewFile file = File(1, seven, nan);
  EXPECT_EQ(Judge(file, Unequal(seven)), Match::kSome);
  EXPECT_EQ(Judge(file, Range(Bound{"\xc0\x59", false}, {})), Match::kSome);
  EXPECT_EQ(Judge(file, Equal(seven)), Match::kSome);
  EXPECT_EQ(IndexOf(file).Enclose(1).max.view(), nan);
}

TEST(PruningTest, CutBoundsStillEncloseLongStrings) {
  const std::string across_the_cut = std::string(kMaxKeyBytes - 1, 'p') + "\u00e9" + std::string(267, 'p');
  for (const std::string& prefix : {std::string(300, 'p'), across_the_cut, std::string(300, '\xff')}) {
    const pb::NewFile file = File(1, prefix + "b", prefix + "y");
    EXPECT_EQ(Judge(file, Equal(prefix + "b")), Match::kSome);
    EXPECT_EQ(Judge(file, Equal(prefix + "y")), Match::kSome);
    EXPECT_EQ(Judge(file, Range({}, Bound{prefix + "c"})), Match::kSome);
    EXPECT_EQ(Judge(file, Equal("a")), Match::kNone);
    EXPECT_TRUE(IndexOf(file).Enclose(1).ToStats(1).inexact());
  }
}

TEST(PruningTest, UnknownNullsAreNotNoNulls) {
  const pb::NewFile uncounted = File(1, "7", "7", std::nullopt);
  pb::NewFile without_column = uncounted;
  without_column.clear_stats();
  for (const pb::NewFile& file : {uncounted, without_column}) {
    EXPECT_EQ(Judge(file, {.kind = Kind::kIsNull, .column = 1}), Match::kSome);
    EXPECT_EQ(Judge(file, {.kind = Kind::kIsNotNull, .column = 1}), Match::kSome);
    EXPECT_EQ(Judge(file, Equal("7")), Match::kSome);
    FileIndex index = IndexOf(File(2));
    index.Append(std::array{&file}, 2, 2);
    EXPECT_FALSE(index.Enclose(1).ToStats(1).has_null_count());
  }
}

// Files of real rows, whose statistics are partly withheld.
class RandomFiles {
 public:
  using Value = std::optional<std::string>;
  using Row = std::array<Value, 2>;
  struct Entry {
    pb::NewFile file;
    std::vector<Row> rows;
    Version added;
    Version removed = kNever;
    bool collected = false;
  };

  explicit RandomFiles(uint64_t seed) : random_(seed) {}

  size_t Below(size_t limit) { return random_() % limit; }

  // Column 1 rises with the file's ID; column 2 is anything.
  std::string MakeKey(ColumnId column, FileId near) {
    if (column == 1) return fmt::format("{:06}", near + Below(3));
    std::string key(Below(8) == 0 ? kMaxKeyBytes - 1 : 0, Below(2) == 0 ? 'p' : '\xff');
    for (size_t length = Below(4); length > 0; --length) key += std::array{'\0', 'p', '\x7f', '\xff'}[Below(4)];
    return key;
  }

  Entry MakeFile(FileId id, Version version) {
    Entry entry{.rows = std::vector<Row>(Below(4)), .added = version};
    entry.file.mutable_file()->set_id(id);
    entry.file.mutable_file()->set_row_count(entry.rows.size());
    for (const ColumnId column : {2, 1}) {
      const size_t rarity = column == 1 ? 500 : 6;
      pb::ColumnStats stats;
      stats.set_column_id(column);
      stats.set_null_count(0);
      for (Row& row : entry.rows) {
        if (Below(rarity) == 0) {
          stats.set_null_count(stats.null_count() + 1);
          continue;
        }
        const std::string& key = row[column - 1].emplace(MakeKey(column, id));
        if (!stats.has_min() || key < stats.min()) stats.set_min(key);
        if (!stats.has_max() || key > stats.max()) stats.set_max(key);
      }
      if (Below(rarity) == 0) stats.clear_min();
      if (Below(rarity) == 0) stats.clear_max();
      if (Below(rarity) == 0) stats.clear_null_count();
      if (Below(rarity) != 0) *entry.file.add_stats() = stats;
    }
    return entry;
  }

  Predicate MakePredicate(size_t files, int depth = 2) {
    Predicate predicate{.kind = static_cast<Kind>(Below(2) == 0 ? 3 : Below(6)), .column = ColumnId(1 + Below(2))};
    for (auto* bound : {&predicate.lower, &predicate.upper}) {
      if (Below(3) != 0) *bound = Bound{MakeKey(predicate.column, Below(files)), Below(2) == 0};
    }
    if (predicate.kind == Kind::kOr && Below(2) == 0) return MakeRanges(predicate.column, files);
    if (predicate.kind == Kind::kOr) predicate.column = 0;
    for (size_t count = depth == 0 ? 0 : Below(3); count > 0; --count) {
      predicate.children.push_back(MakePredicate(files, depth - 1));
    }
    return predicate;
  }

 private:
  Predicate MakeRanges(ColumnId column, size_t files) {
    std::set<std::string> ends;
    for (size_t count = Below(12); count > 0; --count) ends.insert(MakeKey(column, Below(files)));
    std::vector<Predicate> ranges;
    for (const std::string& end : ends) {
      if (ranges.empty() || Below(2) == 0) ranges.push_back({Kind::kRange, {}, column, Bound{end}});
      ranges.back().upper = Bound{end};
    }
    return SortedRanges(column, std::move(ranges));
  }

  std::mt19937_64 random_;
};

bool Satisfies(const RandomFiles::Row& row, const Predicate& predicate, bool opaque) {
  const auto child = [&](const Predicate& part) { return Satisfies(row, part, opaque); };
  const auto& [kind, children, column, lower, upper] = predicate;
  if (kind == Kind::kOpaque) return opaque;
  if (kind == Kind::kAnd) return std::ranges::all_of(children, child);
  if (kind == Kind::kOr) return std::ranges::any_of(children, child);
  const auto& value = row[column - 1];
  if (kind != Kind::kRange) return value.has_value() == (kind == Kind::kIsNotNull);
  return value && (!lower || *value > lower->key || (lower->inclusive && *value == lower->key)) &&
         (!upper || *value < upper->key || (upper->inclusive && *value == upper->key));
}

// The index must judge each file as it would alone, and never against its rows.
void CheckPrune(const FileIndex& index, const std::vector<RandomFiles::Entry>& model, const Predicate& predicate,
                Version at) {
  const std::vector<LiveFile> found = index.Prune(predicate, at);
  auto next = found.begin();
  for (const auto& entry : model) {
    if (at < entry.added || at >= entry.removed) continue;
    const bool listed = next != found.end() && next->file.id() == entry.file.file().id();
    const Match match = listed ? next++->match : Match::kNone;
    if (entry.rows.empty()) continue;
    ASSERT_EQ(match, Judge(entry.file, predicate));
    for (const auto& row : entry.rows) {
      ASSERT_FALSE(match == Match::kNone && Satisfies(row, predicate, true));
      ASSERT_FALSE(match == Match::kAll && !Satisfies(row, predicate, false));
    }
  }
  ASSERT_EQ(next, found.end());

  const auto rows_of = [](const std::vector<LiveFile>& files, Match match) {
    uint64_t rows = 0;
    for (const LiveFile& live : files) rows += live.match == match ? live.file.row_count() : 0;
    return rows;
  };
  const FileCount count = index.Count(predicate, at);
  ASSERT_EQ(count.files, found.size());
  ASSERT_EQ(count.sure_rows, rows_of(found, Match::kAll));
  ASSERT_EQ(count.rows - count.sure_rows, rows_of(found, Match::kSome));
  for (const Match match : {Match::kSome, Match::kAll}) {
    ASSERT_EQ(rows_of(index.PruneTo(predicate, at, match, UINT64_MAX), match), rows_of(found, match));
    const uint64_t first_rows = rows_of(index.PruneTo(predicate, at, match, 1), match);
    ASSERT_TRUE(first_rows < 4 && (first_rows > 0) == (rows_of(found, match) > 0));
  }
}

FileIndex Reloaded(const FileIndex& index) {
  pb::SavedIndex saved;
  BlobNumbers blobs;
  index.Save(saved, blobs);
  return FileIndex::Load(saved, std::move(blobs).Finish());
}

FileIds Listed(const IdList& files) {
  FileIds ids;
  for (const IdRun run : files.runs()) ids.append_range(std::views::iota(run.begin, run.end));
  return ids;
}

FileIds Collected(FileIndex& index, const KeptVersions& kept, size_t limit) {
  Garbage garbage{.max_files = limit, .max_repacks = SIZE_MAX};
  index.Collect(kept, kNever, garbage);
  return Listed(garbage.dead.ids);
}

// What one version has and another lacks is found, and can be given to another index.
void CheckDifference(const FileIndex& index, const std::vector<RandomFiles::Entry>& model, Version at, Version other) {
  FileIds expected;
  uint64_t rows = 0;
  for (const auto& entry : model) {
    const auto is_live = [&](Version version) { return entry.added <= version && version < entry.removed; };
    if (!is_live(at) || is_live(other)) continue;
    expected.push_back(entry.file.file().id());
    rows += entry.rows.size();
  }
  const auto ids_of = [](const std::vector<LiveFile>& files) {
    return files | std::views::transform([](auto& live) { return live.file.id(); }) | std::ranges::to<FileIds>();
  };
  const FileSelection difference = index.OnlyAt(at, other);
  ASSERT_EQ(ids_of(index.List(difference, at)), expected);
  FileIndex copy;
  const FileTally adopted = copy.Adopt(index, at, &difference, 100);
  ASSERT_EQ(Listed(adopted.ids), expected);
  ASSERT_EQ(adopted.rows, rows);
  ASSERT_EQ(copy.Remove(copy.OnlyAt(100, 0), 101).rows, rows);
  ASSERT_EQ(ids_of(Reloaded(copy).Prune({}, 100)), expected);
  ASSERT_TRUE(copy.Prune({}, 101).empty());
}

void CheckCollect(FileIndex& index, std::vector<RandomFiles::Entry>& model, const KeptVersions& kept) {
  FileIds dead;
  for (auto& entry : model) {
    const auto is_live = [&](Version pin) { return entry.added <= pin && pin < entry.removed; };
    if (entry.collected || entry.removed > kept.floor || std::ranges::any_of(kept.pinned, is_live)) continue;
    entry.collected = true;
    dead.push_back(entry.file.file().id());
  }
  const size_t half = dead.size() / 2;
  ASSERT_EQ(Collected(index, kept, half), FileIds(dead.begin(), dead.begin() + half));
  ASSERT_EQ(Collected(index, kept, model.size()), FileIds(dead.begin() + half, dead.end()));
}

TEST(FileIndexTest, ACloneSharesItsBlobsThroughACheckpoint) {
  const pb::NewFile file = File(1, "a", "b");
  const FileIndex index = IndexOf(file);
  FileIndex clone;
  clone.Adopt(index, 1, nullptr, 2);
  std::array<pb::SavedIndex, 2> saved;
  BlobNumbers numbers;
  index.Save(saved[0], numbers);
  clone.Save(saved[1], numbers);
  const Blobs blobs = std::move(numbers).Finish();
  EXPECT_EQ(FileIndex::Load(saved[0], blobs).root().stats().blob(),
            FileIndex::Load(saved[1], blobs).root().stats().blob());
  EXPECT_EQ(blobs.size(), 2);
}

TEST(FileIndexTest, MatchesAFlatListThroughSmallAppends) {
  RandomFiles random(7);
  std::vector<RandomFiles::Entry> model;
  FileIndex index;
  for (Version version = 1; version <= 6 * kSegmentFiles; ++version) {
    model.push_back(random.MakeFile(model.size(), version));
    index.Append(std::array<const pb::NewFile*, 1>{&model.back().file}, version, version);
    if (version % 4 == 0) CheckPrune(index, model, random.MakePredicate(model.size()), version);
  }
}

// Whole summaries are removed, adopted and appended to here, with the IDs of two leases interleaved.
TEST(FileIndexTest, LargeRestoresKeepEveryVersion) {
  RandomFiles random(3);
  FileIndex index;
  std::vector<std::set<FileId>> live(1);
  std::array<FileId, 2> next = {MakeFileId(1, 0), MakeFileId(2, 0)};
  for (Version version = 1; version <= 24; ++version) {
    if (version > 3 && random.Below(3) > 0) {
      const Version target = random.Below(version);
      const FileIndex before = index;
      const auto ids_at = [&](Version at) { return before.OnlyAt(at, 0).ids; };
      FileSelection going = before.OnlyAt(version - 1, target);
      FileSelection coming = before.OnlyAt(target, version - 1);
      going.ids = going.ids.Without(ids_at(target));
      coming.ids = coming.ids.Without(ids_at(version - 1));
      ASSERT_EQ(index.Remove(going, version).ids.size(), going.ids.size());
      ASSERT_EQ(index.Adopt(before, target, &coming, version).ids.size(), coming.ids.size());
      live.push_back(live[target]);
    } else {
      live.push_back(live.back());
      std::vector<pb::NewFile> files(version <= 3 ? 2 * kSegmentFiles * kSummaryFanout + 5 : 1 + random.Below(200));
      std::vector<const pb::NewFile*> pointers;
      pointers.reserve(files.size());
      for (pb::NewFile& file : files) {
        pointers.push_back(&(file = File(*live.back().insert(next[random.Below(2)]++).first)));
      }
      index.Append(pointers, version, version);
    }
    if (version % 7 == 0) index = Reloaded(index);
  }
  const auto check = [&](Version at) {
    FileIds ids;
    for (const LiveFile& found : index.Prune({}, at)) ids.push_back(found.file.id());
    std::ranges::sort(ids);
    EXPECT_TRUE(std::ranges::equal(ids, live[at])) << at;
  };
  for (Version at = 0; at <= 24; ++at) check(at);
  EXPECT_FALSE(Collected(index, {.floor = 20, .pinned = {5}}, SIZE_MAX).empty());
  for (const Version at : {5, 20, 21, 22, 23, 24}) check(at);
}

TEST(IdSetTest, AgreesWithASetOfNumbers) {
  RandomFiles random(1);
  const auto make = [&](std::set<FileId>& model) {
    IdList list;
    for (size_t runs = random.Below(8); runs > 0; --runs) {
      const FileId begin = random.Below(30);
      const FileId end = begin + random.Below(8);
      list.Add({begin, end});
      model.insert_range(std::views::iota(begin, end));
    }
    return IdSet(list);
  };
  for (int i = 0; i < 2000; ++i) {
    std::set<FileId> model;
    std::set<FileId> gone;
    const IdSet rest = make(model).Without(make(gone));
    for (const FileId file : gone) model.erase(file);
    ASSERT_EQ(rest.size(), model.size());
    for (FileId file = 0; file < 40; ++file) {
      const size_t count = model.count(file) + model.count(file + 1);
      ASSERT_EQ(rest.Has(file), model.contains(file));
      ASSERT_EQ(rest.Covers(IdRun{file, file + 2}), (std::array{Match::kNone, Match::kSome, Match::kAll}[count]));
    }
  }
}

TEST(FileIndexTest, MatchesAFlatListThroughAppendsRemovalsAndCollection) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    RandomFiles random(seed);
    std::vector<RandomFiles::Entry> model;
    FileIndex index;
    FileIndex early_copy;
    KeptVersions kept{.floor = 1};
    for (Version version = 1; version <= 60; ++version) {
      const size_t first = model.size();
      const size_t count = version == 20 ? kSegmentFiles * kSummaryFanout : 1 + random.Below(random.Below(2) * 200 + 1);
      while (model.size() < first + count) model.push_back(random.MakeFile(model.size(), version));
      std::vector<const pb::NewFile*> files;
      for (size_t i = first; i < model.size(); ++i) files.push_back(&model[i].file);
      index.Append(files, version, version);

      for (size_t id = random.Below(model.size()), left = random.Below(400); id < model.size() && left > 0; --left) {
        const IndexedFile file{.id = id, .added = model[id].added};
        ASSERT_EQ(index.Remove(FileSelection::Of({&file, 1}), version).ids.size(), model[id].removed == kNever ? 1 : 0);
        model[id].removed = std::min(model[id].removed, version);
        id += 1 + random.Below(20) / 19;
      }
      if (version == 10) early_copy = index;
      if (random.Below(8) == 0) kept.pinned.insert(version);
      if (random.Below(12) == 0) kept.pinned.clear();
      if (random.Below(4) == 0) {
        kept.floor += random.Below(version - kept.floor + 1);
        CheckCollect(index, model, kept);
      }
      if (random.Below(10) == 0) index = Reloaded(index);
      CheckPrune(index, model, random.MakePredicate(model.size()), kept.floor + random.Below(version - kept.floor + 1));
      if (!kept.pinned.empty()) CheckPrune(index, model, random.MakePredicate(model.size()), *kept.pinned.begin());
      const auto any_kept = [&] { return kept.floor + random.Below(version - kept.floor + 1); };
      CheckDifference(index, model, any_kept(), random.Below(4) == 0 ? 0 : any_kept());
      ASSERT_FALSE(HasFailure());
    }
    CheckPrune(early_copy, model, {}, 9);
  }
}

}  // namespace
}  // namespace varve::catalog
