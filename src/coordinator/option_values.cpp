#include "coordinator/option_values.h"

#include <charconv>

#include "base/error.h"
#include "base/text.h"

namespace varve::coordinator {

std::optional<uint64_t> AsCount(std::string_view text) {
  uint64_t count = 0;
  const auto [end, failure] = std::from_chars(text.begin(), text.end(), count);
  return failure == std::errc() && end == text.end() ? std::optional(count) : std::nullopt;
}

uint64_t ParseCount(std::string_view option, std::string_view text) {
  if (const auto count = AsCount(text)) return *count;
  throw Error(sqlstate::kInvalidParameter, "{} takes a whole number, not \"{}\"", option, text);
}

bool ParseSwitch(std::string_view option, std::string_view text) {
  const std::string word = Lowercase(text);
  if (word == "on" || word == "true" || word == "yes" || word == "1") return true;
  if (word == "off" || word == "false" || word == "no" || word == "0") return false;
  throw Error(sqlstate::kInvalidParameter, "{} takes on or off, not \"{}\"", option, text);
}

}  // namespace varve::coordinator
