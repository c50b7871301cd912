#pragma once

#include <string_view>

namespace varve {

// Gives the longest start of the text that has at most so many bytes and ends with a whole character.
inline std::string_view CutAtCharacter(std::string_view utf8, size_t most_bytes) {
  if (utf8.size() <= most_bytes) return utf8;
  while (most_bytes > 0 && (utf8[most_bytes] & 0xC0) == 0x80) --most_bytes;
  return utf8.substr(0, most_bytes);
}

}  // namespace varve
