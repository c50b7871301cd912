#pragma once

#include <string_view>

namespace varve::coordinator {

// * stands for any characters and ? for one. They stay within a folder unless the pattern has **, and each **/ also
// stands for no folder at all.
bool MatchesPattern(std::string_view pattern, std::string_view key);

}  // namespace varve::coordinator
