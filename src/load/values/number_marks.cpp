#include "load/values/number_marks.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

namespace varve::load {
namespace {

std::string WithPointsForSpaces(std::string_view text) {
  return absl::StrReplaceAll(text, {{" ", "."}, {"\u00A0", "."}, {"\u202F", "."}});
}

}  // namespace

bool AllDigits(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isdigit); }

std::string_view Unsigned(std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  return text.substr(text.starts_with('-') || text.starts_with('+') ? 1 : 0);
}

bool IsGrouped(std::string_view digits) {
  const size_t first = digits.find('.');
  if (first == 0 || first > kGroupDigits || digits.starts_with('0') || !AllDigits(digits.substr(0, first)))
    return false;
  for (digits.remove_prefix(first); !digits.empty(); digits.remove_prefix(kGroupDigits + 1)) {
    if (digits.size() <= kGroupDigits || digits[0] != '.' || !AllDigits(digits.substr(1, kGroupDigits))) return false;
  }
  return true;
}

std::optional<std::string> WithDecimalPoint(std::string_view text) {
  text = absl::StripAsciiWhitespace(text);
  const std::string_view number = Unsigned(text);
  const size_t comma = std::min(number.size(), number.find(','));
  std::string whole = WithPointsForSpaces(number.substr(0, comma));
  if (number.substr(comma).contains('.') || (whole.contains('.') && !IsGrouped(whole))) return std::nullopt;
  std::erase(whole, '.');
  const std::string_view sign = text.substr(0, text.size() - number.size());
  if (comma == number.size()) return fmt::format("{}{}", sign, whole);
  return fmt::format("{}{}.{}", sign, whole, number.substr(comma + 1));
}

bool MayBeGroupedCode(std::string_view text) {
  const std::string pointed = WithPointsForSpaces(text);
  const std::vector<std::string_view> groups = absl::StrSplit(pointed, '.');
  if (groups.size() < 3 || !std::ranges::all_of(groups, AllDigits)) return false;
  const auto is_byte = [](std::string_view group) {
    return group.size() < kGroupDigits || (group >= "100" && group <= "255");
  };
  return groups.front().size() == kGroupDigits || (groups.size() == 4 && std::ranges::all_of(groups, is_byte));
}

}  // namespace varve::load
