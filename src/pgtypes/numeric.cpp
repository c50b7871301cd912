#include "pgtypes/numeric.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstdlib>
#include <vector>

namespace varve::pgtypes {
namespace {

constexpr int kGroup = 4;  // Decimal digits in one digit of the format.
constexpr uint16_t kBase = 10'000;

constexpr uint16_t kPositive = 0;
constexpr uint16_t kNegative = 0x4000;
constexpr uint16_t kNaN = 0xC000;
constexpr uint16_t kInfinity = 0xD000;
constexpr uint16_t kMinusInfinity = 0xF000;

int LowestWeight(int scale) { return -(scale + kGroup - 1) / kGroup; }

// digit(weight) counts 10,000 to the power of `weight`, up to `highest`.
void AppendDigits(std::string& out, bool negative, int scale, int highest, const auto& digit) {
  int lowest = LowestWeight(scale);
  while (highest >= lowest && digit(highest) == 0) --highest;
  while (lowest < highest && digit(lowest) == 0) ++lowest;
  if (highest >= INT16_MAX) throw Error(sqlstate::kLimitExceeded, "the number is too large for the type numeric");

  const int count = highest - lowest + 1;
  AppendInt<int16_t>(out, count);
  AppendInt<int16_t>(out, count == 0 ? 0 : highest);
  AppendInt(out, negative && count > 0 ? kNegative : kPositive);
  AppendInt<int16_t>(out, scale);
  for (int weight = highest; weight >= lowest; --weight) AppendInt<int16_t>(out, digit(weight));
}

}  // namespace

void AppendBinaryNumeric(std::string& out, std::string_view decimal) {
  const bool negative = decimal.starts_with('-');
  if (negative) decimal.remove_prefix(1);
  const int point = std::min(decimal.find('.'), decimal.size());
  const int scale = std::max<int>(decimal.size() - point - 1, 0);

  const auto digit = [&](int weight) {
    int value = 0;
    for (int power = weight * kGroup + kGroup - 1; power >= weight * kGroup; --power) {
      const int at = power >= 0 ? point - 1 - power : point - power;
      value = value * 10 + (at >= 0 && at < std::ssize(decimal) ? decimal[at] - '0' : 0);
    }
    return value;
  };
  AppendDigits(out, negative, scale, point / kGroup, digit);
}

void AppendBinaryDecimal(std::string& out, SmallDecimal decimal) {
  constexpr std::array<uint16_t, kGroup> kPowers = {1, 10, 100, 1000};
  std::array<uint16_t, 6> digits;  // From the lowest weight up.
  int count = 0;
  uint64_t rest = std::abs(decimal.unscaled);
  if (const int partial = decimal.scale % kGroup) {
    digits[count++] = rest % kPowers[partial] * kPowers[kGroup - partial];
    rest /= kPowers[partial];
  }
  for (; rest > 0; rest /= kBase) digits[count++] = rest % kBase;
  const int lowest = LowestWeight(decimal.scale);
  AppendDigits(out, decimal.unscaled < 0, decimal.scale, lowest + count - 1,
               [&](int weight) { return digits[weight - lowest]; });
}

std::string ReadBinaryNumeric(FieldReader& reader) {
  std::vector<uint16_t> digits(reader.Int<uint16_t>());
  const int highest = reader.Int<int16_t>();
  const auto sign = reader.Int<uint16_t>();
  const int scale = reader.Int<uint16_t>();
  for (uint16_t& digit : digits) digit = reader.Int<uint16_t>();

  if (sign == kNaN) return "NaN";
  if (sign == kInfinity) return "Infinity";
  if (sign == kMinusInfinity) return "-Infinity";
  if ((sign != kPositive && sign != kNegative) || std::ranges::any_of(digits, [](int d) { return d >= kBase; })) {
    throw Error(sqlstate::kInvalidBinary, "invalid binary value of type numeric");
  }

  std::string decimal = sign == kNegative ? "-" : "";
  const auto append = [&](int weight) {
    const int at = highest - weight;
    fmt::format_to(std::back_inserter(decimal), "{:04}", at >= 0 && at < std::ssize(digits) ? digits[at] : 0);
  };
  for (int weight = std::max(highest, 0); weight >= 0; --weight) append(weight);
  if (scale == 0) return decimal;
  decimal += '.';
  const size_t length = decimal.size() + scale;
  for (int weight = -1; decimal.size() < length; --weight) append(weight);
  decimal.resize(length);
  return decimal;
}

std::string WithShortestFloat(std::string decimal, size_t places) {
  const size_t point = decimal.find('.');
  if (point == std::string::npos || decimal.find_last_not_of('0') - point <= places) return decimal;
  double nearest = 0;
  if (!absl::SimpleAtod(decimal, &nearest)) return decimal;
  const auto significant = [](std::string_view text) {
    text = text.substr(0, text.find_last_not_of('0') + 1);
    return text.substr(text.find_first_not_of("-0"));
  };
  constexpr int kMostPlacesOfFloat = 1074;
  if (significant(absl::StrFormat("%.*f", kMostPlacesOfFloat, nearest)) != significant(decimal)) return decimal;
  std::array<char, 2 * kMostPlacesOfFloat> shortest;
  return {shortest.data(), std::to_chars(shortest.begin(), shortest.end(), nearest, std::chars_format::fixed).ptr};
}

}  // namespace varve::pgtypes
