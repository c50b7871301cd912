#pragma once

#include <functional>
#include <memory>
#include <string>

#include "base/time.h"
#include "store/object_store.h"

namespace varve::store {

struct Credentials {
  std::string access_key;
  std::string secret_key;
  std::string session_token;
};

struct S3Options {
  std::string endpoint;  // http(s)://host[:port]
  std::string location;  // s3://BUCKET[/PREFIX]; a trailing slash makes no difference.
  std::string region = "us-east-1";
  Credentials credentials;  // The only source: the client never probes for others.
  // If set, it replaces `credentials` for each request. Thread-safe.
  std::function<Credentials()> current_credentials;
  Duration give_up_after = 30s;
};

std::shared_ptr<ObjectStore> OpenS3(S3Options options);

}  // namespace varve::store
