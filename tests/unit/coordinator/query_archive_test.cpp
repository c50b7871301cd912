#include "coordinator/system/query_archive.h"

#include <gtest/gtest.h>

#include <set>

#include "store/outage.h"
#include "store/replacing_store.h"
#include "support/error_code.h"
#include "support/memory_store.h"

namespace varve::coordinator {
namespace {

// It can hold a write back, as a paused writer or a slow link does, and let it land at any later time.
class LateStore : public testing::MemoryStore, public store::ReplacingStore {
 public:
  // An object's bytes are its ETag.
  store::TaggedObject GetTagged(const std::string& key) override { return {Get(key), Get(key).value_or("")}; }

  bool Replace(const std::string& key, std::string_view bytes, const std::string& etag) override {
    const auto replace = [=, this, bytes = std::string(bytes)] {
      const bool matches = ignores_conditions || Get(key) == etag;
      if (matches) Put(key, bytes);
      return matches;
    };
    if (!key.starts_with(kSegmentPrefix) || etag == "\"0\"" || !std::exchange(holds_next, false)) return replace();
    held.emplace_back(replace);
    return false;
  }

  bool holds_next = false;
  bool ignores_conditions = false;
  std::vector<std::function<void()>> held;
};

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

  std::vector<store::ObjectInfo> Objects() { return store_->List("meta/history/0", "", SIZE_MAX); }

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
    store_->Delete({kHistoryIndexKey});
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
  archive_.PrepareDeletion({.last_lease = 3, .present = {1}});
  // An earlier roll call may be noted later, and must admit nobody.
  archive_.PrepareDeletion({.last_lease = 2, .present = {1, 2}});
  save_each();
  EXPECT_EQ(Read(), (Ids{"saved", "held", "held"}));
  add_to_each("later");
  save_each();
  EXPECT_EQ(Read().count("later"), 4);
}

TEST_F(QueryArchiveTest, ADamagedIndexIsMadeAnew) {
  Add("a");
  archive_.Save();
  store_->Put(kHistoryIndexKey, "not an index");
  EXPECT_EQ(Read(), Ids{"a"});
  Add("b");
  EXPECT_FALSE(archive_.Save());
  EXPECT_EQ(Read(), (Ids{"a", "b"}));
}

TEST_F(QueryArchiveTest, ALateWriteBringsNothingBackIntoTheStore) {
  for (const char* id : {"erased", "erased first", "kept"}) {
    Add(id);
    store_->holds_next = true;
    archive_.Save();
  }
  store_->holds_next = true;
  archive_.Delete({"erased first"}, now_, now_);
  archive_.Delete({"erased"}, now_, now_);
  Add("later");
  archive_.Save();
  ASSERT_EQ(store_->held.size(), 4);
  for (const auto& land : store_->held) {
    land();
    EXPECT_EQ(Read(), (Ids{"kept", "later"}));
    EXPECT_EQ(Objects().size(), 1);
  }
}

TEST_F(QueryArchiveTest, AStoreThatIgnoresConditionsGetsNoStatement) {
  store_->ignores_conditions = true;
  Add("a");
  EXPECT_EQ(archive_.Save().value().code(), sqlstate::kNotSupported);
  EXPECT_TRUE(Objects().empty());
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
