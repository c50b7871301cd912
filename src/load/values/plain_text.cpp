#include "load/values/plain_text.h"

#include <duckdb/common/types/date.hpp>

#include <array>
#include <cstring>
#include <limits>
#include <optional>
#include <string_view>

namespace varve::load {
namespace {

using duckdb::LogicalTypeId;
using duckdb::PhysicalType;
using Number = std::optional<int64_t>;

constexpr size_t kMostDigits = 18;
constexpr size_t kDateSize = 10;
constexpr size_t kTimestampSize = 19;
constexpr size_t kMicrosecondPlaces = 6;

constexpr auto kPowersOfTen = [] {
  std::array<int64_t, kMostDigits + 1> powers{1};
  for (size_t i = 1; i < powers.size(); ++i) powers[i] = 10 * powers[i - 1];
  return powers;
}();

// Reads digits from `at` on into `value`, and returns where they end.
const char* ReadDigits(const char* at, const char* end, uint64_t& value) {
  for (; at != end && static_cast<unsigned char>(*at - '0') <= 9; ++at) value = value * 10 + (*at - '0');
  return at;
}

// In units of its last place.
Number ParseFixedPoint(std::string_view text, size_t scale) {
  const bool is_negative = text.starts_with('-');
  const char* const start = text.begin() + (is_negative ? 1 : 0);
  uint64_t value = 0;
  const char* at = ReadDigits(start, text.end(), value);
  if (at == start || at - start + scale > kMostDigits) return std::nullopt;
  size_t places = 0;
  if (at != text.end()) {
    places = text.end() - at - 1;
    if (*at != '.' || places == 0 || places > scale) return std::nullopt;
    if (ReadDigits(at + 1, text.end(), value) != text.end()) return std::nullopt;
  }
  const int64_t size = static_cast<int64_t>(value) * kPowersOfTen[scale - places];
  return is_negative ? -size : size;
}

// Negative unless they are digits.
int TwoDigits(std::string_view text, size_t at) {
  const auto tens = static_cast<unsigned char>(text[at] - '0');
  const auto ones = static_cast<unsigned char>(text[at + 1] - '0');
  return tens <= 9 && ones <= 9 ? tens * 10 + ones : -10'000;
}

// Remembers the last one, since rows come in bunches of a date.
class DateParser {
 public:
  Number operator()(std::string_view text) {
    if (text.size() != kDateSize) return std::nullopt;
    if (std::memcmp(text.data(), last_text_.data(), kDateSize) == 0) return last_days_;
    const int year = TwoDigits(text, 0) * 100 + TwoDigits(text, 2);
    duckdb::date_t date{};
    if (text[4] != '-' || text[7] != '-' || year < 1 ||
        !duckdb::Date::TryFromDate(year, TwoDigits(text, 5), TwoDigits(text, 8), date)) {
      return std::nullopt;
    }
    std::memcpy(last_text_.data(), text.data(), kDateSize);
    return last_days_ = date.days;
  }

 private:
  std::array<char, kDateSize> last_text_{};
  Number last_days_;
};

Number ParseTimestamp(std::string_view text, DateParser& dates) {
  if (text.size() < kTimestampSize || (text[10] != ' ' && text[10] != 'T') || text[13] != ':' || text[16] != ':') {
    return std::nullopt;
  }
  const Number days = dates(text.substr(0, kDateSize));
  const int hours = TwoDigits(text, 11);
  const int minutes = TwoDigits(text, 14);
  const int seconds = TwoDigits(text, 17);
  if (!days || (hours | minutes | seconds) < 0 || hours > 23 || minutes > 59 || seconds > 59) return std::nullopt;
  if (text.size() > kTimestampSize && text[kTimestampSize] != '.') return std::nullopt;
  const Number micros = ParseFixedPoint(text.substr(kTimestampSize - 2), kMicrosecondPlaces);
  if (!micros) return std::nullopt;
  return ((*days * 24 + hours) * 60 + minutes) * duckdb::Interval::MICROS_PER_MINUTE + *micros;
}

// `most` bounds the values either side of zero.
template <typename T, typename Parse>
bool CastAll(duckdb::Vector& texts, duckdb::Vector& to, duckdb::idx_t count, int64_t most, Parse parse) {
  const auto* from = duckdb::FlatVector::GetData<duckdb::string_t>(texts);
  const duckdb::ValidityMask& validity = duckdb::FlatVector::Validity(texts);
  to.SetVectorType(duckdb::VectorType::FLAT_VECTOR);
  T* values = duckdb::FlatVector::GetData<T>(to);
  most = std::min<int64_t>(most, std::numeric_limits<T>::max());
  for (duckdb::idx_t row = 0; row < count; ++row) {
    if (!validity.RowIsValid(row)) continue;
    const Number value = parse(std::string_view(from[row].GetData(), from[row].GetSize()));
    if (!value || *value > most || *value < -most) return false;
    values[row] = static_cast<T>(*value);
  }
  duckdb::FlatVector::Validity(to).Copy(validity, count);
  return true;
}

bool CastNumbers(duckdb::Vector& texts, duckdb::Vector& to, duckdb::idx_t count, size_t digits, size_t scale) {
  const int64_t most = kPowersOfTen[std::min(digits, kMostDigits)] - 1;
  const auto parse = [scale](std::string_view text) { return ParseFixedPoint(text, scale); };
  switch (to.GetType().InternalType()) {
    case PhysicalType::INT16:
      return CastAll<int16_t>(texts, to, count, most, parse);
    case PhysicalType::INT32:
      return CastAll<int32_t>(texts, to, count, most, parse);
    case PhysicalType::INT64:
      return CastAll<int64_t>(texts, to, count, most, parse);
    default:
      return false;
  }
}

}  // namespace

bool CastPlainTexts(duckdb::Vector& texts, duckdb::Vector& to, duckdb::idx_t count) {
  const duckdb::LogicalType& type = to.GetType();
  DateParser dates;
  switch (type.id()) {
    case LogicalTypeId::SMALLINT:
    case LogicalTypeId::INTEGER:
    case LogicalTypeId::BIGINT:
      return CastNumbers(texts, to, count, kMostDigits, 0);
    case LogicalTypeId::DECIMAL:
      return CastNumbers(texts, to, count, duckdb::DecimalType::GetWidth(type), duckdb::DecimalType::GetScale(type));
    case LogicalTypeId::DATE:
      return CastAll<int32_t>(texts, to, count, INT64_MAX, dates);
    case LogicalTypeId::TIMESTAMP:
      return CastAll<int64_t>(texts, to, count, INT64_MAX,
                              [&](std::string_view text) { return ParseTimestamp(text, dates); });
    default:
      return false;
  }
}

}  // namespace varve::load
