#include "coordinator/system/query_archive.h"

#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "store/outage.h"
#include "support/error_code.h"
#include "support/memory_store.h"

namespace varve::coordinator {
namespace {

// It can hold a write back, as a paused writer or a slow link does, and let it land at any later time.
class LateStore : public testing::MemoryStore {
 public:
  store::CreateOutcome Create(const std::string& key, std::string_view bytes) override {
    if (!interrupted_prefix.empty() && key.starts_with(interrupted_prefix)) {
      interrupted_prefix.clear();
      held.emplace_back([=, this, bytes = std::string(bytes)] { MemoryStore::Create(key, bytes); });
      if (!std::exchange(interruption, [] { return false; })()) return store::CreateOutcome::kUnsure;
    }
    return MemoryStore::Create(key, bytes);
  }

  // The next write under the prefix calls `then`, and is held back unless that returns true.
  void Interrupt(std::string prefix, std::function<bool()> then = [] { return false; }) {
    interrupted_prefix = std::move(prefix);
    interruption = std::move(then);
  }

  std::string interrupted_prefix;
  std::function<bool()> interruption;
  std::vector<std::function<void()>> held;
};

bool Fail() { throw store::Outage(""); }

class QueryArchiveTest : public ::testing::Test {
 protected:
  using Ids = std::multiset<std::string>;

  // Without an open lease, it does nothing in the background for its first 10 s.
  QueryArchive::Options OptionsOf(HistoryWriter writer, Duration retention) {
    const auto standing = [this, writer] {
      return meta::Standing{.first_lease = writer, .clock = clock_, .is_store_full = is_full_};
    };
    return {"c", retention, standing, [] {}};
  }

  void Add(const std::string& id, Duration age = 0s, size_t bytes = 10) { AddTo(archive_, id, age, bytes); }

  void AddTo(QueryArchive& archive, const std::string& id, Duration age = 0s, size_t bytes = 10) {
    pb::QueryRecord record;
    record.set_query_id(id);
    record.set_sql(std::string(bytes, 'x'));
    record.set_started_at_us((now_ - age).time_since_epoch().count());
    archive.Add(record);
  }

  Ids Read(Timestamp earliest = Timestamp::min(), Timestamp latest = Timestamp::max()) {
    return Drain(archive_.Read(earliest, latest));
  }

  static Ids Drain(QueryArchive::Reader reader) {
    Ids ids;
    for (pb::QueryRecord record; reader.Next(record);) ids.insert(record.query_id());
    return ids;
  }

  // It leaves out plugs, which are empty.
  std::vector<store::ObjectInfo> Objects(const char* prefix = kSegmentPrefix) {
    std::vector<store::ObjectInfo> objects = store_->List(prefix, "", SIZE_MAX);
    std::erase_if(objects, [](const store::ObjectInfo& object) { return object.bytes == 0; });
    return objects;
  }

  Ids Stored() {
    Ids ids;
    for (const store::ObjectInfo& object : Objects()) {
      SegmentName name = SegmentName::OfKey(object.key).value();
      pb::QueryRecord record;
      for (const auto content = HistorySegments(store_).Read(name); const std::string& bytes : content.records())
        ids.insert(record.ParseFromString(bytes) ? record.query_id() : "");
    }
    return ids;
  }

  const Timestamp now_ = WallNow();
  const std::shared_ptr<LateStore> store_ = std::make_shared<LateStore>();
  std::atomic<bool> is_full_ = false;
  std::atomic<Duration> clock_;
  QueryArchive archive_{store_, OptionsOf(1, 48h)};
};

TEST_F(QueryArchiveTest, SmallSavesShareOneObject) {
  for (const char* id : {"a", "b", "c"}) {
    Add(id);
    archive_.Save();
  }
  EXPECT_EQ(Read(), (Ids{"a", "b", "c"}));
  EXPECT_EQ(Objects().size(), 1);
}

TEST_F(QueryArchiveTest, ReadsOnlyTheHoursAskedFor) {
  Add("old", 5h);
  Add("new");
  archive_.Save();
  EXPECT_EQ(Read(), (Ids{"old", "new"}));
  EXPECT_EQ(Read(now_), Ids{"new"});
  EXPECT_EQ(Read(now_ - 5h, now_ - 5h), Ids{"old"});
}

TEST_F(QueryArchiveTest, AgesGoByTheLogsClockAndByTheLongerRetention) {
  Add("dated far back", 1000h);
  Add("dated far ahead", -1000h);
  archive_.Save();
  clock_ = 24h;
  Add("later");
  archive_.Save();
  const HistorySegments segments(store_);
  segments.Sweep({47h, 1s});
  segments.Sweep({60h, 100h});
  EXPECT_EQ(Read().size(), 3);
  QueryArchive::Reader under_way = archive_.Read(Timestamp::min(), Timestamp::max());
  segments.Sweep({60h, 1s});
  EXPECT_EQ(Drain(std::move(under_way)), Ids{"later"});
  EXPECT_EQ(Objects().size(), 1);
}

TEST_F(QueryArchiveTest, AShortFlagExpiresNeitherTheFirstSegmentNorAListedOne) {
  Add("first");
  archive_.Save();
  const HistorySegments segments(store_);
  for (int round = 0; round < 2; ++round) {
    segments.Sweep({1h, 1s});
    segments.Sweep({40h, 1s});
    EXPECT_EQ(Read(), Ids{"first"});
    store_->Delete({Objects(kHistoryIndexPrefix).at(0).key});
  }
}

TEST_F(QueryArchiveTest, OnlyWhoeverHasMissedADeletionDropsStatements) {
  QueryArchive absent(store_, OptionsOf(2, 48h));
  QueryArchive never_saved(store_, OptionsOf(3, 48h));
  QueryArchive newcomer(store_, OptionsOf(4, 48h));
  AddTo(absent, "saved");
  absent.Save();
  const auto add_to_each = [&](const std::string& id) {
    for (QueryArchive* archive : {&archive_, &absent, &never_saved, &newcomer}) AddTo(*archive, id);
  };
  const auto save_each = [&] {
    for (QueryArchive* archive : {&archive_, &absent, &never_saved, &newcomer}) EXPECT_FALSE(archive->Save());
  };
  add_to_each("held");
  archive_.SweepAfter({.last_lease = 3, .present = {1}});
  // An earlier roll call may be noted later, and must admit nobody.
  archive_.SweepAfter({.last_lease = 2, .present = {1, 2}});
  save_each();
  EXPECT_EQ(Read(), (Ids{"saved", "held", "held"}));
  add_to_each("later");
  save_each();
  EXPECT_EQ(Read().count("later"), 4);
}

TEST_F(QueryArchiveTest, ADamagedIndexIsMadeAnew) {
  Add("a");
  archive_.Save();
  store_->Put(Objects(kHistoryIndexPrefix).at(0).key, "not an index");
  EXPECT_EQ(Read(), Ids{"a"});
  Add("b");
  EXPECT_FALSE(archive_.Save());
  EXPECT_EQ(Read(), (Ids{"a", "b"}));
}

TEST_F(QueryArchiveTest, ALateWriteBringsNothingBackIntoTheStore) {
  for (const char* id : {"erased", "erased first", "kept"}) {
    Add(id);
    store_->Interrupt(kSegmentPrefix);
    archive_.Save();
  }
  store_->Interrupt(kSegmentPrefix);
  archive_.Delete({"erased first"}, now_, now_);
  archive_.Delete({"erased"}, now_, now_);
  Add("later");
  archive_.Save();
  ASSERT_EQ(store_->held.size(), 4);
  for (const auto& land : store_->held) {
    land();
    EXPECT_EQ(Read(), (Ids{"kept", "later"}));
    EXPECT_EQ(Stored(), Read());
  }
}

TEST_F(QueryArchiveTest, AnIndexThatLandsLateDoublesNoStatementAndBringsNoneBack) {
  QueryArchive other(store_, OptionsOf(2, 48h));
  Add("first");
  archive_.Save();
  for (const char* id : {"kept", "erased"}) Add(id);
  store_->Interrupt(kHistoryIndexPrefix, Fail);
  EXPECT_TRUE(archive_.Save());
  store_->held.at(0)();
  other.Delete({"erased"}, now_, now_);
  EXPECT_FALSE(archive_.Save());
  EXPECT_EQ(Read(), (Ids{"first", "kept"}));
  EXPECT_EQ(Stored(), Read());
}

TEST_F(QueryArchiveTest, ASaveOutlivesASweepOrADeletionInItsMidst) {
  QueryArchive other(store_, OptionsOf(2, 48h));
  Add("erased");
  archive_.Save();
  Add("beside a deletion");
  store_->Interrupt(kHistoryIndexPrefix, [&] { return other.Delete({"erased"}, now_, now_), true; });
  EXPECT_FALSE(archive_.Save());
  Add("beside a sweep");
  store_->Interrupt(kHistoryIndexPrefix, [&] { return HistorySegments(store_).Sweep({0s, 48h}), true; });
  EXPECT_FALSE(archive_.Save());
  EXPECT_EQ(Read(), (Ids{"beside a deletion", "beside a sweep"}));
  EXPECT_EQ(Stored(), Read());
}

TEST_F(QueryArchiveTest, AWriterThatWakesAfterADeletionTakesItsObjectBack) {
  QueryArchive other(store_, OptionsOf(2, 48h));
  Add("erased");
  store_->Interrupt(kSegmentPrefix, [&] { return other.SweepAfter({.last_lease = 2, .present = {2}}), true; });
  EXPECT_FALSE(archive_.Save());
  EXPECT_EQ(Read(), Ids{});
  EXPECT_EQ(Stored(), Ids{});
}

TEST_F(QueryArchiveTest, ASweepSparesTheOnlyCopyOfASegmentThatWasMoved) {
  Add("a");
  archive_.Save();
  const std::string key = Objects().at(0).key;
  SegmentName moved = SegmentName::OfKey(key).value();
  --moved.hour;
  store_->Put(moved.Key(), store_->Get(key).value());
  store_->Delete({key});
  HistorySegments(store_).Sweep({0s, 48h});
  EXPECT_EQ(testing::CodeOf([&] { Read(); }), sqlstate::kCorrupt);
  EXPECT_EQ(Stored(), Ids{"a"});
}

TEST_F(QueryArchiveTest, FilledSegmentsShareARunUntilOneIsChanged) {
  for (const char* id : {"a", "b", "c", "d", "e"}) {
    Add(id, 0s, 1 << 20);
    archive_.Save();
  }
  EXPECT_EQ(HistorySegments(store_).ReadIndex().stored().runs_size(), 1);
  archive_.Delete({"c"}, now_, now_);
  EXPECT_EQ(HistorySegments(store_).ReadIndex().stored().runs_size(), 3);
  EXPECT_EQ(Read(), (Ids{"a", "b", "d", "e"}));
  EXPECT_EQ(Stored(), Read());
}

TEST_F(QueryArchiveTest, RacingSavesDeletionsAndSweepsTakeExactlyTheirStatements) {
  constexpr int kWriters = 3;
  constexpr int kTurns = 20;
  Ids kept;
  std::vector<std::jthread> threads;
  for (int writer = 0; writer < kWriters; ++writer) {
    for (int turn = 0; turn < kTurns; ++turn) kept.insert(fmt::format("kept {} {}", writer, turn));
    threads.emplace_back([this, writer] {
      QueryArchive own(store_, OptionsOf(2 + writer, 48h));
      QueryArchive deleter(store_, OptionsOf(10 + writer, 48h));
      for (int turn = 0; turn < kTurns; ++turn) {
        for (const char* fate : {"kept", "gone"}) AddTo(own, fmt::format("{} {} {}", fate, writer, turn));
        EXPECT_FALSE(own.Save());
        deleter.SweepAfter({});
        deleter.Delete({fmt::format("gone {} {}", writer, turn)}, now_, now_);
      }
    });
  }
  threads.clear();
  EXPECT_EQ(Read(), kept);
  EXPECT_EQ(Stored(), kept);
}

TEST_F(QueryArchiveTest, AReaderGetsASegmentThatHasGrownSinceItsListing) {
  Add("a");
  archive_.Save();
  QueryArchive::Reader reader = archive_.Read(now_, now_);
  Add("b");
  archive_.Save();
  EXPECT_EQ(Drain(std::move(reader)), (Ids{"a", "b"}));
}

TEST_F(QueryArchiveTest, HoldsABoundedBacklogForAFullStore) {
  is_full_ = true;
  for (int i = 0; i < 100; ++i) Add(std::to_string(i), 0s, 1 << 20);
  EXPECT_TRUE(store::IsFull(archive_.Save().value()));
  EXPECT_TRUE(Objects().empty());
  is_full_ = false;
  EXPECT_FALSE(archive_.Save());
  EXPECT_EQ(Read().size(), 24);
  Add("again");
  archive_.Save();
  EXPECT_EQ(Read().count("again"), 1);
}

TEST_F(QueryArchiveTest, DamageIsToldAndHoldsUpNoLaterStatement) {
  Add("a");
  archive_.Save();
  const std::string damaged = Objects().at(0).key;
  store_->Put(damaged, "\1 not a segment");
  Add("b");
  archive_.Save();
  EXPECT_EQ(testing::CodeOf([&] { Read(); }), sqlstate::kCorrupt);
  store_->Delete({damaged});
  EXPECT_EQ(Read(), Ids{"b"});
}

}  // namespace
}  // namespace varve::coordinator
