#include "catalog/containers/packed_queue.h"

#include <gtest/gtest.h>

namespace varve::catalog {
namespace {

TEST(PackedQueueTest, ChangesEachItemOnceItIsFarEnoughBehind) {
  constexpr size_t kNewerBytes = 100'000;
  constexpr size_t kLargestChunk = 256 * 320;
  PackedQueue<pb::HistoryRecord> queue;
  for (uint64_t version = 0; version < 20'000; ++version) {
    pb::HistoryRecord row;
    row.set_version(version);
    // One large chunk moves several small ones past the bound.
    row.set_statement(std::string(version / 256 % 8 == 0 ? 300 : 10, 'x'));
    queue.Push(row);
    queue.ChangeOnceBehind(kNewerBytes, [](pb::HistoryRecord& old) {
      old.clear_statement();
      old.set_rows_added(old.rows_added() + 1);
    });
    if (queue.size() > 15'000) queue.Pop(1);
  }
  size_t kept_bytes = 0;
  for (uint64_t version = 5000; const pb::HistoryRecord& row : queue.items()) {
    kept_bytes += row.statement().size();
    ASSERT_EQ(row.version(), version++);
    ASSERT_EQ(row.rows_added(), kept_bytes == 0 ? 1 : 0);
  }
  EXPECT_GT(kept_bytes, kNewerBytes / 2);
  EXPECT_LT(kept_bytes, kNewerBytes + 2 * kLargestChunk);
}

}  // namespace
}  // namespace varve::catalog
