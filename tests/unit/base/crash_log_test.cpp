#include "base/crash_log.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cstdlib>

#include "base/error.h"

namespace varve {
namespace {

// Each step has a process of its own, since the log belongs to the process.
TEST(CrashLogDeathTest, TheNextProcessKnowsWhichWorkCrashed) {
  const std::filesystem::path file = testing::TempDir() + fmt::format("crashes-{}.log", getpid());
  const auto crash = [&] {
    StartCrashLog(file);
    {
      const BlamedWork finished(6);
    }
    const BlamedWork running(7);
    FailCheck("on purpose");
  };
  EXPECT_DEATH(crash(), "broken invariant");
  const auto restart = [&] {
    StartCrashLog(file);
    std::_Exit(HasCrashedLately(7, 1h) && !HasCrashedLately(7, -1h) && !HasCrashedLately(6, 1h) ? 0 : 1);
  };
  EXPECT_EXIT(restart(), testing::ExitedWithCode(0), "");
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace varve
