#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace varve {

// Names compare without regard to the case of ASCII letters, as in DuckDB.
inline std::string Lowercase(std::string_view text) {
  std::string lower(text);
  std::ranges::transform(lower, lower.begin(), [](char c) { return c >= 'A' && c <= 'Z' ? c - 'A' + 'a' : c; });
  return lower;
}

}  // namespace varve
