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
// In quotes, if SET would otherwise not read it back.
std::string AsItemOfSearchPath(std::string_view schema);

// The session's schema for temporary tables; empty until it has one.
std::string TemporarySchemaOf(const std::map<std::string, std::string>& settings);
// The schemas of the setting, and that one if there is one: just before "pg_temp", or else first. "pg_temp" holds
// nothing itself, but says that new objects may go there.
std::vector<std::string> SearchPathOf(const SettingValues& settings, const ClientFacts& client);

}  // namespace varve::sql
