#include "cli/client/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <cstdio>
#include <mutex>

#include "base/time.h"

namespace varve::cli {

ProgressBar::ProgressBar(uint64_t total_bytes) : total_(total_bytes) {
  if (isatty(STDERR_FILENO) != 0) drawing_ = std::jthread([this](const std::stop_token& stop) { DrawUntil(stop); });
}

void ProgressBar::DrawUntil(const std::stop_token& stop) const {
  constexpr uint64_t kWidth = 20;
  const auto draw = [](const std::string& line) { std::ignore = std::fputs(("\r\x1b[K" + line).c_str(), stderr); };
  const Instant began = Now();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  do {
    const uint64_t percent = sent_ >= total_ ? 100 : sent_ * 100 / total_;
    draw(fmt::format("[{:<{}}] {:3}% of {:.1f} MB sent{}, {} s", std::string(percent * kWidth / 100, '#'), kWidth,
                     percent, total_ / double{1 << 20}, percent == 100 ? "; writing the table" : "",
                     (Now() - began) / 1s));
  } while (!stopped.wait_for(lock, stop, 100ms, [&] { return stop.stop_requested(); }));
  draw("");
}

}  // namespace varve::cli
