#pragma once

#include <duckdb.hpp>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "load/sources/source_file.h"

namespace varve::load {

// Finds the type of a new table's column from its texts. Every value fits it, and a text that may be a code, such as
// 007, +44, 0x2A, 12E3, 192.168.100.200, or 1.10 beside 1.2, stays text.
class TextSurvey {
 public:
  // `texts` is flat, and from `file`.
  void Add(duckdb::ClientContext& context, duckdb::Vector& texts, duckdb::idx_t count, const SourceLayout& layout,
           const std::string& file);
  void Merge(const TextSurvey& later);

  // NULL for a column without values.
  duckdb::LogicalType Type() const;
  // Whether two texts, such as 2.10 and 2.1, may be the same number.
  bool may_have_twins() const { return most_padded_places_ > 0 && least_written_places_ != most_written_places_; }
  // For a column of text that looks like numbers or dates: the first value that is neither, and its file.
  std::optional<std::string> Obstacle() const;

 private:
  bool AddNumber(std::string_view text);
  void AddMoments(duckdb::ClientContext& context, duckdb::Vector& texts, duckdb::idx_t count,
                  const SourceLayout& layout, bool has_time, bool has_zone);
  duckdb::LogicalType NumberType() const;
  // A program that writes numbers pads them all or none, so the zero of 1.10 beside 1.2 means something.
  bool are_versions() const { return may_be_versions_ && most_padded_places_ > least_places_after_point_; }

  uint64_t values_ = 0;
  uint64_t numbers_ = 0;
  uint64_t moments_ = 0;     // Have the shape of a date or a time.
  uint64_t infinities_ = 0;  // May be either.
  uint64_t truths_ = 0;
  uint64_t led_by_digit_ = 0;
  uint32_t truth_words_ = 0;  // A bit for each that occurs.

  bool has_digits_ = false;
  bool has_fraction_ = false;
  bool has_point_ = false;
  bool has_bare_exponent_ = false;
  bool may_be_versions_ = true;  // None has a sign, an exponent or a fraction such as .05.
  bool may_be_grouped_codes_ = true;
  bool fits_bigint_ = true;
  bool fits_double_ = true;
  bool fits_decimal_ = true;
  size_t whole_digits_ = 0;
  size_t least_written_places_ = SIZE_MAX;
  size_t most_written_places_ = 0;
  size_t most_padded_places_ = 0;  // Of those that end in a zero.
  size_t least_places_after_point_ = SIZE_MAX;

  duckdb::LogicalTypeId moment_type_ = duckdb::LogicalTypeId::SQLNULL;
  bool may_be_ratios_ = true;  // As 1:50.

  std::string first_;
  std::string first_odd_;
  std::string first_padded_;
};

}  // namespace varve::load
