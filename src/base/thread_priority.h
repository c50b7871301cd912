#pragma once

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

namespace varve {

// Of a core that a query wants too, these get about a tenth and a seventieth.
inline constexpr int kBehindQueries = 10;
inline constexpr int kLeastPriority = 19;

inline pid_t ThisThread() { return static_cast<pid_t>(syscall(SYS_gettid)); }

// Holds from now on for the thread, by default the calling one, and for those that it starts.
inline void RunBehindQueries(pid_t thread = 0, int niceness = kBehindQueries) {
  // On Linux the process 0 is the calling thread, and a process's own ID is its first thread. Raising never fails.
  setpriority(PRIO_PROCESS, thread,
              std::max(getpriority(PRIO_PROCESS, thread), getpriority(PRIO_PROCESS, getpid()) + niceness));
}

inline bool RunsBehindQueries() { return getpriority(PRIO_PROCESS, 0) > getpriority(PRIO_PROCESS, getpid()); }

}  // namespace varve
