#pragma once

#include <gtest/gtest.h>
#include <sys/types.h>

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/files.h"
#include "store/http_client.h"
#include "store/s3_client.h"
#include "store/standin/server.h"

namespace varve::store {

inline const Credentials kTestCredentials = {"test-access", "test-secret-key"};

// A client's options for the bucket "varve" at `address`.
S3Options OptionsFor(const net::Address& address);
// One signed request, without the client's retries and interpretation.
HttpResponse SendRaw(const net::Address& address, const HttpRequest& request);
// A loopback address on which nothing listens.
net::Address FreeAddress();
// Polls until `condition` holds; false after a minute.
bool Eventually(const std::function<bool()>& condition);

// A process that runs `body`, and is killed on destruction or when the test dies.
class Child {
 public:
  explicit Child(const std::function<void()>& body);
  Child(const Child&) = delete;
  ~Child();

  // Returns once it has stopped.
  void Pause() const;
  void Resume() const;

 private:
  pid_t pid_;
};

// MinIO from PATH, on loopback, with the bucket "varve".
class Minio {
 public:
  Minio();
  const net::Address& address() const { return address_; }

 private:
  ScratchDir dir_;
  net::Address address_ = FreeAddress();
  Child process_;
};

// A stand-in without latency or random faults, and a client of it.
class StandinFixture : public ::testing::Test {
 protected:
  StandinFixture();
  // On the same folder and address.
  void Restart();
  standin::Counters counters() const;

  ScratchDir dir_;
  net::Address address_;
  std::optional<standin::Server> server_;
  std::shared_ptr<ObjectStore> store_;
};

// The error that `call` throws.
template <typename Call>
Error ErrorOf(Call call) {
  try {
    call();
  } catch (const Error& error) {
    return error;
  }
  return {"none", "nothing was thrown"};
}

}  // namespace varve::store
