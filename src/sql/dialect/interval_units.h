#pragma once

#include <string_view>

namespace varve::sql::dialect {

// Throws 0A000 if a result's column ends as interval '2' days does. PostgreSQL takes that for two seconds with the name
// "days", and DuckDB for two days. Anywhere else PostgreSQL refuses it, so DuckDB's meaning holds.
void RefuseUnitsThatNameColumns(std::string_view text);

}  // namespace varve::sql::dialect
