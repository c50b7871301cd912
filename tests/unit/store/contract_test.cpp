// What every store must do through the one client: the stand-in, with and without faults, and MinIO.

#include <algorithm>
#include <future>
#include <ranges>
#include <thread>

#include "base/crypto.h"
#include "store/database_id.h"
#include "store/multipart_upload.h"
#include "stores.h"

namespace varve::store {
namespace {

class StoreContract : public ::testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Minio") {
      options_ = OptionsFor(minio_.emplace().address());
    } else {
      standin_.emplace(standin::Options{.dir = dir_.path() / "store",
                                        .credentials = kTestCredentials,
                                        .latency = faulty() ? 1ms : 0ms,
                                        .error_rate = faulty() ? 0.2 : 0});
      options_ = OptionsFor(standin_->address());
    }
    options_.give_up_after = 2min;
    store_ = OpenS3(options_);
  }

  static bool faulty() { return GetParam() == "FaultyStandin"; }

  void CreateAll(const std::vector<std::string>& keys) {
    std::vector<std::future<void>> writers;
    for (const auto batch : keys | std::views::chunk(keys.size() / 16 + 1)) {
      writers.push_back(std::async(std::launch::async, [this, batch] {
        for (const std::string& key : batch) {
          while (store_->Create(key, key) != CreateOutcome::kCreated && !store_->Get(key)) {
          }
        }
      }));
    }
    for (auto& writer : writers) writer.get();
  }

  std::vector<std::string> ListKeys(const std::string& prefix, const std::string& after = "", size_t limit = SIZE_MAX) {
    return store_->List(prefix, after, limit) | std::views::transform(&ObjectInfo::key) |
           std::ranges::to<std::vector>();
  }

  ScratchDir dir_;
  std::optional<Minio> minio_;
  std::optional<standin::Server> standin_;
  S3Options options_;
  std::shared_ptr<ObjectStore> store_;
};

TEST_P(StoreContract, ReadsBackWhatWasPut) {
  for (const size_t size : {0, 1, 1000, 1 << 20, 3'000'001}) {
    const std::string key = fmt::format("size/{}", size);
    const std::string bytes = RandomBytes(size);
    EXPECT_EQ(store_->Get(key), std::nullopt);
    store_->Put(key, bytes);
    EXPECT_TRUE(store_->Get(key) == bytes) << size;
  }
  const std::string like_an_error = "<Error><Code>NoSuchKey</Code></Error>";
  store_->Put("xml", like_an_error);
  EXPECT_EQ(store_->Get("xml"), like_an_error);
}

TEST_P(StoreContract, RangesAreExact) {
  const std::string bytes = RandomBytes(2'000'000);
  store_->Put("file", bytes);
  for (uint64_t offset = 0; offset < bytes.size(); offset += 49'999) {
    const uint64_t length = std::min(offset + 1, bytes.size() - offset);
    EXPECT_TRUE(store_->GetRange("file", {offset, length}) == bytes.substr(offset, length)) << offset;
  }
  EXPECT_TRUE(store_->GetRange("file", {0, bytes.size()}) == bytes);
  EXPECT_EQ(ErrorOf([&] { store_->GetRange("file", {bytes.size() - 1, 2}); }).code(), sqlstate::kCorrupt);
  EXPECT_EQ(ErrorOf([&] { store_->GetRange("file", {bytes.size(), 1}); }).code(), sqlstate::kCorrupt);
  EXPECT_EQ(ErrorOf([&] { store_->GetRange("other", {0, 1}); }).code(), sqlstate::kMissingFile);
}

TEST_P(StoreContract, UploadsSmallAndLargeFiles) {
  for (const uint64_t size : {uint64_t{10}, 2 * kPartBytes + 1}) {
    const std::string key = fmt::format("{}.parquet", size);
    const std::string bytes = RandomBytes(size);
    File(dir_.path() / key, O_WRONLY | O_CREAT).Write(bytes);
    store_->PutFile(key, dir_.path() / key);
    EXPECT_TRUE(store_->Get(key) == bytes) << size;
  }
}

TEST_P(StoreContract, RacingCreatesHaveOneWinner) {
  for (int slot = 0; slot < 20; ++slot) {
    const std::string key = fmt::format("log/{}", slot);
    const auto propose = [&](const std::string& mine) -> std::pair<bool, std::string> {
      while (true) {
        if (store_->Create(key, mine) == CreateOutcome::kCreated) return {true, mine};
        if (const auto stored = store_->Get(key)) return {false, *stored};
      }
    };
    std::vector<std::future<std::pair<bool, std::string>>> writers(8);
    for (auto& writer : writers) writer = std::async(std::launch::async, propose, Hex(RandomBytes(8)));
    int winners = 0;
    for (auto& writer : writers) {
      const auto [created, seen] = writer.get();
      winners += created;
      EXPECT_EQ(store_->Get(key), seen);
    }
    EXPECT_LE(winners, 1);
    EXPECT_TRUE(winners == 1 || faulty());
  }
}

TEST_P(StoreContract, ListsAndDeletesAcrossPages) {
  std::vector<std::string> keys(1100);
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = fmt::format("many/{:04}", index);
  CreateAll(keys);
  CreateAll({"man", "manz"});
  EXPECT_EQ(ListKeys("many/"), keys);
  EXPECT_EQ(ListKeys("many/", "a"), keys);
  EXPECT_EQ(ListKeys("many/", "many/0049", 1020), std::vector(keys.begin() + 50, keys.begin() + 1070));
  EXPECT_TRUE(ListKeys("many/", "z").empty());
  EXPECT_EQ(store_->List("", "", 1).at(0).bytes, 3U);

  const std::string last = keys.back();
  keys.back() = "many/never-there";
  if (faulty()) std::this_thread::sleep_for(3s);  // A late write would bring its key back.
  store_->Delete(keys);
  store_->Delete({});
  EXPECT_EQ(ListKeys(""), (std::vector<std::string>{"man", last, "manz"}));
}

TEST_P(StoreContract, KeysAreText) {
  std::vector<std::string> keys = {"a b+c", "100%25", "q?x=1&y#z", "<k>'\"&amp;", "año/日本", "~*=,;:@$!()", "a..b"};
  std::ranges::sort(keys);
  CreateAll(keys);
  for (const std::string& key : keys) {
    EXPECT_EQ(store_->Get(key), key);
    EXPECT_EQ(ListKeys(key), std::vector{key});
  }
  EXPECT_EQ(ListKeys("", keys[0]), std::vector(keys.begin() + 1, keys.end()));
  if (faulty()) return;  // A late write could undo the delete.
  store_->Delete(keys);
  EXPECT_TRUE(ListKeys("").empty());
}

TEST_P(StoreContract, PrefixesAreApartAndIgnoreATrailingSlash) {
  store_->Put("key", "mine");
  const auto open = [&](const std::string& location) {
    options_.location = location;
    return OpenS3(options_);
  };
  EXPECT_EQ(open("s3://varve/test/")->Get("key"), "mine");
  EXPECT_EQ(open("s3://varve")->Get("test/key"), "mine");
  EXPECT_EQ(open("s3://varve/")->Get("test/key"), "mine");
  EXPECT_TRUE(open("s3://varve/tes")->List("", "", 10).empty());
}

TEST_P(StoreContract, EachDatabaseHasOneIdOfItsOwn) {
  std::vector<std::future<std::string>> nodes(8);
  for (auto& node : nodes) node = std::async(std::launch::async, [this] { return DatabaseId(*store_); });
  const std::string id = DatabaseId(*store_);
  for (auto& node : nodes) EXPECT_EQ(node.get(), id);
  options_.location = "s3://varve/another";
  EXPECT_NE(DatabaseId(*OpenS3(options_)), id);
}

TEST_P(StoreContract, BadCredentialsAreRefusedWithoutRetries) {
  for (const Credentials& wrong : {Credentials{"test-access", "wrong"}, Credentials{"nobody", "test-secret-key"}}) {
    options_.credentials = wrong;
    const auto store = OpenS3(options_);
    for (const Error& error : {ErrorOf([&] { store->Get("absent"); }), ErrorOf([&] { store->Create("key", "x"); }),
                               ErrorOf([&] { store->Put("key", std::string(kPartBytes, 'x')); }),
                               ErrorOf([&] { store->List("", "", 1); }), ErrorOf([&] { store->Delete({"key"}); })}) {
      EXPECT_EQ(error.code(), sqlstate::kIoError);
      EXPECT_TRUE(std::string_view(error.what()).contains("refused our credentials")) << error.what();
    }
  }
  EXPECT_TRUE(ListKeys("").empty());
}

INSTANTIATE_TEST_SUITE_P(Stores, StoreContract, ::testing::Values("Standin", "FaultyStandin", "Minio"),
                         [](const auto& info) { return info.param; });

TEST(MinioTest, AMissingBucketIsNotAMissingKey) {
  const Minio minio;
  S3Options options = OptionsFor(minio.address());
  options.location = "s3://absent/test";
  const auto store = OpenS3(options);
  for (const Error& error : {ErrorOf([&] { store->Get("key"); }), ErrorOf([&] { store->GetRange("key", {0, 1}); }),
                             ErrorOf([&] { store->Create("key", "x"); }), ErrorOf([&] { store->List("", "", 1); })}) {
    EXPECT_EQ(error.code(), sqlstate::kIoError);
    EXPECT_TRUE(std::string_view(error.what()).contains("NoSuchBucket")) << error.what();
  }
}

}  // namespace
}  // namespace varve::store
