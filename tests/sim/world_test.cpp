#include <gtest/gtest.h>

#include "sim/network.h"
#include "sim/runner.h"

namespace varve::sim {
namespace {

TEST(Simulator, APauseDelaysEventsAndACrashLosesThem) {
  World world(1);
  Process process(world, "node");
  std::vector<Instant> ran;
  const auto note = [&] { ran.push_back(world.now()); };
  process.Start();
  process.After(1s, note);
  process.After(3s, note);
  process.Pause();
  world.RunFor(2s);
  process.Resume();
  process.Crash();
  process.Start();
  world.RunFor(2s);
  EXPECT_EQ(ran, std::vector{Instant(2s)});
}

TEST(Simulator, ACutWorksOneWay) {
  World world(1);
  Network network(world);
  Process a(world, "a");
  Process b(world, "b");
  a.Start();
  b.Start();
  std::string heard;
  network.Cut(a, b);
  network.Send(a, b, [&] { heard += "a"; });
  network.Send(b, a, [&] { heard += "b"; });
  world.RunFor(1s);
  EXPECT_EQ(heard, "b");
}

TEST(Simulator, TheLowestFailingSeedIsReportedAndReplays) {
  const Scenario rarely_fails = [](World& world) {
    if (world.random.Chance(0.01)) throw Breach("drew {}", world.random.Next());
  };
  const Failure found = RunSeeds(rarely_fails, {.seeds = 10'000, .threads = 4}).value();
  EXPECT_FALSE(RunSeeds(rarely_fails, {.seeds = found.seed - 1}));
  EXPECT_EQ(RunSeeds(rarely_fails, {.first_seed = found.seed}).value().reason, found.reason);
}

}  // namespace
}  // namespace varve::sim
