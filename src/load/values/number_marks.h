#pragma once

#include <optional>
#include <string>
#include <string_view>

// Whether a point or a comma marks a number's fraction.
namespace varve::load {

inline constexpr size_t kGroupDigits = 3;

bool AllDigits(std::string_view text);
// Without its sign, and the spaces around it.
std::string_view Unsigned(std::string_view text);
// As 1.002 and 12.345.678.
bool IsGrouped(std::string_view digits);

// 1002.75 for 1.002,75 or 1 002,75. Empty if a point or space does not stand before three digits.
std::optional<std::string> WithDecimalPoint(std::string_view text);

// Whether a text that WithDecimalPoint takes is also how codes are written: the address 10.100.120.200, or nine or more
// digits in full groups, as the telephone number 612 345 678.
bool MayBeGroupedCode(std::string_view text);

}  // namespace varve::load
