#include "cluster/process.h"

#include <fcntl.h>
#include <openssl/crypto.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "base/error.h"

namespace varve::cluster {
namespace {

namespace fs = std::filesystem;

sigset_t SignalSet(std::initializer_list<int> signals) {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : signals) sigaddset(&set, signal);
  return set;
}

// A blocked signal is queued even if it is ignored, which would defeat nohup.
sigset_t StopSignals() {
  struct sigaction hang_up{};
  sigaction(SIGHUP, nullptr, &hang_up);
  return hang_up.sa_handler == SIG_IGN ? SignalSet({SIGTERM, SIGINT}) : SignalSet({SIGTERM, SIGINT, SIGHUP});
}

// Empty if the process is gone.
std::string StatusField(pid_t pid, std::string_view label) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return line.substr(label.size());
  }
  return {};
}

bool LeadsDetachedSession() {
  const int terminal = open("/dev/tty", O_RDONLY | O_CLOEXEC);
  if (terminal >= 0) close(terminal);
  return terminal < 0 && getsid(0) == getpid();
}

}  // namespace

std::vector<std::string> ArgumentsOf(pid_t pid) {
  std::ifstream line(fmt::format("/proc/{}/cmdline", pid));
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(line, argument, '\0');) arguments.push_back(argument);
  return arguments;
}

std::vector<pid_t> ProcessesOfThisUser() {
  std::vector<pid_t> pids;
  for (const fs::path& folder : fs::directory_iterator("/proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(folder.filename().c_str(), nullptr, 10));
    struct stat status{};
    if (pid > 0 && stat(folder.c_str(), &status) == 0 && status.st_uid == geteuid()) pids.push_back(pid);
  }
  return pids;
}

void PrepareProcess() {
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A write past `ulimit -f` fails, as on a full disk.
  std::signal(SIGCHLD, SIG_DFL);

  rlimit descriptors{};
  if (getrlimit(RLIMIT_NOFILE, &descriptors) == 0) {
    descriptors.rlim_cur = descriptors.rlim_max;
    setrlimit(RLIMIT_NOFILE, &descriptors);
  }
  for (const auto& entry : fs::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(entry.path().filename());
    if (descriptor > STDERR_FILENO) fcntl(descriptor, F_SETFD, FD_CLOEXEC);
  }

  OPENSSL_init_crypto(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_ATEXIT, nullptr);
}

pid_t SpawnSelf(const std::vector<std::string>& arguments, const fs::path& output, Session session) {
  // The link gains this ending when an upgrade replaces the program.
  constexpr std::string_view kReplaced = " (deleted)";
  std::string program = fs::read_symlink("/proc/self/exe");
  if (program.ends_with(kReplaced)) program.resize(program.size() - kReplaced.size());
  std::vector<char*> argv = {program.data()};
  for (const std::string& argument : arguments) argv.push_back(const_cast<char*>(argument.c_str()));
  argv.push_back(nullptr);

  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, output.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600);
  posix_spawn_file_actions_adddup2(&files, STDOUT_FILENO, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  const sigset_t none = SignalSet({});
  posix_spawnattr_setsigmask(&attributes, &none);
  const bool stays = session == Session::kShared && LeadsDetachedSession();
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | (stays ? 0 : POSIX_SPAWN_SETSID));

  pid_t pid = 0;
  const int failure = posix_spawn(&pid, program.c_str(), &files, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&files);
  if (failure != 0) {
    throw Error(sqlstate::kIoError, "cannot run {}: {}", program, std::generic_category().message(failure));
  }
  return pid;
}

std::optional<EndedChild> ReapChild() {
  int status = 0;
  const pid_t pid = waitpid(-1, &status, WNOHANG);
  if (pid <= 0) return std::nullopt;
  return EndedChild{.pid = pid,
                    .cause = WIFSIGNALED(status) ? fmt::format("signal {}", WTERMSIG(status))
                                                 : fmt::format("status {}", WEXITSTATUS(status))};
}

bool IsDying(pid_t pid) {
  const uint64_t pending = std::strtoull(StatusField(pid, "ShdPnd:\t").c_str(), nullptr, 16);
  return (pending >> (SIGKILL - 1) & 1) != 0;
}

bool IsPaused(pid_t pid) { return StatusField(pid, "State:\t").starts_with('T'); }

void EndWithin(Duration limit, int status) {
  std::thread([limit, status] {
    std::this_thread::sleep_for(limit);
    std::_Exit(status);
  }).detach();
}

StopSignal::StopSignal() {
  sigset_t signals = StopSignals();
  sigaddset(&signals, SIGUSR1);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool StopSignal::WaitFor(Duration timeout) {
  if (received_) return true;
  const sigset_t signals = StopSignals();
  const timespec span = {.tv_sec = timeout / 1s, .tv_nsec = timeout % 1s / 1ns};
  received_ = sigtimedwait(&signals, nullptr, &span) > 0;
  if (received_) {
    const sigset_t interrupt = SignalSet({SIGINT});
    pthread_sigmask(SIG_UNBLOCK, &interrupt, nullptr);
  }
  return received_;
}

void StopSignal::Wait() {
  while (!WaitFor(1h)) {
  }
}

bool StopSignal::IsHurried() {
  const sigset_t hurry = SignalSet({SIGUSR1});
  const timespec at_once{};
  return sigtimedwait(&hurry, nullptr, &at_once) > 0;
}

void StopSignal::Raise() { kill(getpid(), SIGTERM); }

}  // namespace varve::cluster
