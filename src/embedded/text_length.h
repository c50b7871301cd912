#pragma once

#include <duckdb/function/scalar_function.hpp>

#include <cstdint>
#include <string_view>

#include "catalog/write.pb.h"

namespace varve::embedded {

// Of varchar(n) or char(n). Both are plain text to DuckDB. A char(n) is held without its trailing spaces, so that it
// compares, groups and joins as PostgreSQL's does, and gets them back where they show.
struct TextLength {
  // Of varchar or bpchar without a length. Each value of such a bpchar has a padding of its own, which a table
  // stores.
  static constexpr uint32_t kAny = UINT32_MAX;

  static TextLength Of(const catalog::pb::Column& column) { return {column.max_characters(), column.is_padded()}; }
  void PutIn(catalog::pb::Column& column) const;

  // The text as such a column holds it. Throws 22001 if that would drop anything but spaces.
  std::string_view Fit(std::string_view text) const;

  explicit operator bool() const { return characters != 0; }
  bool is_limited() const { return characters != 0 && characters != kAny; }
  bool operator==(const TextLength&) const = default;

  uint32_t characters = 0;  // 0 for any other type.
  bool is_padded = false;
};

// varve_fit_text(text, characters, is_padded) is TextLength::Fit, of a text or of each element of an array. But
// an array holds a char with its padding.
inline constexpr const char* kFitTextFunction = "varve_fit_text";
duckdb::ScalarFunction FitTextFunction();

}  // namespace varve::embedded
