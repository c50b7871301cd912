#pragma once

#include <chrono>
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
  std::string etag;  // Changes when the object does. Some stores leave it out of their listings.

  bool operator==(const ObjectInfo&) const = default;
};

struct DatedObject {
  std::optional<std::string> bytes;
  std::optional<std::chrono::sys_seconds> answered_at;  // By the store's clock, if it says.
};

enum class CreateOutcome {
  kCreated,
  // A 412, 409, 5xx, timeout or lost reply. Only reading the key tells whose bytes it has, and ours may land later.
  kUnsure,
};

// What the writes of one file have left undecided. It matters only if they fail.
struct OpenWrites {
  std::vector<std::string> uploads;  // Those in parts, which can be aborted.
  bool has_put = false;              // A single request, which nothing can call back.
};

// Keys are relative to the cluster's prefix. Calls block and are thread-safe. Unless noted, they retry passing faults
// with backoff and then throw 57P03; an error never stands for "no such object".
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // The URL of the prefix, if it has one.
  virtual std::string Url() const { return ""; }
  // Empty only when the store says that the key does not exist.
  virtual std::optional<std::string> Get(const std::string& key) = 0;
  virtual DatedObject GetDated(const std::string& key) { return {Get(key)}; }
  // Exactly the bytes asked for. Slow reads are hedged. A missing object throws 58P01.
  virtual std::string GetRange(const std::string& key, ByteRange range) = 0;
  // The same, of just the content that was listed. Empty if the object has been replaced or removed since.
  virtual std::optional<std::string> GetListedRange(const ObjectInfo& object, ByteRange range) = 0;
  // The ETag of an object that is not empty.
  virtual std::string TagOf(const std::string& key) = 0;
  virtual void Put(const std::string& key, std::string_view bytes) = 0;
  // In parallel parts when the file is large.
  virtual void PutFile(const std::string& key, const std::filesystem::path& file) = 0;
  // One attempt with If-None-Match: *.
  virtual CreateOutcome Create(const std::string& key, std::string_view bytes) = 0;
  // As PutFile, but no attempt replaces an object, however late it lands. False if the key is another's.
  virtual bool CreateFile(const std::string& key, const std::filesystem::path& file, bool always_in_parts,
                          OpenWrites& open) = 0;
  // Returns once the upload can no longer make its object, which it may have made already.
  virtual void Abort(const std::string& key, const std::string& upload) = 0;
  // In key order, across pages: at most `limit` keys under `prefix` that sort after `start_after`.
  virtual std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after, size_t limit) = 0;
  // Returns once none of the keys exists.
  virtual void Delete(const std::vector<std::string>& keys) = 0;
  // The same, for keys that may be used again. Sets `may_recur` if a request's outcome is unknown, so that it may yet
  // take a later object of such a key, and leaves it alone otherwise.
  virtual void DeleteReusable(const std::vector<std::string>& keys, bool& /*may_recur*/) { Delete(keys); }
};

}  // namespace varve::store
