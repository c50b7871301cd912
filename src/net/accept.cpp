#include "net/accept.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <unistd.h>

#include <atomic>
#include <bit>

#include "base/error.h"

namespace varve::net {

AcceptNext AcceptOne(int listener, absl::FunctionRef<void(int&)> take) {
  int descriptor = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
  if (descriptor < 0) {
    if (errno == EAGAIN) return AcceptNext::kWhenReadable;
    return errno == ECONNABORTED || errno == EINTR ? AcceptNext::kAtOnce : AcceptNext::kAfterAPause;
  }
  try {
    take(descriptor);
  } catch (...) {
    // Ever more rarely, or a peer could flood the log.
    static std::atomic<uint64_t> dropped = 0;
    if (const uint64_t count = ++dropped; std::has_single_bit(count)) {
      spdlog::warn("dropped new connection number {}: {}", count, CurrentError().what());
    }
  }
  if (descriptor >= 0) close(descriptor);
  return AcceptNext::kAtOnce;
}

}  // namespace varve::net
