#include "base/files.h"

#include <absl/base/no_destructor.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <mutex>
#include <system_error>
#include <vector>

#include "base/cause.h"
#include "base/crypto.h"
#include "base/error.h"
#include "base/scratch_checksums.h"

namespace varve {

namespace fs = std::filesystem;

namespace {

class PathList {
 public:
  void Add(fs::path path) {
    const std::lock_guard lock(mutex_);
    paths_.push_back(std::move(path));
  }
  std::vector<fs::path> Take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(paths_, {});
  }

 private:
  std::mutex mutex_;
  std::vector<fs::path> paths_;
};

PathList& Leftovers() {
  static absl::NoDestructor<PathList> list;
  return *list;
}

bool Remove(const fs::path& folder) {
  std::error_code failure;
  fs::remove_all(folder, failure);
  return !failure;
}

}  // namespace

File::File(fs::path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  if (descriptor_ < 0) Fail("open");
  if ((flags & O_ACCMODE) == O_RDONLY) checksums_ = ScratchChecksums::Find(path_);
}

File File::Scratch(fs::path path) {
  File file(std::move(path), O_WRONLY | O_CREAT | O_TRUNC);
  file.checksums_ = ScratchChecksums::Begin(file.path_);
  return file;
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)),
      descriptor_(std::exchange(other.descriptor_, -1)),
      checksums_(std::move(other.checksums_)),
      last_block_(std::move(other.last_block_)) {}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

uint64_t File::Size() const {
  if (checksums_) return checksums_->size();
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) Fail("inspect");
  return status.st_size;
}

void File::ReadAt(uint64_t offset, std::span<char> buffer) const {
  if (!checksums_) return ReadUnchecked(offset, buffer);
  if (offset > Size() || buffer.size() > Size() - offset) FailShort(Size());
  const auto read = [this](uint64_t from, std::span<char> part) { ReadUnchecked(from, part); };
  if (!checksums_->Read(offset, buffer, read)) throw DamagedOnDisk(path_);
}

void File::ReadUnchecked(uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pread(descriptor_, buffer.data(), buffer.size(), offset));
    if (count < 0) Fail("read");
    if (count == 0) FailShort(offset);
    buffer = buffer.subspan(count);
    offset += count;
  }
}

void File::Write(std::string_view bytes) {
  if (checksums_) checksums_->Append(bytes, last_block_);
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
    if (count < 0) Fail("write");
    bytes.remove_prefix(count);
  }
}

void File::Sync() {
  if (fsync(descriptor_) != 0) Fail("sync");
}

void File::FailShort(uint64_t end) const {
  throw Error(sqlstate::kIoError, "{} ends early, at byte {}", path_.string(), end);
}

void File::Fail(std::string_view action) const {
  const std::error_code cause(errno, std::generic_category());
  throw Error(CodeOfErrno(cause.value()), "cannot {} {}: {}", action, path_.string(), cause.message())
      .Because(CauseOfErrno(cause.value()));
}

std::string ReadFile(const fs::path& path) {
  const File file(path, O_RDONLY);
  std::string bytes(file.Size(), '\0');
  file.ReadAt(0, bytes);
  return bytes;
}

void ReplaceFile(const fs::path& path, std::string_view bytes) {
  const fs::path staged = fmt::format("{}.{:016x}.tmp", path.string(), RandomId());
  File file(staged, O_WRONLY | O_CREAT | O_EXCL);
  file.Write(bytes);
  file.Sync();
  fs::rename(staged, path);
  File(fs::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).Sync();
}

fs::path EmptiedDir(const fs::path& dir) {
  fs::remove_all(dir);
  fs::create_directories(dir);
  return dir;
}

ScratchDir::ScratchDir(const fs::path& parent) : path_(parent / fmt::format("varve-{:016x}", RandomId())) {
  fs::create_directories(path_);
}

ScratchDir::~ScratchDir() {
  ScratchChecksums::ForgetFolder(path_);
  if (!Remove(path_)) Leftovers().Add(path_);
  RemoveLeftovers();
}

void ScratchDir::RemoveLeftovers() {
  for (fs::path& path : Leftovers().Take()) {
    if (!Remove(path)) Leftovers().Add(std::move(path));
  }
}

}  // namespace varve
