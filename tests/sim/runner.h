#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "sim/world.h"

namespace varve::sim {

// Builds a cluster in the world, runs it, and throws if anything goes wrong.
using Scenario = void (*)(World&);

// By the names that the simulate command takes.
std::map<std::string, Scenario>& Scenarios();

// A global of this type adds a scenario.
struct NamedScenario {
  NamedScenario(const std::string& name, Scenario scenario) { Scenarios()[name] = scenario; }
};

struct RunOptions {
  uint64_t first_seed = 1;
  uint64_t seeds = 1;
  size_t threads = 1;
  // The safety rule to remove, as Sabotaged names it.
  std::string sabotage;
  bool trace = false;
};

struct Failure {
  uint64_t seed = 0;
  std::string reason;
};

// Stops at the lowest seed that fails.
std::optional<Failure> RunSeeds(Scenario scenario, const RunOptions& options);

}  // namespace varve::sim
