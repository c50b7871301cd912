#include "catalog/state/memory_room.h"

#include "catalog/limits.h"
#include "catalog/state/state.h"
#include "sales_fixture.h"

namespace varve::catalog {
namespace {

constexpr uint64_t kSmall = 192 << 20;
constexpr uint64_t kLarge = 1 << 30;

class MemoryRoomTest : public SalesTest {
 protected:
  bool HasRoom(const pb::Write& write, uint64_t memory_bytes) try {
    RequireRoomFor(write, db.replica, memory_bytes);
    return true;
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), sqlstate::kLimitExceeded);
    return false;
  }
};

pb::Operation TakeMany(uint64_t folder) {
  pb::Operation load = On("sales", 1, "LOAD");
  for (uint64_t name = 0; name < 400'000; ++name) {
    for (const uint64_t word : {folder, name, uint64_t{7}}) load.mutable_append()->mutable_objects()->add_taken(word);
  }
  return load;
}

pb::Write Request(int number) {
  pb::Write write;
  write.set_request_id(fmt::format("{:0{}}", number, kMaxRequestIdBytes));
  return write;
}

TEST_F(MemoryRoomTest, ASmallCoordinatorRemembersFewerObjects) {
  EXPECT_TRUE(HasRoom(WriteOf({TakeMany(1)}), kSmall));
  Commit({TakeMany(1)});
  pb::Operation next = TakeMany(2);
  EXPECT_FALSE(HasRoom(WriteOf({next}), kSmall));
  EXPECT_TRUE(HasRoom(WriteOf({next}), kLarge));
  for (uint64_t name = 0; name < 200'000; ++name) {
    for (const uint64_t half : {uint64_t{1}, name}) next.mutable_append()->mutable_objects()->add_forgotten(half);
  }
  EXPECT_TRUE(HasRoom(WriteOf({next}), kSmall));
}

TEST_F(MemoryRoomTest, ASmallCoordinatorRemembersFewerRequests) {
  int count = 0;
  for (; HasRoom(Request(count), kSmall); ++count) {
    ASSERT_LT(count, 100'000);
    db.Commit(Request(count));
  }
  EXPECT_GT(count, 50'000);
  db.RestartFromCheckpoint();
  EXPECT_FALSE(HasRoom(Request(count), kSmall));
  EXPECT_TRUE(HasRoom(Request(count), kLarge));
  EXPECT_TRUE(HasRoom(Request(0), kSmall));
  EXPECT_TRUE(HasRoom({}, kSmall));
  db.Age(kRequestIdLifetime + 1h);
  EXPECT_TRUE(HasRoom(Request(count), kSmall));
}

TEST_F(MemoryRoomTest, TheHistoryKeepsItsNewestRowsWithinAWritesBound) {
  constexpr uint64_t kBound = 200'000;
  const auto history = [&] { return db.replica.state().history; };
  for (int i = 0; i < 2000; ++i) db.Commit(Request(i));
  db.RestartFromCheckpoint();
  EXPECT_GT(history().bytes(), 2 * kBound);
  pb::Write last = Request(2000);
  last.set_most_history_bytes(kBound);
  db.Commit(last);
  EXPECT_LE(history().bytes(), kBound);
  EXPECT_GT(history().bytes(), kBound / 2);
  EXPECT_EQ(history()[history().size() - 1].request_id(), last.request_id());
}

}  // namespace
}  // namespace varve::catalog
