#pragma once

#include <atomic>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/files.h"
#include "store/object_store.h"
#include "store/standin/staged_file.h"

namespace varve::store::standin {

inline bool IsTableFile(std::string_view name) { return name.ends_with(".parquet"); }

// The stand-in's objects: one file each, named by the SHA-256 of the object's name, and a sorted index in memory.
// Nobody sees a change before it is durable, so a power loss never takes back what was read. Blocking and thread-safe.
class ObjectFolder {
 public:
  struct Object {
    std::shared_ptr<File> file;
    ByteRange content;
    std::string etag;
  };

  // Throws if another process has the folder.
  explicit ObjectFolder(const std::filesystem::path& dir);

  std::shared_ptr<StagedFile> Stage(std::string name) const;
  // Call it whenever `staged` has grown. Throws 53100 if that has taken room that is kept for metadata.
  void RequireRoomAfter(const StagedFile& staged) const;
  // False, with no effect, if `only_if_absent` and the name is taken.
  bool Publish(StagedFile& staged, bool only_if_absent);
  // Waits for a sync only while this very object is being replaced or removed. Throws XX001 if its file is damaged or
  // gone.
  std::optional<Object> Open(const std::string& name);
  void Remove(const std::vector<std::string>& names);
  std::vector<ObjectInfo> List(const std::string& prefix, const std::string& start_after, size_t limit);

  uint64_t table_files() const { return table_files_; }

 private:
  class Claim;
  struct Entry {
    uint64_t bytes = 0;
    int64_t written_ns = 0;
  };

  std::filesystem::path PathOf(const std::string& name) const;
  bool Contains(const std::string& name);
  // Waits until a change to `name` that is under way is durable.
  bool ContainsOnceSettled(const std::string& name);
  void Index(const ObjectHeader& header);
  // Ends the process on failure: the disk and the index could disagree.
  void SyncNames() noexcept { folder_.Sync(); }

  const std::filesystem::path named_dir_;  // For messages.
  File folder_;
  // These lead through its descriptor: once the folder is moved, another store may have its name.
  const std::filesystem::path objects_dir_;
  const std::filesystem::path staging_dir_;

  std::mutex mutex_;
  std::condition_variable released_;
  std::set<std::string> claimed_;
  std::map<std::string, Entry> index_;
  std::atomic<uint64_t> table_files_ = 0;
};

}  // namespace varve::store::standin
