#pragma once

#include <duckdb/common/types.hpp>
#include <duckdb/main/database.hpp>

#include <string>
#include <string_view>

// PostgreSQL's jsonb. A value is held as the text that PostgreSQL would write for it, which each cast to the type
// makes. Values compare by a key of their own, since 1.0 equals 1.
namespace varve::embedded {

duckdb::LogicalType JsonbType();
bool IsJsonb(const duckdb::LogicalType& type);

// Throws 22P02 unless it is JSON.
std::string AsJsonb(std::string_view text);

void InstallJsonb(duckdb::DatabaseInstance& database);

}  // namespace varve::embedded
