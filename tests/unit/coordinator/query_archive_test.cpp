#include "coordinator/system/query_archive.h"

#include <gtest/gtest.h>

#include <set>

#include "support/error_code.h"
#include "support/memory_store.h"

namespace varve::coordinator {
namespace {

// It can hold a creation back, as a store does whose reply is lost, and let it land at any later time.
class LateStore : public testing::MemoryStore {
 public:
  store::CreateOutcome Create(const std::string& key, std::string_view bytes) override {
    if (!std::exchange(holds_next, false)) return MemoryStore::Create(key, bytes);
    held = {key, std::string(bytes)};
    return store::CreateOutcome::kUnsure;
  }
  void LandHeld() { MemoryStore::Create(held.first, held.second); }

  bool holds_next = false;
  std::pair<std::string, std::string> held;
};

class QueryArchiveTest : public ::testing::Test {
 protected:
  using Ids = std::multiset<std::string>;

  void Add(const std::string& id, Duration age = 0s, size_t bytes = 10) {
    pb::QueryRecord record;
    record.set_query_id(id);
    record.set_sql(std::string(bytes, 'x'));
    record.set_started_at_us((now_ - age).time_since_epoch().count());
    archive_.Add(record);
  }

  Ids Read(Timestamp earliest = Timestamp::min(), Timestamp latest = Timestamp::max()) {
    return Drain(archive_.Read(earliest, latest));
  }

  static Ids Drain(QueryArchive::Reader reader) {
    Ids ids;
    for (pb::QueryRecord record; reader.Next(record);) ids.insert(record.query_id());
    return ids;
  }

  std::vector<store::ObjectInfo> Objects() { return store_->List("", "", SIZE_MAX); }

  const Timestamp now_ = WallNow();
  const std::shared_ptr<LateStore> store_ = std::make_shared<LateStore>();
  std::atomic<bool> may_write_ = true;
  QueryArchive archive_{store_, {"c", 48h, [this] { return may_write_.load(); }}};
};

TEST_F(QueryArchiveTest, SmallSavesShareOneObject) {
  for (const char* id : {"a", "b", "c"}) {
    Add(id);
    archive_.Save();
  }
  EXPECT_EQ(Read(), (Ids{"a", "b", "c"}));
  EXPECT_EQ(Objects().size(), 1);
}

TEST_F(QueryArchiveTest, ReadsOnlyTheHoursAskedForAndRetained) {
  Add("expired", 49h);
  Add("old", 5h);
  Add("new");
  archive_.Save();
  EXPECT_EQ(Read(), (Ids{"old", "new"}));
  EXPECT_EQ(Read(now_), Ids{"new"});
  EXPECT_EQ(Read(now_ - 5h, now_ - 5h), Ids{"old"});
  HistorySegments(store_).Sweep(now_ - 5h);
  EXPECT_EQ(Objects().size(), 2);
}

TEST_F(QueryArchiveTest, ALateWriteBringsNothingBackAndIsSwept) {
  Add("erased");
  store_->holds_next = true;
  archive_.Save();
  archive_.Delete({"erased"}, now_, now_);
  Add("later");
  archive_.Save();
  store_->LandHeld();
  EXPECT_EQ(Read(), Ids{"later"});
  HistorySegments(store_).Sweep(now_ - 1h);
  EXPECT_EQ(Objects().size(), 1);
  EXPECT_EQ(Read(), Ids{"later"});
}

TEST_F(QueryArchiveTest, AReaderFollowsARevisionThatWasReplaced) {
  Add("a");
  archive_.Save();
  QueryArchive::Reader reader = archive_.Read(now_, now_);
  Add("b");
  archive_.Save();
  EXPECT_EQ(Drain(std::move(reader)), (Ids{"a", "b"}));
}

TEST_F(QueryArchiveTest, HoldsABoundedBacklogForAFullStore) {
  may_write_ = false;
  for (int i = 0; i < 100; ++i) Add(std::to_string(i), 0s, 1 << 20);
  archive_.Save();
  EXPECT_TRUE(Objects().empty());
  may_write_ = true;
  archive_.Save();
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
