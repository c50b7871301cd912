#include "coordinator/services/key_pattern.h"

#include <unicode/utf8.h>

#include <algorithm>
#include <vector>

namespace varve::coordinator {

bool MatchesPattern(std::string_view pattern, std::string_view key) {
  const bool crosses_folders = pattern.contains("**");
  const auto is_wild = [&](size_t at) { return crosses_folders || key[at] != '/'; };
  // Whether the pattern so far matches the first n bytes of the key.
  std::vector<char> matched(key.size() + 1);
  std::vector<char> next(matched.size());
  matched[0] = 1;
  while (!pattern.empty()) {
    const size_t stars = std::min(pattern.find_first_not_of('*'), pattern.size());
    const bool any_folders = stars > 1 && pattern.substr(stars).starts_with('/');
    next[0] = static_cast<char>(stars > 0 && matched[0]);
    bool has_begun = false;
    for (size_t at = 0, character = 0; at < key.size(); ++at) {
      has_begun |= matched[at] != 0;
      if (!U8_IS_TRAIL(key[at])) character = at;
      const bool ends_character = at + 1 == key.size() || !U8_IS_TRAIL(key[at + 1]);
      next[at + 1] = static_cast<char>(any_folders         ? matched[at + 1] || (has_begun && key[at] == '/')
                                       : stars > 0         ? matched[at + 1] || (next[at] && is_wild(at))
                                       : pattern[0] == '?' ? matched[character] && ends_character && is_wild(at)
                                                           : matched[at] && key[at] == pattern[0]);
    }
    matched.swap(next);
    pattern.remove_prefix(any_folders ? stars + 1 : std::max<size_t>(stars, 1));
  }
  return matched.back() != 0;
}

}  // namespace varve::coordinator
