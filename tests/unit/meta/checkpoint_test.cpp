#include <gtest/gtest.h>

#include "meta/format.h"
#include "meta/stored_checkpoints.h"
#include "support/memory_store.h"
#include "support/meta_cluster.h"
#include "support/table_writes.h"

namespace varve::meta {
namespace {

// Acknowledges the parts of checkpoints, and keeps only their first byte.
class ForgetfulStore : public testing::UnsteadyStore {
 public:
  void Put(const std::string& key, std::string_view bytes) override {
    const bool is_part = key.starts_with(kPartPrefix);
    UnsteadyStore::Put(key, is_part ? bytes.substr(0, 1) : bytes);
    parts += is_part ? 1 : 0;
  }

  std::atomic<int> parts = 0;
};

TEST(MetaCheckpoint, TheLogIsKeptUntilACheckpointCanBeReadBack) {
  const auto store = std::make_shared<ForgetfulStore>();
  testing::MetaCluster cluster({}, 3, store);
  const Cancellation never;
  const std::unique_ptr<Client> client = cluster.NewClient();
  catalog::pb::Write create;
  testing::AddCreateTable(create, "sales");
  client->Commit(create, never);
  while (store->parts < 2) client->Commit(testing::Truncation("sales", 1), never);

  EXPECT_TRUE(store->Get(NumberedKey(kSlotPrefix, 1)));
  EXPECT_TRUE(store->List(std::string(kCheckpointPrefix), "", 1).empty());
}

// As MinIO does, it reads a folder's names first and looks at each object later. A checkpoint is replaced in between.
class ReplacedWhileListed : public testing::MemoryStore {
 public:
  std::vector<store::ObjectInfo> List(const std::string& prefix, const std::string& after, size_t limit) override {
    if (prefix != kCheckpointPrefix || misses == 0) return MemoryStore::List(prefix, after, limit);
    --misses;
    Put(NumberedKey(kCheckpointPrefix, ++newest), "");
    Put(NumberedKey(kMarkerPrefix, newest), EncodeMarker());
    Delete({NumberedKey(kCheckpointPrefix, newest - 1)});
    return {};
  }

  int misses = 0;
  Slot newest = 0;
};

TEST(MetaCheckpoint, ListingsThatMissAReplacedOneProveNothing) {
  ReplacedWhileListed store;
  EXPECT_EQ(NewestCheckpoint(store, 1), 0);
  store.misses = 5;
  EXPECT_EQ(NewestCheckpoint(store, 1), 5);
  EXPECT_EQ(NewestCheckpoint(store, 6), 5);
}

}  // namespace
}  // namespace varve::meta
