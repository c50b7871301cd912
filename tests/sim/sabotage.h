#pragma once

#include <string_view>

namespace varve {

// Marks a safety rule that the simulator can remove, to show that its checks notice. The calls are only in the
// simulator's own copy of the sources: see removable_rules.txt.
inline thread_local std::string_view sabotaged_rule;
inline bool Sabotaged(std::string_view rule) { return rule == sabotaged_rule; }

}  // namespace varve
