#include "coordinator/system/numbered_object.h"

#include <gtest/gtest.h>

#include <thread>

#include "support/memory_store.h"

namespace varve::coordinator {
namespace {

constexpr uint64_t kBlock = NumberedObject::kBlock;

class NumberedObjectTest : public ::testing::Test {
 protected:
  NumberedObject Open() const { return {store_, "count/"}; }

  void CountTo(uint64_t last) const {
    const NumberedObject object = Open();
    for (uint64_t number = object.Read().number; number < last; ++number)
      ASSERT_TRUE(object.WriteAfter(number, std::to_string(number + 1)));
    object.DropBefore(last);
  }

  const std::shared_ptr<testing::MemoryStore> store_ = std::make_shared<testing::MemoryStore>();
};

TEST_F(NumberedObjectTest, AWriteIntoADroppedBlockCountsForNobody) {
  CountTo(5);
  const NumberedObject paused = Open();
  ASSERT_EQ(paused.Read().number, 5);
  CountTo(3 * kBlock + 7);
  EXPECT_FALSE(paused.WriteAfter(5, "late"));
  EXPECT_EQ(paused.Read().bytes, "3007");
  EXPECT_EQ(Open().Read().bytes, "3007");
  paused.DropBefore(3007);
  EXPECT_EQ(store_->List("count/0", "", SIZE_MAX).size(), 8);
}

TEST_F(NumberedObjectTest, NoLostObjectBringsBackAnEarlierContent) {
  CountTo(2 * kBlock + 9);
  for (const store::ObjectInfo& object : store_->List("count/", "", SIZE_MAX)) {
    const std::string bytes = store_->Get(object.key).value();
    store_->Delete({object.key});
    EXPECT_EQ(Open().Read().bytes, bytes.empty() ? "2009" : "") << object.key;
    store_->Put(object.key, bytes);
  }
}

TEST_F(NumberedObjectTest, RacingWritersLoseNoChange) {
  CountTo(1);
  std::atomic<uint64_t> confirmed = 1;
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (const NumberedObject object = Open(); confirmed < 3 * kBlock;) {
        const uint64_t least = confirmed;
        const auto [number, bytes] = object.Read();
        ASSERT_GE(number, least);
        ASSERT_EQ(bytes, std::to_string(number));
        if (object.WriteAfter(number, std::to_string(number + 1))) ++confirmed;
        if (number % kBlock == 0) object.DropBefore(number);
      }
    });
  }
}

}  // namespace
}  // namespace varve::coordinator
