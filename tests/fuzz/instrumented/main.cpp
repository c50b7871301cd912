// Usage: fuzz --target=NAME CORPUS [libFuzzer's flags]. Without a target, lists them.
#include <spdlog/spdlog.h>

#include <cstdio>
#include <filesystem>
#include <fstream>

#include "base/error.h"
#include "fuzz/targets.h"

namespace {
const varve::fuzz::Target* target = nullptr;
}

extern "C" int LLVMFuzzerInitialize(const int* argc, char*** argv) {
  constexpr std::string_view kFlag = "--target=";
  if (*argc < 3 || !std::string_view((*argv)[1]).starts_with(kFlag)) {
    for (const auto& [name, _] : varve::fuzz::Targets()) std::puts(name.c_str());
    std::exit(0);
  }
  spdlog::set_level(spdlog::level::critical);
  target = &varve::fuzz::Targets().at((*argv)[1] + kFlag.size());
  const std::filesystem::path corpus = (*argv)[2];
  if (!std::filesystem::is_directory(corpus)) return 0;
  int number = 0;
  for (const std::string& seed : target->seeds()) std::ofstream(corpus / fmt::format("seed-{}", number++)) << seed;
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  try {
    target->run({data, size});
  } catch (const varve::Error&) {  // NOLINT(bugprone-empty-catch): a refusal is a right answer.
  }
  return 0;
}
