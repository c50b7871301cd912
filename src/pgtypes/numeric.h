#pragma once

#include <string>
#include <string_view>

#include "pgtypes/bytes.h"

// PostgreSQL's binary numeric, whose digits are in base 10,000, from and to plain decimal text such as -12.50.
namespace varve::pgtypes {

// Of a VARCHAR that holds such text, and is sent as a numeric with just its zeros.
inline constexpr const char* kNumericTextAlias = "numeric_as_text";

void AppendBinaryNumeric(std::string& out, std::string_view decimal);

// A DECIMAL of up to 18 digits, which is written without being made text first.
struct SmallDecimal {
  int64_t unscaled = 0;
  int scale = 0;
};
void AppendBinaryDecimal(std::string& out, SmallDecimal decimal);

// May also return NaN, Infinity or -Infinity.
std::string ReadBinaryNumeric(FieldReader& reader);

// asyncpg sends a float with every digit of its binary fraction. If `decimal` is just that, and has more than `places`,
// this gives the float's shortest form. Any other number stays as it is.
std::string WithShortestFloat(std::string decimal, size_t places);

}  // namespace varve::pgtypes
