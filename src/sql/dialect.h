#pragma once

#include <cstdint>
#include <string_view>

namespace varve::sql {

// Whose meaning a statement has where both accept it. A statement keeps the one that it was parsed in.
enum class Dialect : uint8_t { kDuckDb, kPostgres };

inline constexpr const char* kDialectSetting = "dialect";

constexpr const char* NameOf(Dialect dialect) { return dialect == Dialect::kPostgres ? "postgres" : "duckdb"; }
constexpr Dialect DialectNamed(std::string_view name) {
  return name == NameOf(Dialect::kPostgres) ? Dialect::kPostgres : Dialect::kDuckDb;
}

}  // namespace varve::sql
