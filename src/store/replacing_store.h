#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace varve::store {

struct TaggedObject {
  std::optional<std::string> bytes;  // It is empty only if the store says that the key does not exist.
  std::string etag;
};

// An ObjectStore is one of these too if it can change an object in place without losing another writer's change. Tables
// and the log are written once, and must not depend on that.
class ReplacingStore {
 public:
  virtual ~ReplacingStore() = default;

  virtual TaggedObject GetTagged(const std::string& key) = 0;
  // It makes one attempt with If-Match. False leaves the outcome open, but the bytes can replace no other content.
  virtual bool Replace(const std::string& key, std::string_view bytes, const std::string& etag) = 0;
};

}  // namespace varve::store
