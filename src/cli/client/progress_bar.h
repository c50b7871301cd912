#pragma once

#include <atomic>
#include <cstdint>
#include <thread>

namespace varve::cli {

// Draws on standard error if that is a terminal, and leaves nothing behind. Its clock goes on after the last byte,
// since most of a load's time comes then.
class ProgressBar {
 public:
  explicit ProgressBar(uint64_t total_bytes);

  void Advance(uint64_t bytes) { sent_ += bytes; }

 private:
  void DrawUntil(const std::stop_token& stop) const;

  const uint64_t total_;
  std::atomic<uint64_t> sent_ = 0;
  std::jthread drawing_;
};

}  // namespace varve::cli
