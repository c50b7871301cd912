#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "load/source_file.h"

// Whether a point or a comma marks a number's fraction.
namespace varve::load {

// 1002.75 for 1.002,75 or 1 002,75. Empty if a point or space does not stand before three digits.
std::optional<std::string> WithDecimalPoint(std::string_view text);

// Whether a text that WithDecimalPoint takes is also how codes are written: the address 10.100.120.200, or nine or more
// digits in full groups, as the telephone number 612 345 678.
bool MayBeGroupedCode(std::string_view text);

// A field of a CSV file that goes into a numeric column.
struct NumberField {
  size_t position = 0;
  bool is_whole = false;
};

// 2.000 may be two, or two thousand. Throws 22P02 if the file has such a number, something suggests thousands, and no
// other number in it shows that its points mark fractions.
void RefuseDoubtfulPoints(LoadSession& session, const SourceFile& file, std::span<const NumberField> fields);

}  // namespace varve::load
