#include "sim/runner.h"

#include <atomic>
#include <mutex>
#include <thread>

#include "sim/sabotage.h"

namespace varve::sim {

std::map<std::string, Scenario>& Scenarios() {
  static std::map<std::string, Scenario> scenarios;
  return scenarios;
}

std::optional<Failure> RunSeeds(Scenario scenario, const RunOptions& options) {
  std::atomic<uint64_t> next_seed = options.first_seed;
  std::atomic<uint64_t> end_seed = options.first_seed + options.seeds;
  std::mutex mutex;
  std::optional<Failure> failure;
  const auto work = [&] {
    sabotaged_rule = options.sabotage;
    for (uint64_t seed = next_seed++; seed < end_seed; seed = next_seed++) {
      World world(seed, options.trace);
      try {
        scenario(world);
      } catch (const std::exception& error) {
        const std::lock_guard lock(mutex);
        if (seed >= end_seed) return;
        end_seed = seed;
        failure = {seed, error.what()};
      }
    }
  };
  std::vector<std::jthread> threads(options.threads);
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  return failure;
}

}  // namespace varve::sim
