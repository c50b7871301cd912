// to_char and to_number, with templates such as FM9,990.00.

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "sql/dialect/by_row.h"
#include "sql/dialect/numbers/lost_places.h"
#include "sql/dialect/numbers/operands.h"
#include "sql/dialect/numbers/parts.h"

namespace varve::sql::dialect {
namespace {

using duckdb::LogicalType;

constexpr const char* kFormatDecimal = "format_decimal";
constexpr const char* kFormatFloat = "format_float";
constexpr const char* kPlainNumber = "plain_number";

struct Template {
  struct Part {
    bool IsDigit() const { return pattern == "9" || pattern == "0"; }

    std::string_view pattern;  // Empty for text.
    std::string_view text;
  };

  // The parts point into `text`.
  explicit Template(std::string_view text) {
    while (!text.empty()) Add(TakePart(text));
    if (digits.places == 0) std::erase_if(parts, [](const Part& part) { return part.pattern == "."; });
  }

  bool Has(std::string_view pattern) const { return std::ranges::contains(parts, pattern, &Part::pattern); }

  std::vector<Part> parts;
  Digits digits;
  // The first and last digit that is written as 0. All between them are shown.
  int first_zero = std::numeric_limits<int>::max();
  int last_zero = -1;
  bool is_trimmed = false;

 private:
  static Part TakePart(std::string_view& text) {
    const auto take = [&](size_t length) { return std::exchange(text, text.substr(length)).substr(0, length); };
    for (const std::string_view pattern : {"EEEE", "RN", "TH", "PL", "SP", "V", "B", "C", "L", "\\"}) {
      if (!absl::StartsWithIgnoreCase(text, pattern)) continue;
      throw Error(sqlstate::kNotSupported, "the pattern {} in a number's template is not supported", pattern);
    }
    for (const std::string_view pattern : {"9", "0", ".", ",", "D", "G", "FM", "MI", "PR", "SG", "S"}) {
      if (!absl::StartsWithIgnoreCase(text, pattern)) continue;
      return {pattern == "D" ? "." : pattern == "G" ? "," : pattern, take(pattern.size())};
    }
    if (text.front() != '"') return {"", take(1)};
    size_t end = 1;
    while (end < text.size() && text[end] != '"') end += text[end] == '\\' ? 2 : 1;
    return {"", take(std::min(end + 1, text.size())).substr(1, end - 1)};
  }

  void Add(Part part) {
    is_trimmed |= part.pattern == "FM";
    if (part.pattern == "." && Has(".")) throw Error(sqlstate::kSyntaxError, "a number's template has several points");
    if (part.pattern == "0") first_zero = std::min(first_zero, last_zero = digits.all());
    if (part.IsDigit()) ++(Has(".") ? digits.places : digits.whole);
    if (part.pattern != "FM") parts.push_back(part);
  }
};

// `magnitude` is plain text such as 12.345. Gives its digits without the point, rounded to so many places.
std::string RoundedDigits(std::string_view magnitude, size_t places) {
  const size_t point = std::min(magnitude.find('.'), magnitude.size());
  std::string digits = "0" + std::string(magnitude);
  std::erase(digits, '.');
  digits.resize(point + places + 2, '0');
  const bool rounds_up = digits.back() >= '5';
  digits.pop_back();
  for (auto digit = digits.rbegin(); rounds_up && ++*digit > '9'; ++digit) *digit = '0';
  return digits;
}

// What each digit of the template shows: a space before the number, and a NUL for a zero that FM drops after it.
std::string ShownDigits(const Template& form, std::string_view magnitude) {
  const int count = form.digits.all();
  std::string digits = RoundedDigits(magnitude, form.digits.places);
  digits.erase(0, digits.find_first_not_of('0'));
  if (std::ssize(digits) > count || form.digits.whole == 0) return std::string(count, '#');
  digits.insert(0, count - digits.size(), '0');
  int end = count;
  while (form.is_trimmed && end > std::max(form.digits.whole, form.last_zero + 1) && digits[end - 1] == '0')
    digits[--end] = '\0';
  const int most_spaces = std::min(form.first_zero, form.digits.whole - (end == form.digits.whole ? 1 : 0));
  for (int i = 0; i < most_spaces && digits[i] == '0'; ++i) digits[i] = ' ';
  return digits;
}

// In quoted text, a backslash stands for nothing, and keeps the character after it.
std::string Unescaped(std::string_view text) {
  std::string plain;
  for (size_t i = 0; i < text.size(); ++i) plain += text[text[i] == '\\' && i + 1 < text.size() ? ++i : i];
  return plain;
}

std::string Format(const Template& form, const std::string& digits, bool is_negative) {
  const std::string_view blank = form.is_trimmed ? "" : " ";
  const std::string_view sign = is_negative ? "-" : "+";
  const auto if_negative = [&](std::string_view mark) { return is_negative ? mark : blank; };
  std::string_view before_number = if_negative(form.Has("PR") ? "<" : "-");
  if (form.Has("S") || form.Has("MI") || form.Has("SG")) before_number = "";
  std::string out;
  bool has_begun = false;
  for (auto digit = digits.begin(); const Template::Part& part : form.parts) {
    if (part.IsDigit() || part.pattern == ".") {
      const char shown = part.IsDigit() ? *digit++ : '.';
      if (shown == ' ' || shown == '\0') {
        out += blank;
        continue;
      }
      if (!std::exchange(has_begun, true)) out += before_number;
      out += shown;
    } else if (part.pattern == ",") {
      out += has_begun ? "," : blank;
    } else if (part.pattern == "S" && !has_begun) {
      before_number = sign;
    } else if (part.pattern == "S" || part.pattern == "SG") {
      out += sign;
    } else {
      out += part.pattern.empty() ? Unescaped(part.text) : std::string(if_negative(part.pattern == "MI" ? "-" : ">"));
    }
  }
  return out;
}

std::string FormatDecimal(const Row& row) {
  const Template form(row.Text(1));
  const bool has_minus = row.Text(0).starts_with('-');
  const std::string digits = ShownDigits(form, row.Text(0).substr(has_minus ? 1 : 0));
  return Format(form, digits, has_minus && digits.find_first_of("123456789#") != std::string::npos);
}

// Places beyond the float's trusted digits are left out.
template <typename Float>
std::string FormatFloat(const Row& row) {
  const Float number = row.Get<Float>(0);
  if (!std::isfinite(number)) throw Error(sqlstate::kNotSupported, "to_char of NaN or infinity is not supported");
  Template form(row.Text(1));
  const auto whole = static_cast<int>(fmt::formatted_size("{:.0f}", std::abs(number)));
  for (; form.digits.places > std::max(std::numeric_limits<Float>::digits10 - whole, 0); --form.digits.places) {
    form.parts.erase(std::ranges::find_last_if(form.parts, &Template::Part::IsDigit).begin());
    if (form.digits.places == 1)
      throw Error(sqlstate::kNotSupported, "to_char has no places to show of {}; cast it to numeric", number);
  }
  return Format(form, ShownDigits(form, fmt::format("{:.{}f}", std::abs(number), form.digits.places)),
                std::signbit(number));
}

// The text must have the template's shape, but may have fewer digits. PostgreSQL would pass over what does not fit.
std::string PlainNumber(const Row& row) {
  const Template form(row.Text(1));
  const std::string_view text = row.Text(0);
  std::string number(text.contains('-') || text.contains('<') ? "-" : "");
  Digits seen;
  bool fits = true;
  for (const char character : text) {
    if (absl::ascii_isdigit(character)) ++(number.contains('.') ? seen.places : seen.whole);
    if (absl::ascii_isdigit(character) || character == '.') number += character;
    if (absl::ascii_isdigit(character) || std::string_view(" +-").contains(character)) continue;
    fits &= form.Has({&character, 1}) || row.Text(1).contains(character) ||
            (form.Has("PR") && (character == '<' || character == '>'));
  }
  if (!fits || seen.whole > form.digits.whole || seen.places > form.digits.places) {
    throw Error(sqlstate::kInvalidText, "\"{}\" does not fit the template \"{}\"", text, row.Text(1));
  }
  return number;
}

Bound ResolveToChar(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  if (IsFloat(KindOf(arguments[0]))) return BindCall(connection, kFormatFloat, std::move(arguments));
  if (!IsExact(KindOf(arguments[0]))) return nullptr;
  arguments[0] = BindCast(connection, BindCall(connection, kAnyPlaces, std::move(arguments[0])), LogicalType::VARCHAR);
  return BindCall(connection, kFormatDecimal, std::move(arguments));
}

Bound ResolveToNumber(duckdb::ClientContext& connection, Arguments& arguments) {
  if (arguments.size() != 2) return nullptr;
  return BindCall(connection, kAsNumeric, BindCall(connection, kPlainNumber, std::move(arguments)));
}

}  // namespace

void AddNumberTemplates(Rules& rules) {
  const LogicalType text = LogicalType::VARCHAR;
  duckdb::ScalarFunctionSet of_floats(kFormatFloat);
  of_floats.AddFunction(ByRow(kFormatFloat, {LogicalType::FLOAT, text}, text, &FormatFloat<float>));
  of_floats.AddFunction(ByRow(kFormatFloat, {LogicalType::DOUBLE, text}, text, &FormatFloat<double>));
  rules.Add(of_floats);
  rules.Add(ByRow(kFormatDecimal, {text, text}, text, &FormatDecimal));
  rules.Add(ByRow(kPlainNumber, {text, text}, text, &PlainNumber));
  rules.Add(Replacing("to_char"), ResolveToChar);
  rules.Add("to_number", ResolveToNumber);
}

}  // namespace varve::sql::dialect
