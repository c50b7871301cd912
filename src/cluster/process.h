#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace varve::cluster {

// First thing in main. Ignores SIGPIPE, raises the limit on descriptors, keeps inherited ones from child processes,
// and keeps OpenSSL from the configuration file of the place where it was built.
void PrepareProcess();

// Linux shares the cores between sessions first, and weighs priorities only within one.
enum class Session {
  kOwn,
  // The child stays in this process's session, if this one leads it and it has no terminal. So no signal of a terminal
  // or of another program's group reaches the child, and this process may end without it.
  kShared,
};

// Runs this program again, with its output appended to `output`.
pid_t SpawnSelf(const std::vector<std::string>& arguments, const std::filesystem::path& output, Session session);

struct EndedChild {
  pid_t pid = 0;
  std::string cause;  // "status 1" or "signal 9".
};

// A child that has ended, if any.
std::optional<EndedChild> ReapChild();
// Whether the process was killed and is only still releasing its memory, locks and ports.
bool IsDying(pid_t pid);
bool IsPaused(pid_t pid);
// With the program's name. Empty if the process is gone.
std::vector<std::string> ArgumentsOf(pid_t pid);
std::vector<pid_t> ProcessesOfThisUser();

// Ends this process with `status` unless it has ended by then.
void EndWithin(Duration limit, int status);

// SIGTERM, SIGINT and SIGHUP, as something to wait for. Make it before any thread.
class StopSignal {
 public:
  StopSignal();

  // Whether a signal has come, now or earlier. After the first, Ctrl-C ends the process at once.
  bool WaitFor(Duration timeout);
  void Wait();
  // From any thread.
  static void Raise();
  // Takes a SIGUSR1, if one has come. It asks a process that stops to wait no longer for its clients.
  static bool IsHurried();

 private:
  bool received_ = false;
};

}  // namespace varve::cluster
