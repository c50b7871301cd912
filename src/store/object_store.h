#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace varve::store {

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;
};

struct ObjectInfo {
  std::string key;
  uint64_t bytes = 0;
  std::string etag;  // Changes when the object does. The stand-in gives none.

  bool operator==(const ObjectInfo&) const = default;
};

enum class CreateOutcome {
  kCreated,
  // A 412, 409, 5xx, timeout or lost reply. Only reading the key tells whose bytes it has, and ours may land later.
  kUnsure,
};

// Keys are relative to the cluster's prefix. Calls block and are thread-safe. Unless noted, they retry passing faults
// with backoff and then throw 57P03; an error never stands for "no such object".
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Empty only when the store says that the key does not exist.
  virtual std::optional<std::string> Get(const std::string& key) = 0;
  // Exactly the bytes asked for. Slow reads are hedged. A missing object throws 58P01.
  virtual std::string GetRange(const std::string& key, ByteRange range) = 0;
  virtual void Put(const std::string& key, std::string_view bytes) = 0;
  // In parallel parts when the file is large.
  virtual void PutFile(const std::string& key, const std::filesystem::path& file) = 0;
  // One attempt with If-None-Match: *.
  virtual CreateOutcome Create(const std::string& key, std::string_view bytes) = 0;
  // In key order, across pages: at most `limit` keys under `prefix` that sort after `start_after`.
  virtual std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after, size_t limit) = 0;
  // Returns once none of the keys exists.
  virtual void Delete(const std::vector<std::string>& keys) = 0;
};

}  // namespace varve::store
