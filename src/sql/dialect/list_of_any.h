#pragma once

namespace varve::sql::dialect {

// By this alias the binder knows the array of x = ANY(array). An unnest with it takes a NULL array for one NULL, and
// the items of an IN whose last has it keep their type.
inline constexpr const char* kListOfAny = "__list_of_any";

}  // namespace varve::sql::dialect
