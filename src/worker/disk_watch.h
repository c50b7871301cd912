#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <thread>

#include "base/time.h"

namespace varve::worker {

// Finds out that a folder's disk hangs, by reading a small file and writing another again and again. A disk that fails
// does not hang.
class DiskWatch {
 public:
  static constexpr Duration kPeriod = 250ms;

  explicit DiskWatch(const std::filesystem::path& dir);

  // Call it every kPeriod. Time is counted in calls, so that a pause of this process is not taken for the disk's.
  // A disk that still reads, as a frozen file system does, hangs only from when `holds_up_work` says so.
  bool Hangs(const std::function<bool()>& holds_up_work);

 private:
  class Prober {
   public:
    explicit Prober(std::function<void()> probe);
    // Counts one more period.
    bool IsSilentFor(Duration patience) { return ++periods_without_answer_ > 2 + patience / kPeriod; }

   private:
    std::atomic<int> periods_without_answer_ = 0;
    std::jthread thread_;
  };

  Prober reader_;
  Prober writer_;
  bool waits_for_writes_ = false;
};

}  // namespace varve::worker
