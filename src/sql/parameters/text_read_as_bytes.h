#pragma once

#include <duckdb/planner/logical_operator.hpp>

#include <set>
#include <string>

namespace varve::sql {

// Where a bound plan turns text into bytes, or back.
struct TextReadAsBytes {
  bool any = false;                 // A column of text is cast to BLOB.
  std::set<std::string> constants;  // The texts that reach such a cast unchanged, through VALUES and other queries.
  size_t casts_from_bytes = 0;
};

TextReadAsBytes FindTextReadAsBytes(duckdb::LogicalOperator& plan);

}  // namespace varve::sql
