#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace varve {

// From now on, the calling thread and those that it starts get about a tenth of a core that a query wants too.
inline void RunBehindQueries() {
  constexpr int kNiceness = 10;
  // On Linux the process 0 is the calling thread, and a process's own ID is its first thread. Raising never fails.
  setpriority(PRIO_PROCESS, 0, std::max(getpriority(PRIO_PROCESS, 0), getpriority(PRIO_PROCESS, getpid()) + kNiceness));
}

}  // namespace varve
