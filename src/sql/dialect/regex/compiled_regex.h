#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "sql/dialect/regex/regex_syntax.h"

namespace varve::sql::dialect {

// Finds the match and the groups that PostgreSQL would.
//
// Both it and RE2 agree on whether a pattern matches a given stretch of text. But where it can match in several ways,
// RE2 takes the first alternative that fits, while in PostgreSQL each part, from left to right, takes the longest text
// that it can, or the shortest if it is non-greedy. So (Mr|Mrs)(.*) splits "Mrs" in two ways. Where those rules can
// differ, RE2 finds only the whole match, which is divided among the parts here, in time linear in its length.
class CompiledRegex {
 public:
  // Throws 2201B, or 54001 if it has too many parts.
  explicit CompiledRegex(const Regex& regex);
  ~CompiledRegex();

  size_t group_count() const;
  // Searches from `start` on. `groups` get the whole match and then each group, which has no data if it took no part.
  bool Find(std::string_view text, size_t start, std::span<std::string_view> groups) const;

  struct Part;

 private:
  std::unique_ptr<Part> whole_;
  bool is_divided_here_ = false;
};

}  // namespace varve::sql::dialect
