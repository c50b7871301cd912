#include "net/handshake.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/use_future.hpp>

#include "base/crypto.h"
#include "base/error.h"

namespace varve::net {
namespace {

using testing::HasSubstr;
using testing::Not;

const Terms kPlain = {.secret = "the secret"};
const Terms kEncrypted = {.secret = "the secret", .encrypt_on_loopback = true};

// A client and a server with a relay between them, which records what each sends.
class HandshakeTest : public testing::Test {
 protected:
  struct Outcome {
    std::string client;
    std::string server;
  };

  // After the handshake the client sends `payload_`. Each outcome is "ok" or a failure.
  Outcome Meet(const Terms& client_terms, const Terms& server_terms) {
    const auto [client, client_relay] = Pair();
    const auto [server_relay, server] = Pair();
    asio::co_spawn(context_, Relay(client_relay, server_relay, &client_bytes_), asio::detached);
    asio::co_spawn(context_, Relay(server_relay, client_relay, &server_bytes_), asio::detached);
    auto client_outcome = Start(client, Ask(client, client_terms));
    auto server_outcome = Start(server, Answer(server, server_terms));
    Run();
    return {client_outcome.get(), server_outcome.get()};
  }

  // What a server makes of these bytes.
  std::string Feed(const std::string& bytes) {
    const auto [client, server] = Pair();
    asio::co_spawn(context_, client->Write(bytes), asio::detached);
    auto outcome = Start(server, Answer(server, kPlain));
    Run();
    return outcome.get();
  }

  const std::string payload_ = Hex(RandomBytes(50'000));
  std::string client_bytes_;
  std::string server_bytes_;

 private:
  std::pair<ChannelPtr, ChannelPtr> Pair() {
    Acceptor acceptor = Listen(context_, {});
    Socket near(context_);
    near.connect(acceptor.local_endpoint());
    acceptor.wait(Acceptor::wait_read);
    return {std::make_shared<Channel>(std::move(near)), std::make_shared<Channel>(acceptor.accept())};
  }

  static asio::awaitable<void> Relay(ChannelPtr from, ChannelPtr to, std::string* record) {
    try {
      for (std::string buffer(4096, '\0');;) {
        const std::string_view bytes(buffer.data(), co_await from->ReadSome(buffer));
        *record += bytes;
        co_await to->Write(bytes);
      }
    } catch (const std::exception&) {
      to->Close();
    }
  }

  asio::awaitable<void> Ask(ChannelPtr channel, Terms terms) {
    co_await Introduce(channel, terms, "scan");
    co_await channel->Write(payload_);
  }

  asio::awaitable<void> Answer(ChannelPtr channel, Terms terms) {
    const std::string service = co_await Admit(channel, terms, [](const std::string&) { return true; });
    EXPECT_EQ(service, "scan");
    std::string received(payload_.size(), '\0');
    co_await channel->Read(received);
    EXPECT_TRUE(received == payload_);
  }

  static asio::awaitable<std::string> OutcomeOf(ChannelPtr channel, asio::awaitable<void> work) {
    std::string outcome = "ok";
    try {
      co_await std::move(work);
    } catch (const Error& error) {
      outcome = error.what();
    }
    channel->Close();
    co_return outcome;
  }

  std::future<std::string> Start(const ChannelPtr& channel, asio::awaitable<void> work) {
    return asio::co_spawn(context_, OutcomeOf(channel, std::move(work)), asio::use_future);
  }

  void Run() {
    context_.restart();
    context_.run();
  }

  asio::io_context context_;
};

TEST_F(HandshakeTest, NeverSendsTheSecret) {
  const auto [client, server] = Meet(kPlain, kPlain);
  EXPECT_EQ(client + server, "okok");
  EXPECT_TRUE(client_bytes_.contains(payload_));
  EXPECT_THAT(client_bytes_ + server_bytes_, Not(HasSubstr(kPlain.secret)));
}

TEST_F(HandshakeTest, EncryptsIfEitherSideWishes) {
  for (const auto& [client, server] : {Meet(kEncrypted, kPlain), Meet(kPlain, kEncrypted)}) {
    EXPECT_EQ(client + server, "okok");
  }
  EXPECT_GT(client_bytes_.size(), 2 * payload_.size());
  EXPECT_FALSE(client_bytes_.contains(payload_.substr(0, 32)));
}

TEST_F(HandshakeTest, TellsBothSidesOfDifferentSecrets) {
  for (const Terms& terms : {kPlain, kEncrypted}) {
    const auto [client, server] = Meet(terms, {.secret = "another"});
    EXPECT_THAT(client, HasSubstr("different cluster secrets"));
    EXPECT_THAT(server, HasSubstr("different cluster secrets"));
  }
}

TEST_F(HandshakeTest, NeedsOneSharedSecret) {
  for (const bool encrypt : {false, true}) {
    for (const char* other : {"old", "new", "new\nold", "newer\nnew"}) {
      const Terms both = {.secret = "old\nnew", .encrypt_on_loopback = encrypt};
      for (const auto& [client, server] : {Meet(both, {.secret = other}), Meet({.secret = other}, both)}) {
        EXPECT_EQ(client + server, "okok") << other;
      }
    }
  }
  EXPECT_THAT(Meet({.secret = "a\nb"}, {.secret = "c\nd"}).server, HasSubstr("different cluster secrets"));
}

TEST_F(HandshakeTest, KeepsOutNodesOfTheLastRelease) {
  constexpr uint32_t kOfRelease040 = 5;
  const auto [client, server] = Meet({.secret = "s", .version = kOfRelease040}, {.secret = "s"});
  EXPECT_THAT(server, HasSubstr("the other node speaks protocol version 5"));
}

TEST_F(HandshakeTest, TellsBothSidesOfDifferentVersions) {
  const auto [client, server] = Meet({.secret = "s", .version = 7}, {.secret = "s", .version = 8});
  EXPECT_EQ(client, "the other node speaks protocol version 8, and this one version 7");
  EXPECT_EQ(server, "the other node speaks protocol version 7, and this one version 8");
}

TEST_F(HandshakeTest, RefusesARecordingOfAnEarlierOne) {
  ASSERT_EQ(Meet(kPlain, kPlain).server, "ok");
  EXPECT_THAT(Feed(client_bytes_.substr(0, 1000)), HasSubstr("different cluster secrets"));
}

TEST_F(HandshakeTest, RefusesAnotherProtocol) {
  EXPECT_THAT(Feed("GET / HTTP/1.1\r\nHost: localhost\r\nAccept: */*\r\n\r\n"), HasSubstr("not a Varve node"));
}

TEST_F(HandshakeTest, GivesUpOnSilence) { EXPECT_THAT(Feed("VA"), HasSubstr("too long")); }

}  // namespace
}  // namespace varve::net
