#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

namespace varve::coordinator {

// Finds out that a folder's disk has failed or hangs, by writing a small file again and again. A full disk has not
// failed, nor has one whose folder was removed.
class ScratchWatch {
 public:
  explicit ScratchWatch(const std::filesystem::path& dir);

  bool HasFailed() const { return has_failed_ || hangs_; }

 private:
  std::atomic<bool> has_failed_ = false;
  std::atomic<bool> hangs_ = false;
  // Time is counted in periods, so that a pause of this process is not taken for the disk's.
  std::atomic<int> periods_without_answer_ = 0;
  std::jthread prober_;
  std::jthread counter_;
};

}  // namespace varve::coordinator
