#include <algorithm>
#include <list>
#include <map>
#include <random>
#include <set>

#include "writes.h"

namespace varve::catalog {
namespace {

using Rows = std::set<uint64_t>;
using Database = std::map<std::string, Rows>;

// Writers that pin a version, prepare a write and commit it much later, against a model that knows only which rows each
// table has: compactions, and their undoing, must not show in it.
class RacingWriters {
 public:
  explicit RacingWriters(uint64_t seed) : random_(seed) {
    db_.Commit(WriteOf({Create("a"), Create("b")}));
    versions_.push_back({{"a", {}}, {"b", {}}});
  }

  void Step() {
    const size_t choice = Below(100);
    if (choice < 45 && writers_.size() < 4) return Prepare();
    if (choice < 85) return writers_.empty() ? void() : Commit(std::next(writers_.begin(), Below(writers_.size())));
    if (choice < 98) return db_.Age(std::chrono::seconds(Below(3)));
    db_.RestartFromCheckpoint();
  }

  void CheckEveryReadableVersion() {
    const auto snapshot = db_.Pin();
    for (Version at = snapshot->version(); at > 0 && at + 12 > snapshot->version(); --at) {
      for (const auto& [name, rows] : versions_[at]) {
        const auto table = Readable(*snapshot, name, at);
        ASSERT_TRUE(table || at < snapshot->version());
        if (!table) continue;
        ASSERT_EQ(RowsOf(IdsOf(table->Prune({}))), rows) << name << " at " << at;
        ASSERT_EQ(table->row_count(), rows.size());
        for (const FileId file : IdsOf(table->Prune({}))) ASSERT_FALSE(db_.replica.MaySweep(file));
      }
    }
  }

  void CheckOnlyLiveFilesRemain() {
    writers_.clear();
    db_.Age(1h);
    std::set<FileId> garbage = committed_;
    for (const auto& name : versions_.back() | std::views::keys) {
      for (const FileId file : FilesAt(*db_.Pin(), name, db_.replica.version())) garbage.erase(file);
    }
    EXPECT_EQ(db_.replica.Condemned(committed_.size()), FileIds(garbage.begin(), garbage.end()));
  }

  size_t compactions_undone() const { return compactions_undone_; }

 private:
  struct Writer {
    std::shared_ptr<Snapshot> snapshot;
    pb::Write write;
    std::function<void(Database&)> effect = [](Database&) {};
    std::string table;
  };

  size_t Below(size_t limit) { return random_() % limit; }

  static std::shared_ptr<const Table> Readable(Snapshot& snapshot, const std::string& name, Version at) {
    std::shared_ptr<const Table> table;
    const std::string code = CodeOf([&] { table = snapshot.FindTable({.name = name}, at); });
    EXPECT_TRUE(table || code == "72000") << code;
    return table;
  }

  Rows RowsOf(const FileIds& files) const {
    Rows rows;
    for (const FileId file : files) {
      for (const uint64_t row : contents_.at(file)) EXPECT_TRUE(rows.insert(row).second) << "row " << row << " doubled";
    }
    return rows;
  }

  pb::NewFile NewFile(Rows rows) {
    pb::NewFile file = File(db_.NewFileId());
    file.mutable_file()->set_row_count(rows.size());
    contents_[file.file().id()] = std::move(rows);
    return file;
  }

  void Prepare() {
    Writer writer{.snapshot = db_.Pin(PinScope::kAllTables), .table = Below(2) == 0 ? "a" : "b"};
    writer.snapshot->ExpectRewrites();
    const Version now = writer.snapshot->version();
    const std::string name = writer.table;
    const std::string other = name == "a" ? "b" : "a";
    const auto table = writer.snapshot->FindTable({.name = name}, now);
    const TableId id = table->definition().id;
    FileIds files = IdsOf(table->Prune({}));
    std::erase_if(files, [&](FileId) { return Below(2) == 0; });
    const size_t choice = Below(20);
    if (choice < 6 || files.empty()) {
      const Rows rows = {++last_row_, ++last_row_};
      writer.write = WriteOf({Append(name, id, NewFile(rows))});
      writer.effect = [=](Database& database) { database[name].insert(rows.begin(), rows.end()); };
    } else if (choice < 12) {
      writer.write = WriteOf({Compact(*table, files, {0})});
      *writer.write.mutable_operations(0)->mutable_rewrite()->mutable_files(0) = NewFile(RowsOf(files));
    } else if (choice < 17) {
      Rows rest = contents_.at(files.back());
      const uint64_t row = rest.extract(rest.begin()).value();
      writer.write = WriteOf({Rewrite(*table, {files.back()}, {})});
      if (!rest.empty()) *writer.write.mutable_operations(0)->mutable_rewrite()->add_files() = NewFile(rest);
      writer.effect = [=](Database& database) { EXPECT_EQ(database[name].erase(row), 1); };
    } else if (choice < 18) {
      const TableId other_id = writer.snapshot->FindTable({.name = other}, now)->definition().id;
      writer.write = WriteOf({Rename(name, id, "x"), Rename(other, other_id, name), Rename("x", id, other)});
      writer.effect = [](Database& database) { std::swap(database["a"], database["b"]); };
    } else {
      const Version past = now - Below(std::min<Version>(now, 8));
      const std::string source_name = Below(3) == 0 ? other : name;
      const auto source = Readable(*writer.snapshot, source_name, past);
      if (!source) return;
      const TableId source_id = source->definition().id;
      writer.write = Below(3) == 0 ? WriteOf({Drop(name, id), Clone(name, source_id, past)})
                                   : WriteOf({Restore(name, id, source_id, past)});
      writer.effect = [name, rows = versions_[past].at(source_name)](Database& database) { database[name] = rows; };
    }
    writer.write.set_base_version(now);
    writers_.push_back(std::move(writer));
  }

  void Commit(std::list<Writer>::iterator place) {
    const Writer writer = std::move(*place);
    writers_.erase(place);
    const auto& rewrite = writer.write.operations(0).rewrite();
    const FileIds before = FilesAt(*db_.Pin(), writer.table, db_.replica.version());
    const std::string code = CodeOf([&] { db_.Commit(writer.write); });
    if (code != "ok") {
      EXPECT_EQ(code, "40001");
      EXPECT_TRUE(rewrite.same_rows() || last_real_change_ > writer.write.base_version()) << "failed by a compaction";
      return;
    }
    const IdSet removed = RemovedFilesOf(rewrite).ids;
    if (!removed.empty() && !std::ranges::contains(before, removed.front())) ++compactions_undone_;
    Database next = versions_.back();
    writer.effect(next);
    versions_.push_back(std::move(next));
    if (!rewrite.same_rows() && !writer.write.operations(0).has_append()) last_real_change_ = db_.replica.version();
    for (const FileId file : NewFileIds(writer.write)) committed_.insert(file);
  }

  std::mt19937_64 random_;
  LocalCatalog db_{2s};
  std::vector<Database> versions_{{}};
  std::map<FileId, Rows> contents_;
  std::set<FileId> committed_;
  std::list<Writer> writers_;
  uint64_t last_row_ = 0;
  Version last_real_change_ = 0;  // Other than a load.
  size_t compactions_undone_ = 0;
};

TEST(CatalogModelTest, RacingRewritesRestoresAndClonesKeepEveryRowOnce) {
  size_t undone = 0;
  for (uint64_t seed = 0; seed < 150; ++seed) {
    RacingWriters run(seed);
    for (int step = 0; step < 400; ++step) {
      run.Step();
      run.CheckEveryReadableVersion();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
    run.CheckOnlyLiveFilesRemain();
    ASSERT_FALSE(HasFailure()) << "seed " << seed;
    undone += run.compactions_undone();
  }
  EXPECT_GT(undone, 100);
}

}  // namespace
}  // namespace varve::catalog
