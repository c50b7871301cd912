#pragma once

#include <atomic>
#include <filesystem>
#include <thread>

namespace varve::coordinator {

// Finds out that a folder's disk has failed, by writing a small file again and again. A full disk has not failed, nor
// has one whose folder was removed.
class ScratchWatch {
 public:
  explicit ScratchWatch(const std::filesystem::path& dir);

  bool HasFailed() const { return has_failed_; }

 private:
  std::atomic<bool> has_failed_ = false;
  std::jthread thread_;
};

}  // namespace varve::coordinator
