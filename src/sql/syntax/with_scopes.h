#pragma once

#include <map>
#include <string>
#include <string_view>

namespace varve::sql {

// Where in a statement's text each of its WITH queries can be named.
class WithScopes {
 public:
  explicit WithScopes(std::string_view text);

  // Whether the name means a WITH query at that offset, and so no table.
  bool Hides(const std::string& name, size_t offset) const;

 private:
  struct Scope {
    size_t begin = 0;
    size_t end = 0;
  };

  std::multimap<std::string, Scope> scopes_;  // By lowercase name.
};

}  // namespace varve::sql
