#include "net/caller.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <filesystem>
#include <latch>
#include <thread>
#include <vector>

#include "base/error.h"
#include "net/server.h"

namespace varve::net {
namespace {

constexpr const char* kSecret = "the cluster's secret";
// A test that waited for this would run into its own time limit.
constexpr Duration kNever = 24h;

class CallerTest : public testing::Test {
 protected:
  CallerTest() {
    server_->ServeCalls("shout", [this](const std::string& request) {
      if (request == "fail") throw Error(sqlstate::kUndefinedTable, "no such table");
      if (request == "hang") release_.wait();
      return request + "!";
    });
  }

  ~CallerTest() override { StopServer(); }

  void StopServer() {
    loop_.Stop();
    if (server_) release_.count_down();
    server_.reset();
  }

  std::future<std::string> Shout(std::string request, Duration timeout = kNever) {
    return caller_.Call(address_, "shout", std::move(request), timeout);
  }

  static std::string Failure(std::future<std::string> reply) {
    try {
      return "answered " + reply.get();
    } catch (const Error& error) {
      return error.code() + " " + error.what();
    }
  }

  std::latch release_{1};
  EventLoop loop_;
  std::unique_ptr<Server> server_ = std::make_unique<Server>(loop_, Address{.host = "127.0.71.2"}, kSecret);
  const Address address_ = server_->address();
  Caller caller_{kSecret};
};

// While it lives, a thread of the default kind asks for more stack than there are addresses.
class NoNewThreads {
 public:
  NoNewThreads() {
    pthread_getattr_default_np(&usual_);
    pthread_attr_t huge;
    pthread_attr_init(&huge);
    pthread_attr_setstacksize(&huge, size_t{1} << 60);
    pthread_setattr_default_np(&huge);
    pthread_attr_destroy(&huge);
  }
  NoNewThreads(const NoNewThreads&) = delete;
  ~NoNewThreads() {
    pthread_setattr_default_np(&usual_);
    pthread_attr_destroy(&usual_);
  }

 private:
  pthread_attr_t usual_{};
};

TEST_F(CallerTest, AnIdleLinkIsClosedAndNoCallNotices) {
  const auto descriptors = [] { return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")); };
  Caller thrifty(kSecret, 1ms);
  EXPECT_EQ(Shout("first").get(), "first!");
  const auto unlinked = descriptors();
  for (int call = 0; call < 300; ++call) {
    ASSERT_EQ(thrifty.Call(address_, "shout", "hey", kNever).get(), "hey!");
    std::this_thread::sleep_for(call * 10us);
  }
  for (const Instant end = Now() + 30s; descriptors() > unlinked && Now() < end;) std::this_thread::sleep_for(1ms);
  EXPECT_EQ(descriptors(), unlinked);
}

TEST_F(CallerTest, LooksUpItsFirstHostNameWithoutANewThread) {
  const NoNewThreads refused;
  // To the system this is the server's address, but to us it is a name.
  const Address named{.host = "127.0.18178", .port = address_.port};
  EXPECT_EQ(Failure(caller_.Call(named, "shout", "hello", kNever)), "answered hello!");
}

TEST_F(CallerTest, MatchesRepliesToCallsWhileOneHangs) {
  const auto hanging = Shout("hang");
  std::vector<std::future<std::string>> replies(500);
  for (size_t i = 0; i < replies.size(); ++i) replies[i] = Shout(std::to_string(i));
  for (size_t i = 0; i < replies.size(); ++i) EXPECT_EQ(replies[i].get(), std::to_string(i) + "!");
  EXPECT_EQ(hanging.wait_for(0s), std::future_status::timeout);
}

TEST_F(CallerTest, PassesOnTheServicesError) { EXPECT_EQ(Failure(Shout("fail")), "42P01 no such table"); }

TEST_F(CallerTest, TimesOutAndKeepsTheLink) {
  EXPECT_TRUE(Failure(Shout("hang", 20ms)).ends_with("timed out"));
  EXPECT_EQ(Shout("next").get(), "next!");
}

TEST_F(CallerTest, FailsAtOnceWhenRefused) {
  EXPECT_TRUE(Failure(caller_.Call(address_, "whisper", "", kNever)).ends_with("it does not serve \"whisper\""));
  EXPECT_TRUE(Failure(Caller("another secret").Call(address_, "shout", "hang", kNever)).starts_with("57P03"));
  Caller stranger("another secret");
  EXPECT_TRUE(Failure(stranger.Call(address_, "shout", "", kNever)).ends_with("different cluster secrets"));
}

TEST_F(CallerTest, FailsAtOnceWhenTheNodeGoes) {
  ASSERT_EQ(Shout("first").get(), "first!");
  loop_.Stop();
  auto unanswered = Shout("second");
  StopServer();
  EXPECT_TRUE(Failure(std::move(unanswered)).starts_with("57P03"));
  EXPECT_TRUE(Failure(Shout("third")).starts_with("57P03"));
}

}  // namespace
}  // namespace varve::net
