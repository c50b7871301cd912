#include "coordinator/scratch_watch.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <condition_variable>
#include <mutex>

#include "base/time.h"

namespace varve::coordinator {
namespace {

constexpr Duration kPeriod = 500ms;
// A busy disk answers sooner, and a mistake only sends new clients to another coordinator.
constexpr Duration kLongestWrite = 10s;

bool FailsToWrite(const std::filesystem::path& path) {
  constexpr std::array kOfSoundDisks = {ENOSPC, EDQUOT, EFBIG, ENOENT, EMFILE, ENFILE, ENOMEM, EINTR};
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600);
  const bool fails = (descriptor < 0 || write(descriptor, ".", 1) < 0) && !std::ranges::contains(kOfSoundDisks, errno);
  if (descriptor >= 0) close(descriptor);
  return fails;
}

std::jthread Repeating(auto step) {
  return std::jthread([step](const std::stop_token& stop) {
    std::mutex idle;
    std::condition_variable_any stopped;
    for (std::unique_lock lock(idle); !stop.stop_requested();) {
      step();
      stopped.wait_for(lock, stop, kPeriod, [] { return false; });
    }
  });
}

}  // namespace

ScratchWatch::ScratchWatch(const std::filesystem::path& dir)
    : prober_(Repeating([this, path = dir / "write-probe"] {
        has_failed_ = FailsToWrite(path);
        periods_without_answer_ = 0;
      })),
      counter_(Repeating([this] { hangs_ = ++periods_without_answer_ > kLongestWrite / kPeriod; })) {}

}  // namespace varve::coordinator
