#include <CLI/CLI.hpp>

#include "sim/runner.h"

int main(int argc, char** argv) {
  using namespace varve::sim;
  std::string scenario;
  RunOptions options;
  CLI::App app("Runs Varve's protocols on a simulated clock, network and store. A seed always gives the same run.");
  app.add_option("scenario", scenario)->required()->check(CLI::IsMember(Scenarios()));
  app.add_option("--seed", options.first_seed, "The first seed")->capture_default_str();
  app.add_option("--seeds", options.seeds, "How many seeds")->capture_default_str();
  app.add_option("--threads", options.threads)->capture_default_str()->check(CLI::Range(1, 1024));
  app.add_option("--sabotage", options.sabotage, "A safety rule to remove");
  app.add_flag("--trace", options.trace, "Print what happens");
  CLI11_PARSE(app, argc, argv);

  if (const std::optional<Failure> failure = RunSeeds(Scenarios().at(scenario), options)) {
    fmt::println("seed {} failed: {}", failure->seed, failure->reason);
    return 1;
  }
  fmt::println("{} seeds passed", options.seeds);
  return 0;
}
