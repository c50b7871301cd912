#include "sql/summary/hashes.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>

#include "base/crypto.h"

namespace varve::sql {
namespace {

int BitsToDrop(const char* variable, int width, int most_kept) {
  const char* given = std::getenv(variable);
  int kept = 0;
  return width - (given != nullptr && absl::SimpleAtoi(given, &kept) ? std::clamp(kept, 1, most_kept) : most_kept);
}

int ShiftOfSelectors() {
  static const int kShift = BitsToDrop("VARVE_TEST_HASH_BITS", 64, 63);
  return kShift;
}

}  // namespace

std::string SelectorText(const std::string& values) {
  return fmt::format("(hash({}) >> {})::BIGINT", values, ShiftOfSelectors());
}

int64_t SelectorOf(uint64_t hash) { return static_cast<int64_t>(hash >> ShiftOfSelectors()); }

// MD5's known collisions all need the state that precedes them, which the key hides.
std::string DigestText(const std::string& text) {
  static const std::string kKey = Hex(RandomBytes(16));
  static const int kShift = BitsToDrop("VARVE_TEST_DIGEST_BITS", 128, 128);
  const std::string digest = fmt::format("md5_number('{}' || {})", kKey, text);
  return kShift == 0 ? digest : fmt::format("({} >> {}::UHUGEINT)", digest, kShift);
}

}  // namespace varve::sql
