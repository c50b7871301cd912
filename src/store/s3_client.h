#pragma once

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

// Gives keys that change while the client runs. Thread-safe.
class KeySource {
 public:
  virtual ~KeySource() = default;

  // It is called for each request, so it must return within a bounded time, and must not call the store.
  virtual Credentials Current() = 0;
  // The store has refused keys that Current gave, so the source should fetch new ones though they do not seem due.
  virtual void NoteRefused() = 0;
};

struct S3Options {
  std::string endpoint;  // http(s)://host[:port]
  std::string location;  // s3://BUCKET[/PREFIX]; a trailing slash makes no difference.
  std::string region = "us-east-1";
  Credentials credentials;                // The only source: the client never probes for others.
  std::shared_ptr<KeySource> key_source;  // If set, it replaces `credentials`.
  Duration give_up_after = 30s;
};

std::shared_ptr<ObjectStore> OpenS3(S3Options options);

}  // namespace varve::store
