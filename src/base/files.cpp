#include "base/files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "base/crypto.h"
#include "base/error.h"

namespace varve {

namespace fs = std::filesystem;

File::File(fs::path path, int flags)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  if (descriptor_ < 0) Fail("open");
}

File::~File() {
  if (descriptor_ >= 0) close(descriptor_);
}

uint64_t File::Size() const {
  struct stat status{};
  if (fstat(descriptor_, &status) != 0) Fail("inspect");
  return status.st_size;
}

void File::ReadAt(uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(pread(descriptor_, buffer.data(), buffer.size(), offset));
    if (count < 0) Fail("read");
    if (count == 0) throw Error(sqlstate::kIoError, "{} ends early, at byte {}", path_.string(), offset);
    buffer = buffer.subspan(count);
    offset += count;
  }
}

void File::Write(std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(descriptor_, bytes.data(), bytes.size()));
    if (count < 0) Fail("write");
    bytes.remove_prefix(count);
  }
}

void File::Sync() {
  if (fsync(descriptor_) != 0) Fail("sync");
}

void File::Fail(std::string_view action) const {
  const std::error_code cause(errno, std::generic_category());
  const bool disk_full = cause.value() == ENOSPC || cause.value() == EDQUOT;
  throw Error(disk_full ? "53100" : sqlstate::kIoError, "cannot {} {}: {}", action, path_.string(), cause.message());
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
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

}  // namespace varve
