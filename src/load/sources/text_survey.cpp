#include "load/sources/text_survey.h"

#include <duckdb/common/types/decimal.hpp>

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <limits>

#include "load/support/vector_leaves.h"
#include "load/values/exact_cast.h"
#include "load/values/number_marks.h"
#include "load/values/text_loss.h"

namespace varve::load {
namespace {

using duckdb::LogicalType;
using enum duckdb::LogicalTypeId;
using TypeId = duckdb::LogicalTypeId;

// In pairs. Only the first two are truth values by themselves: a column of nothing but F or NO may hold codes.
constexpr auto kTruthWords = std::to_array<std::string_view>({"true", "false", "t", "f", "yes", "no"});
constexpr uint32_t kPlainTruths = 0b11;
constexpr uint32_t kWordsForTrue = 0b010101;

// Takes them from the front.
std::string_view TakeDigits(std::string_view& text) {
  const std::string_view digits(text.begin(), std::ranges::find_if_not(text, absl::ascii_isdigit));
  text.remove_prefix(digits.size());
  return digits;
}

bool Take(std::string_view& text, std::string_view one_of) {
  if (text.empty() || !one_of.contains(text[0])) return false;
  text.remove_prefix(1);
  return true;
}

bool IsInfinity(std::string_view text) { return text == "infinity" || text == "-infinity"; }

// The shapes of 2026-01-31, 31 Jan 2026, Jan 31, 2026 and 14:00. The cast checks the rest.
bool LooksLikeMoment(std::string_view text) {
  const std::string_view first = TakeDigits(text);
  if (first.empty()) {
    const size_t comma = text.find(", ");
    if (comma == std::string_view::npos || comma == 0 || !absl::ascii_isdigit(text[comma - 1])) return false;
    text.remove_prefix(comma + 2);
    return TakeDigits(text).size() == 4;
  }
  if (first.size() == 4 && Take(text, "-/")) {
    const size_t month = TakeDigits(text).size();
    const size_t day = Take(text, "-/") ? TakeDigits(text).size() : 0;
    return month + day == 4 || (day > 0 && (first.starts_with("19") || first.starts_with("20")));
  }
  if (first.size() > 2) return false;
  if (Take(text, ":")) return TakeDigits(text).size() == 2;
  return Take(text, " -") && text.size() >= std::string_view("Jan 2026").size() && absl::ascii_isalpha(text[0]);
}

// After any sign, bracket or currency symbol.
bool IsLedByDigit(std::string_view text) {
  const auto lead = std::ranges::find_if(text, absl::ascii_isalnum);
  return lead != text.end() && lead - text.begin() <= 4 && absl::ascii_isdigit(*lead);
}

TypeId Wider(TypeId one, TypeId other) {
  if (one == other || other == SQLNULL) return one;
  if (one == SQLNULL) return other;
  constexpr auto kLadders = std::to_array<std::array<TypeId, 3>>(
      {{DATE, TIMESTAMP, TIMESTAMP_NS}, {DATE, TIMESTAMP, TIMESTAMP_TZ}, {TIME, TIME_NS, VARCHAR}});
  for (const auto& ladder : kLadders) {
    const auto* const higher = std::max(std::ranges::find(ladder, one), std::ranges::find(ladder, other));
    if (higher != ladder.end()) return *higher;
  }
  return VARCHAR;
}

}  // namespace

bool TextSurvey::AddNumber(std::string_view text) {
  const std::string_view signed_text = text;
  Take(text, "-");
  const std::string_view number = text;
  const std::string_view whole = TakeDigits(text);
  const bool has_point = Take(text, ".");
  const std::string_view fraction = TakeDigits(text);
  if (whole.empty() && fraction.empty()) {
    const auto is = [&](std::string_view word) { return absl::EqualsIgnoreCase(number, word); };
    if (!is("nan") && !is("inf") && !is("infinity")) return false;
    has_fraction_ = true;
    fits_decimal_ = false;
    may_be_versions_ = false;
    return true;
  }
  const bool has_exponent = Take(text, "eE");
  const bool has_exponent_sign = has_exponent && Take(text, "+-");
  if ((has_exponent && TakeDigits(text).empty()) || !text.empty() || (whole.size() > 1 && whole[0] == '0'))
    return false;

  has_digits_ = true;
  has_fraction_ |= has_point || has_exponent;
  has_point_ |= has_point;
  has_bare_exponent_ |= has_exponent && !has_point && !has_exponent_sign;
  if (fraction.ends_with('0')) most_padded_places_ = std::max(most_padded_places_, fraction.size());
  if (!fraction.empty()) least_places_after_point_ = std::min(least_places_after_point_, fraction.size());
  may_be_versions_ &=
      !has_exponent && signed_text == number && !whole.empty() && (fraction.size() < 2 || fraction[0] != '0');
  fits_decimal_ &= !has_exponent;
  whole_digits_ = std::max(whole_digits_, whole == "0" ? 0 : whole.size());
  least_written_places_ = std::min(least_written_places_, fraction.size());
  most_written_places_ = std::max(most_written_places_, fraction.size());
  if (has_exponent || whole.size() + fraction.size() > std::numeric_limits<double>::digits10) {
    int64_t integer = 0;
    fits_bigint_ &= std::from_chars(signed_text.begin(), signed_text.end(), integer).ec == std::errc();
    fits_double_ = fits_double_ && SurvivesAsDouble(number);
  }
  return true;
}

void TextSurvey::AddMoments(duckdb::ClientContext& context, duckdb::Vector& texts, duckdb::idx_t count,
                            const SourceLayout& layout, bool has_time, bool has_zone) {
  std::vector<TypeId> candidates = {DATE};
  if (has_time) candidates = {TIMESTAMP, TIMESTAMP_NS, TIME, TIME_NS};
  if (has_zone) candidates = {TIMESTAMP_TZ, TIME_TZ};
  if (!layout.timestamp_format.empty()) {
    candidates.insert(candidates.begin(), layout.timestamp_format.contains("%z") ? TIMESTAMP_TZ : TIMESTAMP);
  }
  if (!layout.date_format.empty()) candidates.insert(candidates.begin(), DATE);
  duckdb::Vector filled(LogicalType::VARCHAR, nullptr);
  EmptyAsNull(texts, count, filled);
  const auto fitting = std::ranges::find_if(candidates, [&](TypeId type) {
    duckdb::Vector cast(type, count);
    const ValueForm form{.date_format = layout.DateFormatFor(type)};
    return (moments_ + infinities_ == values_ || !form.date_format.empty()) &&
           !TryCastExactly(context, filled, cast, count, form);
  });
  moment_type_ = fitting == candidates.end() ? VARCHAR : Wider(moment_type_, *fitting);
}

void TextSurvey::Add(duckdb::ClientContext& context, duckdb::Vector& texts, duckdb::idx_t count,
                     const SourceLayout& layout, const std::string& file) {
  const uint64_t before = values_ - infinities_;
  bool has_time = false;
  bool has_zone = false;
  ForEachValue<duckdb::string_t>(texts, count, [&](const duckdb::string_t& value) {
    if (value.Empty()) return;
    const std::string_view text = absl::StripAsciiWhitespace({value.GetData(), value.GetSize()});
    const auto shown = [&] { return fmt::format("{} in {}", Shown(std::string(text)), file); };
    if (values_++ == 0) first_ = shown();
    led_by_digit_ += IsLedByDigit(text) ? 1 : 0;
    if (layout.decimal_comma ? AddNumber(WithDecimalPoint(text).value_or("")) : AddNumber(text)) {
      ++numbers_;
      may_be_versions_ &= !layout.decimal_comma && !layout.has_decimal_point;
      may_be_grouped_codes_ = may_be_grouped_codes_ && MayBeGroupedCode(text);
      if (most_padded_places_ > 1 && first_padded_.empty()) first_padded_ = shown();
      infinities_ += IsInfinity(text) ? 1 : 0;
    } else if (LooksLikeMoment(text)) {
      ++moments_;
      has_time |= text.contains(':');
      has_zone |= !ZoneOf(text).empty();
      may_be_ratios_ &= text.size() == std::string_view("1:50").size();
    } else {
      if (first_odd_.empty()) first_odd_ = shown();
      if (truths_ + 1 < values_) return;
      const auto word =
          std::ranges::find_if(kTruthWords, [&](auto truth) { return absl::EqualsIgnoreCase(text, truth); });
      if (word == kTruthWords.end()) return;
      ++truths_;
      truth_words_ |= 1U << (word - kTruthWords.begin());
    }
  });
  if (moment_type_ != VARCHAR && values_ - infinities_ > before) {
    AddMoments(context, texts, count, layout, has_time, has_zone);
  }
}

void TextSurvey::Merge(const TextSurvey& later) {
  values_ += later.values_;
  numbers_ += later.numbers_;
  moments_ += later.moments_;
  infinities_ += later.infinities_;
  truths_ += later.truths_;
  led_by_digit_ += later.led_by_digit_;
  truth_words_ |= later.truth_words_;
  has_digits_ |= later.has_digits_;
  has_fraction_ |= later.has_fraction_;
  has_point_ |= later.has_point_;
  has_bare_exponent_ |= later.has_bare_exponent_;
  may_be_versions_ &= later.may_be_versions_;
  may_be_grouped_codes_ &= later.may_be_grouped_codes_;
  most_padded_places_ = std::max(most_padded_places_, later.most_padded_places_);
  least_places_after_point_ = std::min(least_places_after_point_, later.least_places_after_point_);
  if (first_padded_.empty()) first_padded_ = later.first_padded_;
  fits_bigint_ &= later.fits_bigint_;
  fits_double_ &= later.fits_double_;
  fits_decimal_ &= later.fits_decimal_;
  whole_digits_ = std::max(whole_digits_, later.whole_digits_);
  least_written_places_ = std::min(least_written_places_, later.least_written_places_);
  most_written_places_ = std::max(most_written_places_, later.most_written_places_);
  moment_type_ = Wider(moment_type_, later.moment_type_);
  may_be_ratios_ &= later.may_be_ratios_;
  if (first_.empty()) first_ = later.first_;
  if (first_odd_.empty()) first_odd_ = later.first_odd_;
}

LogicalType TextSurvey::NumberType() const {
  constexpr size_t kWidth = duckdb::Decimal::MAX_WIDTH_DECIMAL;
  if (!has_digits_ || (has_bare_exponent_ && !has_point_) || are_versions() || may_be_grouped_codes_) return VARCHAR;
  if (!has_fraction_ && fits_bigint_) return BIGINT;
  if (has_fraction_ && fits_double_) return DOUBLE;
  if (!fits_decimal_ || whole_digits_ + most_written_places_ > kWidth) return VARCHAR;
  return LogicalType::DECIMAL(kWidth, most_written_places_);
}

LogicalType TextSurvey::Type() const {
  if (values_ == 0) return SQLNULL;
  if (numbers_ == values_) return NumberType();
  const bool has_both_truths = (truth_words_ & kWordsForTrue & (truth_words_ >> 1)) != 0;
  if (truths_ == values_) return has_both_truths || (truth_words_ & kPlainTruths) != 0 ? BOOLEAN : VARCHAR;
  return moment_type_ == SQLNULL || (moment_type_ == TIME && may_be_ratios_) ? VARCHAR : moment_type_;
}

std::optional<std::string> TextSurvey::Obstacle() const {
  const bool looks_typed = 10 * (numbers_ + moments_) >= values_ || 2 * led_by_digit_ >= values_;
  if (Type() != LogicalType::VARCHAR || !looks_typed) return std::nullopt;
  if (!first_odd_.empty()) return first_odd_;
  return are_versions() ? first_padded_ : first_;
}

}  // namespace varve::load
