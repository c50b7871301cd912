#include "store/upload_room.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>
#include <vector>

#include "base/memory/tally.h"
#include "base/time.h"

namespace varve::store {
namespace {

constexpr uint64_t kMegabyte = 1 << 20;

TEST(UploadRoom, ALargeUploadIsNotPassedForEver) {
  constexpr int kSenders = 4;
  constexpr int kMostSmallUploads = 2000;
  const auto limit = memory::totals.limit.exchange(4096 * kMegabyte);
  UploadRoom room;
  std::atomic<int> begun = 0;
  std::atomic<bool> is_large_done = false;
  // Each ends only after others have begun, if they may, so that the room never empties by itself.
  const auto send_small = [&] {
    const int own = ++begun;
    for (int polls = 0; polls < 200 && begun < own + kSenders - 1; ++polls) std::this_thread::sleep_for(1ms);
  };
  {
    std::vector<std::jthread> senders(kSenders);
    for (std::jthread& sender : senders) {
      sender = std::jthread([&] {
        while (!is_large_done && begun < kMostSmallUploads) room.Run(200 * kMegabyte, send_small);
      });
    }
    while (begun < kSenders) std::this_thread::yield();
    int passed = begun;
    room.Run(1000 * kMegabyte, [&] { passed = begun - passed; });
    is_large_done = true;
    EXPECT_LT(passed, kMostSmallUploads / 2);
  }
  memory::totals.limit = limit;
}

}  // namespace
}  // namespace varve::store
