#pragma once

#include <cstdint>

namespace varve::memory {

// What is installed, or less if this process's control group has a limit.
uint64_t HostBytes();
// About how much the system could keep of files, beside a process that may take `own_bytes`.
uint64_t PageCacheRoom(uint64_t own_bytes);

}  // namespace varve::memory
