#pragma once

#include <duckdb/planner/expression.hpp>

#include <optional>
#include <string>
#include <vector>

#include "columns/column.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// LIKE, ILIKE and their kin with a constant pattern, on a column or its lower or upper case.
class TextPattern {
 public:
  static std::optional<TextPattern> For(const duckdb::Expression& expression);

  sql::kernels::Slot slot() const { return slot_; }
  // Sets a flag for each string. False if that takes more than ASCII's cases.
  bool Match(const columns::Strings& strings, int64_t* flags) const;

 private:
  bool SetPattern(const std::string& function, const std::string& text);
  bool IsAt(std::string_view text, size_t& at, std::string_view piece) const;
  bool Matches(std::string_view text) const;

  sql::kernels::Slot slot_;
  std::vector<std::string> pieces_;  // Between the percent signs.
  std::string needle_;               // Every match contains it.
  bool has_wildcards_ = false;
  bool ignores_case_ = false;
  bool negates_ = false;
};

}  // namespace varve::exec::kernels
