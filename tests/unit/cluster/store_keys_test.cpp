#include <gtest/gtest.h>

#include <barrier>
#include <thread>

#include "base/files.h"
#include "base/in_parallel.h"
#include "base/time.h"
#include "cluster/secrets.h"

namespace varve::cluster {
namespace {

TEST(StoreKeys, NoRequestAfterAnIdleTimeGetsTheOldOnes) {
  constexpr size_t kThreads = 8;
  const ScratchDir dir;
  const auto file = dir.path() / "keys";
  WriteStoreKeys(file, {"old", "secret"});
  const auto keys = FollowStoreKeys(file);
  // So long that the other threads come while one reads it.
  WriteStoreKeys(file, {"new", std::string(30 << 20, 'x')});
  std::this_thread::sleep_for(2100ms);
  std::barrier start(kThreads);
  InParallel(kThreads, kThreads, [&](size_t, size_t) {
    start.arrive_and_wait();
    EXPECT_EQ(keys->Current().access_key, "new");
  });
}

}  // namespace
}  // namespace varve::cluster
