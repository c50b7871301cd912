#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "base/error.h"
#include "cli/commands.h"
#include "cluster/process.h"

namespace {

// A socket would otherwise get the number of a closed one, and with it what is printed. Each is opened in the direction
// that it is not used in, so that its use still fails.
void HoldClosedStandardDescriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) == -1) open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

}  // namespace

int main(int argc, char** argv) try {
  HoldClosedStandardDescriptors();
  varve::cluster::PrepareProcess();
  CLI::App program("Varve, an elastic SQL warehouse over immutable Parquet files", "varve");
  program.set_version_flag("--version", "varve " VARVE_VERSION);
  program.require_subcommand(1);
  varve::cli::AddClusterCommands(program);
  varve::cli::AddClientCommands(program);
  varve::cli::AddBackupCommands(program);
  varve::cli::AddNodeCommands(program);
  CLI11_PARSE(program, argc, argv);
  if (std::fflush(stdout) != 0)
    throw varve::Error(varve::sqlstate::kOutcomeUnknown,
                       "40003: the command has run, but its output cannot be written");
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  fmt::print(stderr, "varve: {}\n", error.what());
  return EXIT_FAILURE;
}
