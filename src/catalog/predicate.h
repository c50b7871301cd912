#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "catalog/ids.h"
#include "catalog/write.pb.h"

namespace varve::catalog {

// The part of a filter that statistics can judge. The default is a condition about which nothing is known.
struct Predicate {
  enum class Kind { kOpaque, kAnd, kOr, kRange, kIsNull, kIsNotNull };  // Logged: add only at the end.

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

// May match more than `predicate` does, to bound its size in the log.
pb::Condition ToCondition(const Predicate& predicate);
Predicate ToPredicate(const pb::Condition& condition);

// For how many of a file's rows a predicate holds, as far as statistics prove.
enum class Match { kNone, kSome, kAll };

}  // namespace varve::catalog
