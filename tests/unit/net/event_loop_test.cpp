#include "net/event_loop.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <vector>

#include "net/sockets.h"
#include "net/spawn.h"
#include "support/eventually.h"

namespace varve::net {
namespace {

TEST(EventLoop, RunsTasksInOrder) {
  EventLoop loop;
  std::vector<int> order;
  std::promise<void> done;
  loop.Post([&] { order.push_back(1); });
  loop.Post([&] { order.push_back(2); });
  loop.After(1ms, [&] { done.set_value(); });
  done.get_future().wait();
  EXPECT_THAT(order, testing::ElementsAre(1, 2));
}

asio::awaitable<void> FailLater() {
  co_await Sleep(1ms);
  throw std::runtime_error("a bug");
}

TEST(EventLoopDeathTest, AnExceptionStopsTheProcess) {
  const auto run = [](const std::function<void(EventLoop&)>& start) {
    EventLoop loop;
    start(loop);
    std::this_thread::sleep_for(1min);
  };
  EXPECT_DEATH(run([](EventLoop& loop) { loop.Post([] { throw std::runtime_error("a bug"); }); }), "event loop");
  EXPECT_DEATH(run([](EventLoop& loop) { Spawn(loop.context(), FailLater()); }), "event loop");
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
