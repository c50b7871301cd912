#pragma once

#include <cstdint>
#include <filesystem>

#include "base/time.h"

// A process that crashes adds a line to a file, which tells its successor what work it died of.
namespace varve {

// Reads the crashes of earlier processes from `file`, and from now on adds a crash of this one. Call it once.
void StartCrashLog(const std::filesystem::path& file);

// While it lives, a crash of this thread is blamed on the work of that name, which is not 0.
class BlamedWork {
 public:
  explicit BlamedWork(uint64_t name);
  BlamedWork(const BlamedWork&) = delete;
  ~BlamedWork();

 private:
  const uint64_t outer_;
};

// Whether that work has ended an earlier process of this node, no longer ago than that.
bool HasCrashedLately(uint64_t name, Duration within);

}  // namespace varve
