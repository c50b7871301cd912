#include "net/address.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace varve::net {
namespace {

TEST(Address, ReadsWhatItWrites) {
  for (const char* text : {"127.0.0.1:0", "meta-0.internal:65535", "[::1]:7400"}) {
    EXPECT_EQ(Address::Parse(text).ToString(), text);
  }
  EXPECT_EQ(Address::Parse("[::1]:7400"), (Address{.host = "::1", .port = 7400}));
}

TEST(Address, RefusesAnythingElse) {
  for (const char* text : {"", "host", ":80", "host:", "host:65536", "host:-1", "host:http", "::1:80", "[]:80"}) {
    EXPECT_THROW(Address::Parse(text), Error) << text;
  }
}

TEST(Address, KnowsLoopback) {
  for (const char* host : {"127.0.0.1", "127.9.8.7", "::1", "::ffff:127.0.0.1", "localhost"}) {
    EXPECT_TRUE(Address{.host = host}.IsLoopback()) << host;
  }
  for (const char* host : {"0.0.0.0", "10.0.0.1", "::", "::ffff:10.0.0.1", "127.0.0.1.example"}) {
    EXPECT_FALSE(Address{.host = host}.IsLoopback()) << host;
  }
}

}  // namespace
}  // namespace varve::net
