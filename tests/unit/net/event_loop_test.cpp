#include "net/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <vector>

#include "support/eventually.h"

namespace varve::net {
namespace {

TEST(EventLoop, RunsTasksInOrderAndOutlastsOneThatThrows) {
  EventLoop loop;
  std::vector<int> order;
  std::promise<void> done;
  loop.Post([&] { order.push_back(1); });
  loop.Post([] { throw std::runtime_error("a bug"); });
  loop.Post([&] { order.push_back(2); });
  loop.After(1ms, [&] { done.set_value(); });
  done.get_future().wait();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
}

TEST(EventLoop, RepeatsUntilStopped) {
  EventLoop loop;
  std::atomic<int> runs = 0;
  loop.Every(1ms, [&] { ++runs; });
  ASSERT_TRUE(test::Eventually([&] { return runs >= 3; }));
  loop.Stop();
  const int at_stop = runs;
  loop.Post([&] { ++runs; });
  std::this_thread::sleep_for(20ms);
  EXPECT_EQ(runs, at_stop);
}

}  // namespace
}  // namespace varve::net
