#include "cluster/node_lock.h"

#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/error.h"
#include "cluster/process.h"
#include "net/handshake.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxRecordBytes = 512;
// A folder is often renamed just before it is deleted. This is under one period, so that a supervisor, which looks
// more often, ends before its workers do and starts none again.
constexpr Duration kLeastMoveTime = kLockCheckPeriod * 4 / 5;

// The file's first line holds this, then the address. The pid shows whether the line is an earlier holder's.
std::string RecordStart(pid_t pid) { return fmt::format("v1 {} ", pid); }
// Releases before 0.2.0 wrote no second line.
std::string SecondLine() { return fmt::format("protocol {}\n", net::kProtocolVersion); }

}  // namespace

NodeLock::NodeLock(const fs::path& path) : path_(fs::absolute(path)) { Take(); }

void NodeLock::Take() {
  File file(path_, O_RDWR | O_CREAT);
  struct flock whole_file = {.l_type = F_WRLCK};
  if (fcntl(file.descriptor(), F_SETLK, &whole_file) != 0) {
    throw Error(sqlstate::kDuplicateObject, "this node already runs: another process holds {}", path_.string());
  }
  if (fs::exists(BarOf(path_))) throw Error(sqlstate::kCanceled, "this node was stopped on purpose");
  fs::resize_file(path_, 0);
  file_.emplace(std::move(file)).Write(record_);
}

void NodeLock::Publish(const std::string& address) {
  record_ = RecordStart(getpid()) + address + "\n" + SecondLine();
  file_->Write(record_);
}

void NodeLock::TakeAgainIfLost() {
  const Instant moved_since = std::exchange(moved_since_, std::nullopt).value_or(Now());
  struct stat status{};
  if (fstat(file_->descriptor(), &status) != 0) return;
  if (status.st_nlink > 0) {
    struct stat named{};
    const bool is_moved = stat(path_.c_str(), &named) == 0 ? named.st_ino != status.st_ino : errno == ENOENT;
    if (!is_moved) return;
    moved_since_ = moved_since;
    // Its paths now lead to nothing, or to another cluster's files.
    if (Now() - moved_since >= kLeastMoveTime) throw Error(sqlstate::kCanceled, "its folder was moved");
    return;
  }
  std::error_code ignored;
  fs::create_directories(path_.parent_path(), ignored);
  Take();
}

std::optional<LockHolder> FindHolder(const fs::path& lock) {
  const int descriptor = open(lock.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0 && errno == ENOENT) return std::nullopt;
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  struct flock query = {.l_type = F_WRLCK};
  if (descriptor < 0 || fcntl(descriptor, F_GETLK, &query) != 0) {
    throw Error(sqlstate::kIoError, "cannot inspect {}: {}", lock.string(), std::generic_category().message(errno));
  }
  if (query.l_type == F_UNLCK) return std::nullopt;
  if (query.l_pid <= 0) throw Error(sqlstate::kIoError, "{} is held from another host or container", lock.string());

  LockHolder holder{.pid = query.l_pid, .dying = IsDying(query.l_pid)};
  std::array<char, kMaxRecordBytes> buffer{};
  const std::string_view record(buffer.data(), std::max<ssize_t>(read(descriptor, buffer.data(), buffer.size()), 0));
  const std::string start = RecordStart(holder.pid);
  if (record.starts_with(start) && record.ends_with('\n')) {
    const size_t end_of_line = record.find('\n');
    holder.address = record.substr(start.size(), end_of_line - start.size());
    holder.has_other_protocol = record.substr(end_of_line + 1) != SecondLine();
  }
  return holder;
}

fs::path BarOf(const fs::path& lock) { return fs::path(lock).replace_extension(".stopped"); }

}  // namespace varve::cluster
