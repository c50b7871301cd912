#pragma once

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <string_view>

namespace varve::pgtypes {

// PostgreSQL also reads on, off and the start of each word, between any spaces. Other text stays as it is.
inline std::string_view RespellTruth(std::string_view text) {
  const std::string_view written = absl::StripAsciiWhitespace(text);
  const auto starts = [&](std::string_view word, size_t least = 1) {
    return written.size() >= least && absl::StartsWithIgnoreCase(word, written);
  };
  if (starts("true") || starts("yes") || starts("on", 2) || starts("1")) return "true";
  return starts("false") || starts("no") || starts("off", 2) || starts("0") ? "false" : text;
}

}  // namespace varve::pgtypes
