#include "cluster/site.h"

#include <absl/strings/str_split.h>
#include <algorithm>
#include <csignal>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "cluster/json_file.h"
#include "cluster/process.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPollPeriod = 10ms;
constexpr Duration kKillLimit = 60s;
constexpr uintmax_t kMaxOutputBytes = 1 << 20;
constexpr const char* kWorkersFile = "workers.json";
constexpr const char* kLockFlag = "--lock-file";

// The one that it was started with. Empty if it is no node.
fs::path LockPathOf(pid_t pid) {
  const std::vector<std::string> arguments = ArgumentsOf(pid);
  const auto flag = std::ranges::find(arguments, kLockFlag);
  return arguments.end() - flag > 1 ? flag[1] : "";
}

}  // namespace

std::optional<LockHolder> Site::FindRunning(const std::string& name) const {
  std::optional<LockHolder> holder = FindHolder(LockOf(name));
  return holder && !holder->dying ? holder : std::nullopt;
}

pid_t Site::Spawn(const std::string& name, const std::string& role, const std::vector<std::string>& flags) const {
  fs::create_directories(RunDir());
  fs::create_directories(DirOf(name));
  const fs::path output = OutputOf(name);
  if (fs::exists(output) && fs::file_size(output) > kMaxOutputBytes) fs::remove(output);
  std::vector<std::string> arguments = {role, "--dir", DirOf(name), kLockFlag, LockOf(name), "--quiet"};
  arguments.append_range(flags);
  // One worker's long scans then give way to another's tiles, and eight busy workers do not leave their coordinator a
  // ninth of the host. See journal/holding-a-rate.md.
  return SpawnSelf(arguments, output, role == "worker" ? Session::kShared : Session::kOwn);
}

std::string Site::LastWords(const std::string& name) const {
  std::ifstream output(OutputOf(name));
  std::string last = "it printed nothing";
  for (std::string line; std::getline(output, line);) {
    if (!line.starts_with("Run with --help")) last = line;  // That follows the reason why a flag is refused.
  }
  return last;
}

void Site::Signal(const std::string& name, int signal) const {
  if (const auto holder = FindHolder(LockOf(name))) kill(holder->pid, signal);
}

void Site::Terminate(const std::vector<std::string>& names, Duration grace, Duration grace_when_hurried) const {
  for (const std::string& name : names) {
    Signal(name, SIGTERM);
    Signal(name, SIGCONT);
  }
  const Instant hurry_at = Now() + grace;
  const Instant kill_at = hurry_at + grace_when_hurried;
  for (std::vector<std::string> left = names;; std::this_thread::sleep_for(kPollPeriod)) {
    std::erase_if(left, [this](const std::string& name) { return !IsHeld(name); });
    if (left.empty()) return;
    if (Now() > kill_at + kKillLimit) throw Error(sqlstate::kIoError, "{} does not end, even when killed", left[0]);
    if (Now() < hurry_at) continue;
    for (const std::string& name : left) Signal(name, Now() < kill_at ? SIGUSR1 : SIGKILL);
  }
}

void Site::Bar(const std::string& name) const {
  fs::create_directories(RunDir());
  const File bar(BarOf(LockOf(name)), O_WRONLY | O_CREAT);
}

void Site::Unbar(const std::string& name) const { fs::remove(BarOf(LockOf(name))); }

bool Site::IsBarred(const std::string& name) const { return fs::exists(BarOf(LockOf(name))); }

std::vector<std::string> Site::NamesOfLocks() const {
  std::vector<std::string> names;
  std::error_code no_folder;
  for (const fs::path& lock : fs::directory_iterator(RunDir(), no_folder)) {
    if (lock == LockOf(lock.stem())) names.push_back(lock.stem());
  }
  return names;
}

bool Site::HasNodeWithoutLock() const {
  return std::ranges::any_of(ProcessesOfThisUser(), [this](pid_t pid) {
    const fs::path lock = LockPathOf(pid);
    return lock.parent_path() == RunDir() && !FindHolder(lock) && !IsPaused(pid);
  });
}

bool Site::HasMovedNode() const {
  return std::ranges::any_of(NamesOfLocks(), [this](const std::string& name) {
    const std::optional<LockHolder> holder = FindRunning(name);
    const fs::path lock = holder ? LockPathOf(holder->pid) : "";
    std::error_code is_gone;
    return lock.is_absolute() && !fs::equivalent(lock, LockOf(name), is_gone);
  });
}

Workers Site::LoadWorkers() const {
  try {
    if (const fs::path path = RunDir() / kWorkersFile; fs::exists(path)) return ReadJsonFile<Workers>(path);
  } catch (const Error& error) {
    // A flipped bit can make the format look newer.
    if (error.code() != sqlstate::kCorrupt && error.code() != sqlstate::kNotSupported) throw;
  }
  // The workers' locks and folders, named worker-WAREHOUSE-NUMBER, say the same.
  std::vector<std::string> names = NamesOfLocks();
  std::error_code no_folder;
  for (const fs::path& folder : fs::directory_iterator(root(), no_folder)) {
    if (fs::exists(OutputOf(folder.filename()), no_folder)) names.push_back(folder.filename());
  }
  Workers workers;
  for (const std::string& name : names) {
    const std::vector<std::string> parts = absl::StrSplit(name, '-');
    if (parts.size() == 3 && parts[0] == "worker") workers[name] = parts[1];
  }
  return workers;
}

void Site::SaveWorkers(const Workers& workers) const {
  fs::create_directories(RunDir());
  WriteJsonFile(RunDir() / kWorkersFile, workers);
}

void Site::Erase(const std::string& name) const {
  fs::remove_all(DirOf(name));
  fs::remove(LockOf(name));
  Unbar(name);
}

}  // namespace varve::cluster
