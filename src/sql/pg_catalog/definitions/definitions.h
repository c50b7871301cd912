#pragma once

#include <duckdb/parser/parsed_data/create_info.hpp>
#include <string>
#include <vector>

namespace varve::sql::pg {

inline constexpr const char* kCatalogSchema = "pg_catalog";
inline constexpr const char* kInformationSchema = "information_schema";

// The catalogs' views and macros, with the columns of PostgreSQL 16.
const std::vector<duckdb::unique_ptr<duckdb::CreateInfo>>& Definitions();
// Whether pg_catalog has a table of this name.
bool IsCatalogTable(const std::string& name);

}  // namespace varve::sql::pg
