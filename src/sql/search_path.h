#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace varve::sql {

inline constexpr const char* kSearchPathSetting = "search_path";

// Whether the name belongs to the system: sys, the schemas of PostgreSQL's and DuckDB's catalogs, and the names that
// DuckDB would take for a database.
bool IsReservedSchema(std::string_view name);

// The schemas that a value of the setting lists, in order. They need not exist. "$user" names none.
std::vector<std::string> ParseSearchPath(std::string_view setting);

}  // namespace varve::sql
