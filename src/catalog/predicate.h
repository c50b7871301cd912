#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "catalog/ids.h"

namespace varve::catalog {

// The part of a filter that statistics can judge. The default is a condition about which nothing is known.
struct Predicate {
  enum class Kind { kOpaque, kAnd, kOr, kRange, kIsNull, kIsNotNull };

  struct Bound {
    std::string key;  // An order key, as in pb::ColumnStats.
    bool inclusive = true;
  };

  Kind kind = Kind::kOpaque;
  std::vector<Predicate> children;  // Of kAnd, which is true without any, and of kOr, which is false.
  ColumnId column = 0;
  std::optional<Bound> lower;  // A range never holds for NULL.
  std::optional<Bound> upper;
};

// For how many of a file's rows a predicate holds, as far as statistics prove.
enum class Match { kNone, kSome, kAll };

}  // namespace varve::catalog
