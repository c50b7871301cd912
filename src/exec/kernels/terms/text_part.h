#pragma once

#include <duckdb/planner/expression.hpp>

#include <optional>
#include <string>

#include "columns/column.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// left, right, substring or split_part of a column, with constants.
class TextPart {
 public:
  static std::optional<TextPart> For(const duckdb::Expression& expression);
  // The one beginning of a column through which `expression` sees it, apart from testing it for NULL.
  static std::optional<TextPart> BeginningIn(const duckdb::Expression& expression, sql::kernels::Slot slot);

  sql::kernels::Slot slot() const { return slot_; }
  // A NULL otherwise gives ''.
  bool keeps_nulls() const { return delimiter_.empty(); }
  // Sets the strings of `out`, which point into `strings`.
  void Cut(const columns::Strings& strings, const int64_t* indexes, size_t count, duckdb::Vector& out) const;
  // For a beginning: every text that begins with this has the part of `text`. Empty if that is all of `text`.
  std::optional<std::string_view> DecidingPrefix(std::string_view text) const;
  bool operator==(const TextPart&) const = default;

 private:
  static std::optional<TextPart> ForField(const duckdb::Expression& expression);
  std::string_view Of(std::string_view text) const;

  sql::kernels::Slot slot_;
  // Characters, or fields if there is a delimiter.
  size_t skipped_ = 0;
  size_t taken_ = SIZE_MAX;
  bool from_end_ = false;
  std::string delimiter_;
};

}  // namespace varve::exec::kernels
