#include "store/standin/object_folder.h"

#include <sys/file.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>

#include "base/crypto.h"
#include "base/error.h"

namespace varve::store::standin {

namespace fs = std::filesystem;

namespace {

// Nothing is dropped or collected without a slot of the log, so a disk that table files had filled would stay full.
constexpr uint64_t kBytesKeptForMetadata = 64 << 20;
constexpr uint64_t kSmallDiskDivisor = 8;

File OpenDurableFolder(const fs::path& dir) {
  if (!fs::exists(dir)) {
    File parent = OpenDurableFolder(dir.parent_path());
    fs::create_directory(dir);
    parent.Sync();
  }
  return {dir, O_RDONLY | O_DIRECTORY};
}

std::string Etag(uint64_t bytes, int64_t written_ns) { return fmt::format("\"{:x}-{:x}\"", written_ns, bytes); }

// A database or an export may lie in a folder of that name too, but their files have extensions.
bool IsMetadata(std::string_view name) {
  return name.contains("/meta/") && !name.substr(name.rfind('/')).contains('.');
}

}  // namespace

// The right to change some names, taken all at once so that claims cannot deadlock. Other names never wait for it.
class ObjectFolder::Claim {
 public:
  Claim(ObjectFolder& folder, std::vector<std::string> names) : folder_(folder), names_(std::move(names)) {
    std::unique_lock lock(folder_.mutex_);
    folder_.released_.wait(lock, [this] {
      return std::ranges::none_of(names_, [this](const std::string& name) { return folder_.claimed_.contains(name); });
    });
    folder_.claimed_.insert(names_.begin(), names_.end());
  }
  Claim(const Claim&) = delete;

  ~Claim() {
    const std::lock_guard lock(folder_.mutex_);
    for (const std::string& name : names_) folder_.claimed_.erase(name);
    folder_.released_.notify_all();
  }

 private:
  ObjectFolder& folder_;
  const std::vector<std::string> names_;
};

ObjectFolder::ObjectFolder(const fs::path& dir)
    : named_dir_(fs::absolute(dir) / "objects"),
      folder_(OpenDurableFolder(named_dir_)),
      objects_dir_(fmt::format("/proc/self/fd/{}", folder_.descriptor())),
      staging_dir_(objects_dir_ / ".." / "staging") {
  if (flock(folder_.descriptor(), LOCK_EX | LOCK_NB) != 0) {
    throw Error(sqlstate::kIoError, "another stand-in store is using {}", dir.string());
  }
  EmptiedDir(staging_dir_);
  SyncNames();  // A killed predecessor may have renamed a file and not synced it.
  for (const fs::directory_entry& entry : fs::directory_iterator(named_dir_)) {
    try {
      Index(ObjectHeader::Read(File(entry.path(), O_RDONLY)));
    } catch (const Error& error) {
      // Serving without it would report a stored key as absent.
      throw Error(error.code(), "cannot load {}: {}", entry.path().string(), error.what());
    }
  }
}

std::shared_ptr<StagedFile> ObjectFolder::Stage(std::string name) const {
  return std::make_shared<StagedFile>(staging_dir_, std::move(name));
}

void ObjectFolder::RequireRoomAfter(const StagedFile& staged) const {
  struct statvfs disk{};
  if (IsMetadata(staged.header().name) || fstatvfs(folder_.descriptor(), &disk) != 0) return;
  const uint64_t kept = std::min(kBytesKeptForMetadata, disk.f_blocks * disk.f_frsize / kSmallDiskDivisor);
  if (disk.f_bavail * disk.f_frsize >= kept) return;
  throw Error("53100", "the disk of {} is full, but for {} MB that are kept for metadata", named_dir_.string(),
              kept >> 20);
}

bool ObjectFolder::Publish(StagedFile& staged, bool only_if_absent) {
  const std::string& name = staged.header().name;
  if (only_if_absent && Contains(name)) return false;
  staged.Sync();
  const Claim claim(*this, {name});
  if (only_if_absent && Contains(name)) return false;
  fs::rename(staged.path(), PathOf(name));
  SyncNames();
  Index(staged.header());
  return true;
}

std::optional<ObjectFolder::Object> ObjectFolder::Open(const std::string& name) {
  if (!Contains(name)) return std::nullopt;
  const auto named = [&] { return (named_dir_ / PathOf(name).filename()).string(); };
  std::shared_ptr<File> file;
  try {
    file = std::make_shared<File>(PathOf(name), O_RDONLY);
  } catch (const Error&) {
    const Claim claim(*this, {name});
    if (!Contains(name)) return std::nullopt;
    if (!fs::exists(PathOf(name))) throw Error(sqlstate::kCorrupt, "{} is gone", named());
    throw;
  }
  // The file may be a replacement that is not durable yet.
  if (!ContainsOnceSettled(name)) return std::nullopt;
  const ObjectHeader header = ObjectHeader::Read(*file);
  if (header.name != name) throw Error(sqlstate::kCorrupt, "{} is damaged", named());
  return Object{std::move(file), header.content, Etag(header.content.length, header.written_ns)};
}

void ObjectFolder::Remove(const std::vector<std::string>& names) {
  const Claim claim(*this, names);
  for (const std::string& name : names) fs::remove(PathOf(name));
  SyncNames();
  const std::lock_guard lock(mutex_);
  for (const std::string& name : names) {
    if (index_.erase(name) > 0 && IsTableFile(name)) --table_files_;
  }
}

std::vector<ObjectInfo> ObjectFolder::List(const std::string& prefix, const std::string& start_after, size_t limit) {
  const std::lock_guard lock(mutex_);
  std::vector<ObjectInfo> listed;
  auto entry = start_after < prefix ? index_.lower_bound(prefix) : index_.upper_bound(start_after);
  for (; entry != index_.end() && entry->first.starts_with(prefix) && listed.size() < limit; ++entry) {
    listed.push_back({entry->first, entry->second.bytes, Etag(entry->second.bytes, entry->second.written_ns)});
  }
  return listed;
}

fs::path ObjectFolder::PathOf(const std::string& name) const { return objects_dir_ / Hex(Sha256(name)); }

bool ObjectFolder::Contains(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return index_.contains(name);
}

bool ObjectFolder::ContainsOnceSettled(const std::string& name) {
  std::unique_lock lock(mutex_);
  released_.wait(lock, [&] { return !claimed_.contains(name); });
  return index_.contains(name);
}

void ObjectFolder::Index(const ObjectHeader& header) {
  const std::lock_guard lock(mutex_);
  const bool added = index_.insert_or_assign(header.name, Entry{header.content.length, header.written_ns}).second;
  if (added && IsTableFile(header.name)) ++table_files_;
}

}  // namespace varve::store::standin
