#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "base/crypto.h"
#include "base/error.h"
#include "net/framed_link.h"
#include "net/peer.h"
#include "net/server.h"
#include "support/eventually.h"

namespace varve::net {
namespace {

using test::Eventually;

constexpr const char* kSecret = "the cluster's secret";

struct EchoNode {
  explicit EchoNode(const Address& address = {}) : server(loop, address, kSecret) {
    server.Serve("echo", {.on_open = [this](const LinkPtr&) { ++opens; },
                          .on_message =
                              [](const LinkPtr& link, std::string message) {
                                if (message == "throw") throw Error(sqlstate::kProtocolViolation, "asked to");
                                link->Send(std::move(message));
                              },
                          .on_close = [this](const LinkPtr&) { ++closes; }});
  }
  ~EchoNode() { loop.Stop(); }

  std::atomic<int> opens = 0;
  std::atomic<int> closes = 0;
  EventLoop loop;
  Server server;
};

struct Client {
  explicit Client(const Address& address, const std::string& service = "echo")
      : peer(loop, address, kSecret, service,
             {.on_open = [this](const LinkPtr&) { ++opens; },
              .on_message =
                  [this](const LinkPtr&, std::string message) {
                    const std::lock_guard lock(mutex);
                    received.push_back(std::move(message));
                  },
              .on_close = [this](const LinkPtr&) { ++closes; }}) {}
  ~Client() { loop.Stop(); }

  bool Opens(int count) {
    return Eventually([&] { return opens >= count; });
  }

  std::vector<std::string> Await(size_t count) {
    EXPECT_TRUE(Eventually([&] {
      const std::lock_guard lock(mutex);
      return received.size() >= count;
    }));
    const std::lock_guard lock(mutex);
    return std::exchange(received, {});
  }

  std::atomic<int> opens = 0;
  std::atomic<int> closes = 0;
  std::mutex mutex;
  std::vector<std::string> received;
  EventLoop loop;
  Peer peer;
};

TEST(Link, CarriesMessagesOfEverySizeWholeAndInOrder) {
  const EchoNode node;
  Client client(node.server.address());
  ASSERT_TRUE(client.Opens(1));
  std::vector<std::string> sent(3000);
  for (size_t i = 0; i < sent.size(); ++i) sent[i] = RandomBytes(i % 37);
  for (size_t size = 16'370; size < 16'400; ++size) sent.push_back(RandomBytes(size));
  for (const size_t size : {20 << 20, 0, 300 << 10, 1}) sent.push_back(RandomBytes(size));
  for (const std::string& message : sent) client.peer.Send(message);
  EXPECT_TRUE(client.Await(sent.size()) == sent);
}

TEST(Link, FinishesAMessageThatFilledTheSocket) {
  EchoNode node;
  Client client(node.server.address());
  ASSERT_TRUE(client.Opens(1));
  std::promise<void> all_sent;
  const std::shared_future<void> resume = all_sent.get_future();
  node.loop.Post([resume] { resume.wait(); });
  std::vector<std::string> sent;
  for (int i = 0; i < 600; ++i) client.peer.Send(sent.emplace_back(RandomBytes(50'001)));
  all_sent.set_value();
  EXPECT_TRUE(client.Await(sent.size()) == sent);
}

TEST(Link, KeepsEachSendersOrder) {
  constexpr int kSenders = 4;
  constexpr int kEach = 5000;
  const EchoNode node;
  Client client(node.server.address());
  ASSERT_TRUE(client.Opens(1));
  std::vector<std::jthread> senders(kSenders);
  for (int sender = 0; sender < kSenders; ++sender) {
    senders[sender] = std::jthread([&client, sender] {
      for (int i = 0; i < kEach; ++i) client.peer.Send(std::to_string(i * kSenders + sender));
    });
  }
  std::vector<int> next(kSenders);
  for (const std::string& message : client.Await(kSenders * kEach)) {
    const int number = std::stoi(message);
    ASSERT_EQ(number / kSenders, next[number % kSenders]++);
  }
}

TEST(Link, ClosesWhenAHandlerThrows) {
  const EchoNode node;
  Client client(node.server.address());
  ASSERT_TRUE(client.Opens(1));
  client.peer.Send("throw");
  ASSERT_TRUE(client.Opens(2));
  EXPECT_EQ(client.closes, 1);
  EXPECT_EQ(node.closes, 1);
}

TEST(Link, SmallMessagesOvertakeThoseSentBehind) {
  EchoNode node;
  const std::string large = RandomBytes(5'000'001);
  const std::string medium = RandomBytes(300'000);
  node.server.Serve("behind", {.on_open = [&](const LinkPtr& link) {
                      link->SendBehind(large);
                      link->SendBehind(medium);
                      link->Send("small");
                    }});
  std::vector<std::string> received;
  std::promise<void> done;
  EventLoop loop;
  const Peer peer(loop, node.server.address(), kSecret, "behind",
                  {.on_message = [&](const LinkPtr&, std::string bytes) {
                    received.push_back(std::move(bytes));
                    if (received.size() == 3) done.set_value();
                  }});
  done.get_future().wait();
  loop.Stop();
  EXPECT_TRUE(received == (std::vector<std::string>{"small", medium, large}));
}

TEST(Link, ClosesWhenTheOtherEndStopsReading) {
  EchoNode node;
  Client client(node.server.address());
  ASSERT_TRUE(client.Opens(1));
  node.loop.Stop();
  for (int i = 0; i < 10; ++i) {
    std::string untouched;  // So that the test needs no real memory.
    untouched.resize_and_overwrite(kMaxQueuedBytes / 8, [](char*, size_t) { return kMaxQueuedBytes / 8; });
    client.peer.Send(std::move(untouched));
  }
  EXPECT_TRUE(Eventually([&] { return client.closes == 1; }));
}

TEST(Link, MayOutliveItsLoop) {
  std::promise<LinkPtr> opened;
  auto node = std::make_unique<EchoNode>();
  node->server.Serve("keep", {.on_open = [&](const LinkPtr& link) { opened.set_value(link); }});
  Client client(node->server.address(), "keep");
  const LinkPtr link = opened.get_future().get();
  ASSERT_TRUE(client.Opens(1));
  node.reset();
  link->Send("dropped");
  link->Close();
  EXPECT_TRUE(Eventually([&] { return client.closes == 1; }));
  EXPECT_THAT(client.Await(0), testing::IsEmpty());
}

TEST(Link, IsNotInheritedByChildProcesses) {
  const auto inherited_sockets = [] {
    int count = 0;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      count += entry.is_socket() && (fcntl(std::stoi(entry.path().filename()), F_GETFD) & FD_CLOEXEC) == 0;
    }
    return count;
  };
  const int before = inherited_sockets();
  const EchoNode node;
  Client client(node.server.address());
  ASSERT_TRUE(client.Opens(1));
  EXPECT_EQ(inherited_sockets(), before);
}

TEST(Peer, ConnectsAgainAfterTheNodeRestarts) {
  // An address of its own, where no other test can take the port meanwhile.
  auto node = std::make_unique<EchoNode>(Address{.host = "127.0.71.1"});
  const Address address = node->server.address();
  Client client(address);
  ASSERT_TRUE(client.Opens(1));
  node.reset();
  ASSERT_TRUE(Eventually([&] { return client.closes == 1; }));
  client.peer.Send("dropped");
  node = std::make_unique<EchoNode>(address);
  ASSERT_TRUE(client.Opens(2));
  client.peer.Send("again");
  EXPECT_THAT(client.Await(1), testing::ElementsAre("again"));
}

TEST(Peer, WaitsForItsServiceAndResolvesHostNames) {
  EchoNode node;
  Client client({.host = "localhost", .port = node.server.address().port}, "late");
  std::this_thread::sleep_for(50ms);
  EXPECT_EQ(client.opens, 0);
  node.server.Serve("late", {});
  EXPECT_TRUE(client.Opens(1));
}

TEST(Peer, RunsNoHandlerOnceDestroyed) {
  const EchoNode node;
  EventLoop loop;
  std::atomic<int> events = 0;
  const auto count = [&](const LinkPtr&) { ++events; };
  auto peer = std::make_unique<Peer>(loop, node.server.address(), kSecret, "echo",
                                     LinkHandlers{.on_open = count, .on_close = count});
  ASSERT_TRUE(Eventually([&] { return events == 1; }));
  loop.Post([&] { peer.reset(); });
  ASSERT_TRUE(Eventually([&] { return node.closes == 1; }));
  std::this_thread::sleep_for(50ms);
  loop.Stop();
  EXPECT_EQ(events, 1);
  EXPECT_EQ(node.opens, 1);
}

TEST(Server, RefusesAnAddressInUse) {
  const EchoNode node;
  EXPECT_THAT([&] { EchoNode second(node.server.address()); },
              testing::ThrowsMessage<std::exception>(testing::HasSubstr("cannot listen on 127.0.0.1:")));
}

}  // namespace
}  // namespace varve::net
