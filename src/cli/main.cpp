#include <fmt/format.h>

#include <cstdlib>

#include "cli/commands.h"
#include "cluster/process.h"

int main(int argc, char** argv) try {
  varve::cluster::PrepareProcess();
  CLI::App program("Varve, an elastic SQL warehouse over immutable Parquet files", "varve");
  program.set_version_flag("--version", "varve " VARVE_VERSION);
  program.require_subcommand(1);
  varve::cli::AddClusterCommands(program);
  varve::cli::AddClientCommands(program);
  varve::cli::AddBackupCommands(program);
  varve::cli::AddNodeCommands(program);
  CLI11_PARSE(program, argc, argv);
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  fmt::print(stderr, "varve: {}\n", error.what());
  return EXIT_FAILURE;
}
