#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/client_facts.h"

namespace varve::sql {

inline constexpr const char* kSearchPathSetting = "search_path";
inline constexpr const char* kTemporarySchemaSetting = "varve.temporary_schema";

// Whether the name belongs to the system: sys, the schemas of PostgreSQL's and DuckDB's catalogs, and the names that
// DuckDB would take for a database.
bool IsReservedSchema(std::string_view name);

// The schemas that a value of the setting lists, in order. They need not exist. "$user" names none.
std::vector<std::string> ParseSearchPath(std::string_view setting);

// The session's schema for temporary tables; empty until it has one.
std::string TemporarySchemaOf(const std::map<std::string, std::string>& settings);
// That, if there is one, and then the schemas of the setting.
std::vector<std::string> SearchPathOf(const SettingValues& settings, const ClientFacts& client);

}  // namespace varve::sql
