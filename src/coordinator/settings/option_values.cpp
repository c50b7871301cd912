#include "coordinator/settings/option_values.h"

#include <charconv>

#include "base/error.h"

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

}  // namespace varve::coordinator
