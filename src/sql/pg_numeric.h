#pragma once

#include <string>
#include <string_view>

#include "sql/pg_bytes.h"

// PostgreSQL's binary numeric, whose digits are in base 10,000, from and to plain decimal text such as -12.50.
namespace varve::sql {

void AppendBinaryNumeric(std::string& out, std::string_view decimal);
// May also return NaN, Infinity or -Infinity.
std::string ReadBinaryNumeric(FieldReader& reader);

}  // namespace varve::sql
