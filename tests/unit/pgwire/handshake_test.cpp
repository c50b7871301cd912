#include "pgwire/handshake.h"

#include <gtest/gtest.h>

#include "support/fake_backend.h"
#include "unit/pgwire/transcript.h"

namespace varve::pgwire {
namespace {

constexpr int32_t kVersion = 3 << 16;

// What the server says to `bytes`, or the SQLSTATE that ends the connection.
std::string Answer(std::string_view bytes, bool raw = false) {
  test::FakeBackend backend;
  Inbox in;
  Outbox out;
  in.Receive(bytes);
  try {
    EXPECT_FALSE(Handshake(backend, "decoy", "random", {}).Advance(in, out));
    return raw ? std::string(out.unsent()) : Transcribe(out);
  } catch (const Error& error) {
    return error.code();
  }
}

std::string SaslStart(std::string_view first) { return Frame('p', kScramMechanism, int32_t(first.size() + 1), first); }

TEST(HandshakeTest, DeclinesEncryptionAtMostTwice) {
  const std::string requests = Packet(80877104) + Packet(80877103);
  EXPECT_EQ(Answer(requests, true), "NN");
  EXPECT_EQ(Answer(requests + Packet(80877103)), "0A000");
}

TEST(HandshakeTest, NegotiatesTheVersion) {
  EXPECT_EQ(Answer(Packet(kVersion, "user", "ada", "")), "R");
  EXPECT_EQ(Answer(Packet(kVersion + 2, "user", "ada", "")), "v R");
  EXPECT_EQ(Answer(Packet(kVersion, "user", "ada", "_pq_.x", "1", "")), "v R");
  EXPECT_EQ(Answer(Packet(2 << 16, "user", "ada", "")), "0A000");
}

TEST(HandshakeTest, RefusesBadStarts) {
  const std::string start = Packet(kVersion, "user", "ada", "");
  EXPECT_EQ(Answer(Packet(kVersion, "")), "28000");
  EXPECT_EQ(Answer(Packet(kVersion, "user", "\xff", "")), "22021");
  EXPECT_EQ(Answer(Packet(kVersion, "user", "ada", "options", "-x", "")), "42601");
  EXPECT_EQ(Answer("GET / HTTP/1.1\r\n"), "54000");
  EXPECT_EQ(Answer(start + Frame('Q', "SELECT 1")), "08P01");
  EXPECT_EQ(Answer(start + SaslStart("p=tls-server-end-point,,n=,r=x")), "08P01");
  EXPECT_EQ(Answer(start + SaslStart("n,,n=,r=x") + Frame('p', "c=biws,r=other,p=")), "08P01");
}

TEST(HandshakeTest, ChallengesAnUnknownUserLikeAKnownOne) {
  const auto challenge = [](const char* user) {
    return Answer(Packet(kVersion, "user", user, "") + SaslStart("n,,n=,r=x"), true);
  };
  EXPECT_EQ(challenge("eve").size(), challenge("ada").size());
  EXPECT_EQ(challenge("eve"), challenge("eve"));
  EXPECT_NE(challenge("eve"), challenge("bob"));
}

}  // namespace
}  // namespace varve::pgwire
