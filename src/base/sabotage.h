#pragma once

#include <string_view>

namespace varve {

// Marks a safety rule that the simulator can remove, to show that its checks notice. Only the simulator's own build of
// the sources defines VARVE_SIMULATOR; in the product this is a constant and the branch is compiled away.
#ifdef VARVE_SIMULATOR
inline thread_local std::string_view sabotaged_rule;
inline bool Sabotaged(std::string_view rule) { return rule == sabotaged_rule; }
#else
constexpr bool Sabotaged(std::string_view /*rule*/) { return false; }
#endif

}  // namespace varve
