#include <sys/resource.h>

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <future>
#include <thread>

#include "base/crypto.h"
#include "store/multipart_upload.h"
#include "store/s3_text.h"
#include "store/standin/faults.h"
#include "store/standin/staged_file.h"
#include "stores.h"

namespace varve::store {
namespace {

namespace fs = std::filesystem;

class Standin : public StandinFixture {
 protected:
  // The status line of the answer to bytes sent as they are; empty if the connection just closes.
  std::string StatusAfter(const std::string& bytes) {
    boost::asio::ip::tcp::iostream stream(server_->address().host, std::to_string(server_->address().port));
    stream << bytes << std::flush;
    std::string line;
    std::getline(stream, line, '\r');
    return line;
  }

  long StatusOf(const HttpRequest& request) { return SendRaw(server_->address(), request).status; }
};

TEST_F(Standin, KeepsObjectsAndDeletionsAcrossARestart) {
  store_->Put("a.parquet", "old");
  store_->Put("a.parquet", "newer");
  store_->Put("b.parquet", "gone");
  store_->Put("log", "entry");
  store_->Delete({"b.parquet"});
  Restart();
  EXPECT_EQ(store_->Get("a.parquet"), "newer");
  EXPECT_EQ(store_->Get("b.parquet"), std::nullopt);
  EXPECT_EQ(store_->Create("log", "other"), CreateOutcome::kUnsure);
  EXPECT_EQ(store_->Get("log"), "entry");
  EXPECT_EQ(store_->List("", "", 10).at(0).bytes, 5U);

  const standin::Counters counted = counters();
  EXPECT_EQ(counted.gets, 3U);
  EXPECT_EQ(counted.puts, 1U);
  EXPECT_EQ(counted.deletes, 0U);
  EXPECT_EQ(counted.data_bytes_read, 5U);
  EXPECT_EQ(counted.data_objects, 1U);
}

TEST_F(Standin, AReadThatRacesWithChangesSeesOneWholeState) {
  const std::string first(100'000, '1');
  const std::string second(50'000, '2');
  const std::jthread writer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      store_->Put("key", first);
      store_->Put("key", second);
      store_->Delete({"key"});
    }
  });
  for (int read = 0; read < 1000; ++read) {
    const std::optional<std::string> seen = store_->Get("key");
    ASSERT_TRUE(!seen || seen == first || seen == second);
  }
}

TEST_F(Standin, AnUploadStartsOverWhenTheStoreForgetsIt) {
  const std::string bytes = RandomBytes(6 * kPartBytes);
  File(dir_.path() / "file", O_WRONLY | O_CREAT).Write(bytes);
  auto upload = std::async(std::launch::async, [&] { store_->PutFile("key", dir_.path() / "file"); });
  EXPECT_TRUE(Eventually([&] { return counters().puts > 0; }));
  Restart();
  upload.get();
  EXPECT_TRUE(store_->Get("key") == bytes);
}

TEST_F(Standin, AnyKeyStaysInsideItsFolder) {
  const std::vector<std::string> keys = {
      "../../../outside", "..", "/", "a", "a/b", "a//b/", std::string("\0\xff\n", 3), std::string(1019, 'k')};
  // With its slashes escaped, so that libcurl sends the key as it is.
  const auto target = [](const std::string& key) { return "/varve/" + EscapeUrl("test/" + key); };
  for (const std::string& key : keys) EXPECT_EQ(StatusOf({.method = "PUT", .target = target(key), .body = key}), 200);
  Restart();
  for (const std::string& key : keys) EXPECT_EQ(SendRaw(server_->address(), {.target = target(key)}).body, key);
  EXPECT_EQ(store_->List("", "", 100).size(), keys.size());
  const auto files = std::distance(fs::recursive_directory_iterator(dir_.path()), {});
  EXPECT_EQ(files, keys.size() + 3);  // store, store/objects and store/staging.
  EXPECT_EQ(ErrorOf([&] { store_->Put(std::string(1020, 'k'), ""); }).code(), sqlstate::kIoError);
}

TEST_F(Standin, RefusesWhatItCannotServe) {
  store_->Put("key", "bytes");
  EXPECT_EQ(StatusAfter("GET /varve/test/key HTTP/1.1\r\n\r\n"), "HTTP/1.1 403 Forbidden");
  EXPECT_EQ(StatusAfter("PUT /varve/test/key HTTP/1.1\r\nContent-Length: 1\r\n\r\nx"), "HTTP/1.1 403 Forbidden");
  EXPECT_EQ(StatusAfter("not HTTP at all\r\n\r\n"), "");
  EXPECT_EQ(StatusOf({.target = "/varve/test/key", .headers = {"Range: bytes=x-"}}), 400);
  EXPECT_EQ(StatusOf({.method = "PUT", .target = "/varve/test/key", .headers = {"If-Match: x"}}), 501);
  EXPECT_EQ(StatusOf({.method = "PUT", .target = "/varve/test/key?partNumber=1&uploadId=none"}), 404);
  EXPECT_EQ(StatusOf({.method = "POST", .target = "/varve?delete=", .body = "<Delete><Obj"}), 400);
  EXPECT_EQ(store_->Get("key"), "bytes");
}

TEST_F(Standin, ADamagedObjectIsAnErrorAndNeverAbsent) {
  store_->Put("key", "bytes");
  ReplaceFile(fs::directory_iterator(dir_.path() / "store" / "objects")->path(), "\2 a newer format");
  EXPECT_EQ(StatusOf({.target = "/varve/test/key"}), 410);
  EXPECT_EQ(ErrorOf([&] { Restart(); }).code(), sqlstate::kCorrupt);
}

TEST_F(Standin, AnObjectThatLeftItsDiskIsALastingErrorAndNeverAbsent) {
  store_->Put("key", "bytes");
  fs::remove(fs::directory_iterator(dir_.path() / "store" / "objects")->path());
  EXPECT_EQ(ErrorOf([&] { store_->Get("key"); }).code(), sqlstate::kIoError);
}

TEST_F(Standin, RefusesAFolderInUseAndBadOptions) {
  const auto start = [](const standin::Options& options) { return ErrorOf([&] { standin::Server{options}; }).code(); };
  EXPECT_EQ(start({.dir = dir_.path() / "store", .credentials = kTestCredentials}), sqlstate::kIoError);
  EXPECT_EQ(start({.dir = dir_.path() / "other"}), sqlstate::kInvalidParameter);
  EXPECT_EQ(start({.dir = dir_.path() / "other", .credentials = kTestCredentials, .error_rate = 2}),
            sqlstate::kInvalidParameter);
}

TEST_F(Standin, TheClientRefusesBadOptionsAndKeysThatLeaveItsPrefix) {
  const S3Options good = OptionsFor(server_->address());
  for (const S3Options& bad : {S3Options{"file:///tmp", good.location, good.region, good.credentials},
                               S3Options{good.endpoint, "varve/test", good.region, good.credentials},
                               S3Options{good.endpoint, good.location}}) {
    EXPECT_EQ(ErrorOf([&] { OpenS3(bad); }).code(), sqlstate::kInvalidParameter);
  }
  for (const char* key : {"", "..", "../other", "a/./b"}) {
    EXPECT_EQ(ErrorOf([&] { store_->Put(key, "bytes"); }).code(), sqlstate::kInvalidParameter) << key;
  }
}

TEST_F(Standin, TheClientIgnoresProxiesInTheEnvironment) {
  const standin::Server proxy({.dir = dir_.path() / "proxy", .credentials = kTestCredentials});
  setenv("http_proxy", OptionsFor(proxy.address()).endpoint.c_str(), 1);
  unsetenv("no_proxy");
  unsetenv("NO_PROXY");
  store_->Put("key", "bytes");
  unsetenv("http_proxy");
  EXPECT_EQ(counters().puts, 1U);
}

TEST_F(Standin, AnObjectThatFindsNoRoomLeavesNoFile) {
  const fs::path staging = dir_.path() / "full";
  fs::create_directory(staging);
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit none{0, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &none);
  EXPECT_THROW(standin::StagedFile(staging, "bucket/key"), Error);
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_TRUE(fs::is_empty(staging));
}

TEST(StandinFaults, HaveTheLatencyOfS3AndTheRateAskedFor) {
  standin::Faults faults(27ms, 0.1);
  std::vector<double> milliseconds(200'000);
  int faulty = 0;
  for (double& latency : milliseconds) {
    const standin::Fate fate = faults.Draw(standin::Operation::kGet);
    latency = fate.latency / 1.0ms;
    faulty += fate.fault.has_value();
  }
  std::ranges::sort(milliseconds);
  EXPECT_NEAR(milliseconds[100'000], 27, 1);
  EXPECT_NEAR(milliseconds[198'000], 114, 6);
  EXPECT_NEAR(faulty, 20'000, 1000);
}

}  // namespace
}  // namespace varve::store
