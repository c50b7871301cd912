#include "embedded/date_format.h"

#include <duckdb/function/scalar/strftime_format.hpp>

#include <cstdlib>

#include "base/error.h"

namespace varve::embedded {
namespace {

// %Y also takes the 24 of 01/02/24, as a year of antiquity.
constexpr int32_t kFirstFullYear = 100;

}  // namespace

DateFormat::DateFormat(const std::string& format) : format_(std::make_shared<duckdb::StrpTimeFormat>()) {
  using enum duckdb::StrTimeSpecifier;
  std::string problem = duckdb::StrTimeFormat::ParseFormatSpecifier(format, *format_);
  const auto has = [&](duckdb::StrTimeSpecifier part) { return format_->HasFormatSpecifier(part); };
  if (problem.empty() && !has(YEAR_DECIMAL) && !has(YEAR_WITHOUT_CENTURY_PADDED) && !has(YEAR_WITHOUT_CENTURY)) {
    problem = "it has no year";
  }
  if (has(TZ_NAME)) problem = "it names a time zone, where only an offset (%z) can be read";
  if (!problem.empty()) {
    throw Error(sqlstate::kInvalidParameter, "\"{}\" is not a date format such as %d/%m/%Y: {}", format, problem);
  }
  has_offset_ = has(UTC_OFFSET);
}

std::optional<std::string> DateFormat::ToIso(std::string_view text) const {
  duckdb::StrpTimeFormat::ParseResult parsed;
  if (!format_->Parse(text.data(), text.size(), parsed)) return std::nullopt;
  if (parsed.is_special) return std::string(text);
  const auto [year, month, day, hour, minute, second, nanoseconds, offset_seconds] = parsed.data;
  if (year < kFirstFullYear) return std::nullopt;
  std::string iso = fmt::format("{:04}-{:02}-{:02} {:02}:{:02}:{:02}", year, month, day, hour, minute, second);
  if (nanoseconds != 0) iso += fmt::format(".{:09}", nanoseconds);
  if (!has_offset_) return iso;
  const int32_t offset = std::abs(offset_seconds);
  return fmt::format("{}{}{:02}:{:02}:{:02}", iso, offset_seconds < 0 ? '-' : '+', offset / 3600, offset / 60 % 60,
                     offset % 60);
}

}  // namespace varve::embedded
