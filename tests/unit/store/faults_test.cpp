// The client against each of the stand-in's faults, one at a time, and against a store that is paused or killed.

#include <unistd.h>

#include <future>
#include <thread>

#include "base/crypto.h"
#include "base/hash.h"
#include "store/multipart_upload.h"
#include "store/retry.h"
#include "stores.h"

namespace varve::store {
namespace {

using standin::Fault;

class StoreFaults : public StandinFixture {};

TEST_F(StoreFaults, ACreateWhoseReplyIsLostIsUnsureAndFoundByReading) {
  server_->InjectOnce(Fault::kLostReply);
  EXPECT_EQ(store_->Create("slot", "mine"), CreateOutcome::kUnsure);
  EXPECT_EQ(store_->Get("slot"), "mine");

  // On a kept connection libcurl itself sends the request again, which collides with its own success.
  server_->InjectOnce(Fault::kLostReply);
  EXPECT_EQ(store_->Create("next", "mine"), CreateOutcome::kUnsure);
  EXPECT_EQ(store_->Get("next"), "mine");
}

TEST_F(StoreFaults, ARefusedCreateDoesNotMeanThatTheKeyExists) {
  for (const Fault fault : {Fault::kConflict, Fault::kInternalError, Fault::kSlowDown}) {
    server_->InjectOnce(fault);
    EXPECT_EQ(store_->Create("slot", "first"), CreateOutcome::kUnsure);
    EXPECT_EQ(store_->Get("slot"), std::nullopt);
  }
  EXPECT_EQ(counters().puts, 3U);
  EXPECT_EQ(store_->Create("slot", "second"), CreateOutcome::kCreated);
  EXPECT_EQ(store_->Create("slot", "third"), CreateOutcome::kUnsure);
  EXPECT_EQ(store_->Get("slot"), "second");
}

TEST_F(StoreFaults, ALateCreateLandsAfterItsError) {
  server_->InjectOnce(Fault::kLateWrite);
  EXPECT_EQ(store_->Create("slot", "late"), CreateOutcome::kUnsure);
  EXPECT_TRUE(Eventually([&] { return store_->Get("slot") == "late"; }));
}

TEST_F(StoreFaults, ReadsOutlastErrorsAndShortBodies) {
  const std::string bytes = RandomBytes(100'000);
  store_->Put("key", bytes);
  for (const Fault fault : {Fault::kInternalError, Fault::kSlowDown, Fault::kLostReply, Fault::kShortBody}) {
    const uint64_t before = counters().gets;
    server_->InjectOnce(fault);
    EXPECT_TRUE(store_->Get("key") == bytes);
    server_->InjectOnce(fault);
    EXPECT_TRUE(store_->GetRange("key", {5, 50'000}) == bytes.substr(5, 50'000));
    EXPECT_GE(counters().gets - before, 4U);
  }
}

TEST_F(StoreFaults, AHedgeAnswersForAStalledRead) {
  store_->Put("key", "bytes");
  const S3Options options = OptionsFor(server_->address());
  HttpClient http(options);
  server_->InjectOnce(Fault::kStall);
  const HttpResponse response = http.Send({.target = "/varve/test/key"}, {.abandon_after = 30s, .hedge_after = 100ms});
  EXPECT_TRUE(response.hedged);
  EXPECT_EQ(response.body, "bytes");
}

TEST_F(StoreFaults, AnEmptyPageDoesNotEndAList) {
  store_->Put("key", "bytes");
  for (int page = 0; page < 3; ++page) server_->InjectOnce(Fault::kEmptyPage);
  EXPECT_EQ(store_->List("", "", 10).size(), 1U);
}

TEST_F(StoreFaults, KeysThatWereNotDeletedAreTriedAgain) {
  const std::vector<std::string> keys = {"a", "b", "c", "d", "e"};
  for (const std::string& key : keys) store_->Put(key, "");
  server_->InjectOnce(Fault::kKeyNotDeleted);
  server_->InjectOnce(Fault::kKeyNotDeleted);
  store_->Delete(keys);
  EXPECT_TRUE(store_->List("", "", 10).empty());
  EXPECT_EQ(counters().deletes, 3U);
}

TEST_F(StoreFaults, AnUploadIsNotDoneUntilTheStoreSaysSo) {
  const std::string bytes = RandomBytes(kPartBytes + 1);
  File(dir_.path() / "file", O_WRONLY | O_CREAT).Write(bytes);
  server_->InjectOnce(Fault::kErrorInSuccess);
  store_->PutFile("error-in-success", dir_.path() / "file");
  EXPECT_TRUE(store_->Get("error-in-success") == bytes);
}

TEST_F(StoreFaults, LastingErrorsEndIn57P03AndNeverInAnAnswer) {
  for (int error = 0; error < 1000; ++error) server_->InjectOnce(Fault::kSlowDown);
  S3Options options = OptionsFor(server_->address());
  options.give_up_after = 300ms;
  for (const bool listening : {true, false}) {
    if (!listening) server_.reset();
    const auto store = OpenS3(options);
    EXPECT_EQ(ErrorOf([&] { store->Get("key"); }).code(), sqlstate::kUnavailable);
    EXPECT_EQ(ErrorOf([&] { store->GetRange("key", {0, 1}); }).code(), sqlstate::kUnavailable);
    EXPECT_EQ(ErrorOf([&] { store->Put("key", ""); }).code(), sqlstate::kUnavailable);
    EXPECT_EQ(ErrorOf([&] { store->List("", "", 1); }).code(), sqlstate::kUnavailable);
    EXPECT_EQ(ErrorOf([&] { store->Delete({"key"}); }).code(), sqlstate::kUnavailable);
    EXPECT_EQ(store->Create("key", ""), CreateOutcome::kUnsure);
  }
}

TEST(HedgeDelayTest, FollowsThe95thPercentile) {
  HedgeDelay delay;
  for (const Duration step : {5ms, 1ms}) {
    for (int read = 0; read < 5000; ++read) delay.Record(step * (read * 37 % 100) > delay.Get());
    EXPECT_GT(delay.Get(), step * 85);
    EXPECT_LT(delay.Get(), step * 105);
  }
}

// The stand-in as a process of its own. Start it while the test has no other thread.
class StoreProcess : public ::testing::Test {
 protected:
  void Start() {
    process_.reset();
    process_.emplace([this] {
      const standin::Server server({.dir = dir_.path() / "store", .listen = address_, .credentials = kTestCredentials});
      while (true) pause();
    });
    ASSERT_TRUE(Eventually([this] { return SendRaw(address_, {.target = "/?counters="}).status == 200; }));
  }

  std::shared_ptr<ObjectStore> Client(Duration give_up_after) const {
    S3Options options = OptionsFor(address_);
    options.give_up_after = give_up_after;
    return OpenS3(options);
  }

  ScratchDir dir_;
  const net::Address address_ = FreeAddress();
  std::optional<Child> process_;
};

TEST_F(StoreProcess, APauseCostsTimeOrAClearError) {
  Start();
  const auto patient = Client(2min);
  patient->Put("key", "bytes");
  process_->Pause();
  auto read = std::async(std::launch::async, [&] { return patient->GetRange("key", {0, 5}); });
  const auto hasty = Client(1s);
  EXPECT_EQ(ErrorOf([&] { hasty->Get("key"); }).code(), sqlstate::kUnavailable);
  EXPECT_EQ(ErrorOf([&] { hasty->Put("large", std::string(10 << 20, 'x')); }).code(), sqlstate::kUnavailable);
  EXPECT_EQ(hasty->Create("slot", "mine"), CreateOutcome::kUnsure);
  EXPECT_EQ(ErrorOf([&] { standin::FetchCounters(address_, kTestCredentials, 100ms); }).code(), sqlstate::kUnavailable);
  process_->Resume();
  EXPECT_EQ(read.get(), "bytes");
}

TEST_F(StoreProcess, KillsUnderLoadLoseNothingAcknowledgedAndTearNothing) {
  const auto content = [](const std::string& key) { return key + std::string(HashBytes(key) % 200'000, key.back()); };
  std::vector<std::string> acknowledged;
  std::mutex mutex;
  for (size_t round = 1; round <= 3; ++round) {
    Start();
    const auto store = Client(2min);
    std::vector<std::jthread> writers(8);
    for (std::jthread& writer : writers) {
      writer = std::jthread([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          const std::string key = Hex(RandomBytes(8));
          if (store->Create(key, content(key)) != CreateOutcome::kCreated) continue;
          const std::lock_guard lock(mutex);
          acknowledged.push_back(key);
        }
      });
    }
    EXPECT_TRUE(Eventually([&] {
      const std::lock_guard lock(mutex);
      return acknowledged.size() >= 50 * round;
    }));
    process_.reset();
  }

  Start();
  const auto store = Client(2min);
  for (const std::string& key : acknowledged) EXPECT_TRUE(store->Get(key) == content(key)) << key;
  for (const ObjectInfo& object : store->List("", "", SIZE_MAX)) {
    EXPECT_TRUE(store->Get(object.key) == content(object.key)) << object.key;
  }
  EXPECT_TRUE(std::filesystem::is_empty(dir_.path() / "store" / "staging"));
}

}  // namespace
}  // namespace varve::store
