#include <gtest/gtest.h>
#include <sys/resource.h>

#include <atomic>
#include <boost/asio/read.hpp>

#include "net/event_loop.h"
#include "net/sockets.h"
#include "support/eventually.h"

namespace varve::net {
namespace {

// A listener that greets each connection with one byte.
class AcceptTest : public ::testing::Test {
 protected:
  void Start() {
    AcceptAll(std::move(acceptor_), [this](Socket socket) {
      if (failures_left_-- > 0) throw std::bad_alloc();
      socket.send(asio::buffer("!", 1));
    });
  }

  Socket Connected() {
    Socket socket(clients_);
    socket.connect(endpoint_);
    return socket;
  }

  static bool IsGreeted(Socket socket) {
    char byte = 0;
    boost::system::error_code closed;
    return asio::read(socket, asio::buffer(&byte, 1), closed) == 1;
  }

  std::atomic<int> failures_left_ = 0;
  asio::io_context clients_;
  EventLoop loop_;
  std::shared_ptr<Acceptor> acceptor_ = std::make_shared<Acceptor>(Listen(loop_.context(), {}));
  const asio::ip::tcp::endpoint endpoint_ = acceptor_->local_endpoint();
};

TEST_F(AcceptTest, AFailureWithOneConnectionClosesOnlyThat) {
  failures_left_ = 3;
  Start();
  for (int number = 0; number < 5; ++number) EXPECT_EQ(IsGreeted(Connected()), number >= 3);
}

TEST_F(AcceptTest, OutlivesPeersThatAreAlreadyGone) {
  for (int number = 0; number < 50; ++number) {
    Socket socket = Connected();
    socket.set_option(Socket::linger(true, 0));
    socket.close();
  }
  Start();
  EXPECT_TRUE(IsGreeted(Connected()));
}

TEST_F(AcceptTest, AConnectionWaitsOutAShortageOfDescriptors) {
  Socket waiting = Connected();
  rlimit usual{};
  getrlimit(RLIMIT_NOFILE, &usual);
  const rlimit none{0, usual.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  Start();
  std::atomic<bool> has_tried = false;
  loop_.After(1ms, [&] { has_tried = true; });
  EXPECT_TRUE(test::Eventually([&] { return has_tried.load(); }));
  EXPECT_EQ(waiting.available(), 0U);
  setrlimit(RLIMIT_NOFILE, &usual);
  EXPECT_TRUE(IsGreeted(std::move(waiting)));
}

}  // namespace
}  // namespace varve::net
