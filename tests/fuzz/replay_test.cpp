// Runs each target's seeds, every prefix of them, and the inputs in corpus/ that once broke it.
#include <gtest/gtest.h>

#include "base/error.h"
#include "base/files.h"
#include "fuzz/targets.h"

namespace varve::fuzz {
namespace {

bool Accepts(const Target& target, std::string_view input) {
  try {
    target.run(input);
    return true;
  } catch (const Error&) {
    return false;
  }
}

TEST(FuzzTargets, SeedsStillFitTheirFormats) {
  for (const auto& [name, target] : Targets()) {
    size_t accepted = 0;
    for (const std::string_view seed : target.seeds()) {
      for (size_t size = 0; size < seed.size(); ++size) Accepts(target, seed.substr(0, size));
      accepted += Accepts(target, seed) ? 1 : 0;
    }
    EXPECT_TRUE(accepted > 0 || name == "link_handshake") << name;  // No recorded handshake may work twice.
  }
}

TEST(FuzzTargets, FormerFindingsAreHandled) {
  for (const auto& folder : std::filesystem::directory_iterator("corpus")) {
    const Target& target = Targets().at(folder.path().filename());
    for (const auto& file : std::filesystem::directory_iterator(folder)) {
      EXPECT_NO_THROW(Accepts(target, ReadFile(file))) << file;
    }
  }
}

}  // namespace
}  // namespace varve::fuzz
