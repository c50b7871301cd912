#include "coordinator/scratch_watch.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <mutex>

#include "base/time.h"

namespace varve::coordinator {
namespace {

constexpr Duration kPeriod = 500ms;

// Linux makes a file system read-only once its disk has failed.
bool FailsToWrite(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  const bool fails = (descriptor < 0 || write(descriptor, ".", 1) < 0) && (errno == EIO || errno == EROFS);
  if (descriptor >= 0) close(descriptor);
  return fails;
}

}  // namespace

ScratchWatch::ScratchWatch(const std::filesystem::path& dir)
    : thread_([this, path = dir / "write-probe"](const std::stop_token& stop) {
        std::mutex idle;
        std::condition_variable_any stopped;
        for (std::unique_lock lock(idle); !stop.stop_requested();) {
          has_failed_ = FailsToWrite(path);
          stopped.wait_for(lock, stop, kPeriod, [] { return false; });
        }
      }) {}

}  // namespace varve::coordinator
