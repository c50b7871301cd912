#pragma once

#include <duckdb.hpp>

#include <optional>
#include <span>
#include <string>

namespace varve::load {

// This decides which of a table's columns, or of a struct's fields, a name in a file means. It is the one that differs
// at most in the case of ASCII letters, or else the only one that differs just in letter case.
std::optional<size_t> FindName(const std::string& name, std::span<const std::string> names);

// This finds a field in the same way. A type that is no struct has none.
std::optional<size_t> FindField(const std::string& name, const duckdb::LogicalType& type);

}  // namespace varve::load
