#include "pgtypes/datetime.h"

#include <array>
#include <limits>
#include "pgtypes/digits.h"

namespace varve::pgtypes {
namespace {

using duckdb::Interval;

// The binary forms count from the year 2000; DuckDB counts from 1970.
constexpr int32_t kEpochDays = 10'957;
constexpr int64_t kEpochMicros = kEpochDays * Interval::MICROS_PER_DAY;

constexpr std::string_view kTrailingEra = " BC";
constexpr std::string_view kInnerEra = " (BC)";

char* WriteAtLeast(char* to, uint64_t number, int width, uint64_t limit) {
  return number < limit ? WritePadded(to, number, width) : WriteUnsigned(to, number);
}

char* WritePart(char* to, char separator, uint64_t two_digits) {
  *to++ = separator;
  *to++ = static_cast<char>('0' + two_digits / 10);
  *to++ = static_cast<char>('0' + two_digits % 10);
  return to;
}

// Returns the era, which follows the time of day.
std::string_view AppendDay(std::string& out, duckdb::date_t date) {
  int32_t year = 0;
  int32_t month = 0;
  int32_t day = 0;
  duckdb::Date::Convert(date, year, month, day);
  std::array<char, kRoomForNumber> text;
  char* end = WriteAtLeast(text.data(), year > 0 ? year : 1 - year, 4, 10'000);
  end = WritePart(WritePart(end, '-', month), '-', day);
  out.append(text.data(), end - text.data());
  return year > 0 ? "" : kTrailingEra;
}

void AppendClock(std::string& out, uint64_t micros) {
  const uint64_t seconds = micros / Interval::MICROS_PER_SEC;
  std::array<char, 2 * kRoomForNumber> text;
  char* end = WriteAtLeast(text.data(), seconds / 3600, 2, 100);
  end = WritePart(WritePart(end, ':', seconds / 60 % 60), ':', seconds % 60);
  if (const uint64_t fraction = micros % Interval::MICROS_PER_SEC) {
    *end = '.';
    for (end = WritePadded(end + 1, fraction, 6); end[-1] == '0';) --end;
  }
  out.append(text.data(), end - text.data());
}

void AppendOffset(std::string& out, int64_t micros_east) {
  out += micros_east < 0 ? '-' : '+';
  AppendClock(out, std::abs(micros_east));
  for (int dropped = 0; dropped < 2 && out.ends_with(":00"); ++dropped) out.resize(out.size() - 3);
}

void AppendDayAndTime(std::string& out, duckdb::timestamp_t timestamp, std::optional<duckdb::timestamp_t> utc) {
  if (!duckdb::Timestamp::IsFinite(timestamp)) {
    out += timestamp.value > 0 ? "infinity" : "-infinity";
    return;
  }
  const std::string_view era = AppendDay(out, duckdb::Timestamp::GetDate(timestamp));
  out += ' ';
  AppendTime(out, duckdb::Timestamp::GetTime(timestamp));
  if (utc) AppendOffset(out, timestamp.value - utc->value);
  out += era;
}

[[noreturn]] void FailRange() { throw Error(sqlstate::kDatetimeOverflow, "date or time out of range"); }

template <typename T>
T ShiftEpoch(T finite, T shift) {
  constexpr T kInfinity = std::numeric_limits<T>::max();
  if (shift > 0 ? finite >= kInfinity - shift : finite <= -kInfinity - shift) FailRange();
  return finite + shift;
}

// Both systems use the largest number for infinity. For minus infinity, DuckDB negates it.
template <typename T>
T ToClient(T value, T epoch) {
  using Limits = std::numeric_limits<T>;
  if (value == Limits::max()) return value;
  return value == -Limits::max() ? Limits::min() : ShiftEpoch<T>(value, -epoch);
}

template <typename T>
T FromClient(T value, T epoch) {
  using Limits = std::numeric_limits<T>;
  if (value == Limits::max()) return value;
  return value == Limits::min() ? -Limits::max() : ShiftEpoch<T>(value, epoch);
}

}  // namespace

void AppendDate(std::string& out, duckdb::date_t date) {
  if (!duckdb::Date::IsFinite(date)) {
    out += date.days > 0 ? "infinity" : "-infinity";
    return;
  }
  const std::string_view era = AppendDay(out, date);
  out += era;
}

void AppendTime(std::string& out, duckdb::dtime_t time) { AppendClock(out, time.micros); }

void AppendTimeTz(std::string& out, duckdb::dtime_tz_t time) {
  AppendTime(out, time.time());
  AppendOffset(out, time.offset() * Interval::MICROS_PER_SEC);
}

void AppendTimestamp(std::string& out, duckdb::timestamp_t timestamp) { AppendDayAndTime(out, timestamp, {}); }

void AppendZonedTimestamp(std::string& out, ZonedTimestamp timestamp) {
  AppendDayAndTime(out, timestamp.local, timestamp.utc);
}

void AppendInterval(std::string& out, duckdb::interval_t interval) {
  int64_t previous = 0;
  // After a negative part, a positive one spells out its sign.
  const auto start_part = [&](int64_t value) {
    if (previous != 0) out += ' ';
    if (previous < 0 && value > 0) out += '+';
    previous = value;
  };
  const auto count = [&](int32_t value, std::string_view unit) {
    if (value == 0) return;
    start_part(value);
    fmt::format_to(std::back_inserter(out), "{} {}{}", value, unit, value == 1 ? "" : "s");
  };
  count(interval.months / Interval::MONTHS_PER_YEAR, "year");
  count(interval.months % Interval::MONTHS_PER_YEAR, "mon");
  count(interval.days, "day");
  if (interval.micros == 0 && previous != 0) return;
  start_part(interval.micros);
  const uint64_t micros = interval.micros;
  if (interval.micros < 0) out += '-';
  AppendClock(out, interval.micros < 0 ? -micros : micros);
}

std::string WithInnerEra(std::string_view client_text) {
  std::string text(client_text);
  if (!text.ends_with(kTrailingEra)) return text;
  text.resize(text.size() - kTrailingEra.size());
  return text.insert(std::min(text.find_first_of(" T"), text.size()), kInnerEra);
}

std::string WithHyphens(std::string_view date) {
  if (date.size() != 8 || date.find_first_not_of("0123456789") != std::string_view::npos) return std::string(date);
  return fmt::format("{}-{}-{}", date.substr(0, 4), date.substr(4, 2), date.substr(6));
}

void AppendBinaryDate(std::string& out, duckdb::date_t date) { AppendInt(out, ToClient(date.days, kEpochDays)); }

void AppendBinaryTimeTz(std::string& out, duckdb::dtime_tz_t time) {
  AppendInt(out, time.time().micros);
  AppendInt<int32_t>(out, -time.offset());  // Seconds west of UTC.
}

void AppendBinaryTimestamp(std::string& out, duckdb::timestamp_t timestamp) {
  AppendInt(out, ToClient(timestamp.value, kEpochMicros));
}

void AppendBinaryInterval(std::string& out, duckdb::interval_t interval) {
  AppendInt(out, interval.micros);
  AppendInt(out, interval.days);
  AppendInt(out, interval.months);
}

duckdb::date_t ReadBinaryDate(FieldReader& reader) {
  return duckdb::date_t(FromClient(reader.Int<int32_t>(), kEpochDays));
}

duckdb::dtime_t ReadBinaryTime(FieldReader& reader) {
  const auto micros = reader.Int<int64_t>();
  if (micros < 0 || micros > Interval::MICROS_PER_DAY) FailRange();
  return duckdb::dtime_t(micros);
}

duckdb::dtime_tz_t ReadBinaryTimeTz(FieldReader& reader) {
  const duckdb::dtime_t time = ReadBinaryTime(reader);
  const int64_t west = reader.Int<int32_t>();
  if (std::abs(west) > duckdb::dtime_tz_t::MAX_OFFSET) FailRange();
  return {time, static_cast<int32_t>(-west)};
}

duckdb::timestamp_t ReadBinaryTimestamp(FieldReader& reader) {
  return duckdb::timestamp_t(FromClient(reader.Int<int64_t>(), kEpochMicros));
}

duckdb::interval_t ReadBinaryInterval(FieldReader& reader) {
  duckdb::interval_t interval{};
  interval.micros = reader.Int<int64_t>();
  interval.days = reader.Int<int32_t>();
  interval.months = reader.Int<int32_t>();
  const std::tuple parts(interval.micros, interval.days, interval.months);
  if (parts == std::tuple(INT64_MAX, INT32_MAX, INT32_MAX) || parts == std::tuple(INT64_MIN, INT32_MIN, INT32_MIN))
    throw Error(sqlstate::kNotSupported, "infinite intervals are not supported");
  return interval;
}

}  // namespace varve::pgtypes
