#pragma once

#include <duckdb/common/types/vector.hpp>

#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace varve::pgtypes {

// The same nesting, of VARCHARs.
duckdb::LogicalType WithTextLeaves(const duckdb::LogicalType& type);

// Another text for a scalar of that type, if the cast needs one.
using RespellLeaf = std::function<std::optional<std::string>(std::string_view text, const duckdb::LogicalType& type)>;

// Takes the text of a list, array, struct or map apart by the grammar that it is in: PostgreSQL's, JSON or DuckDB's.
// Puts its scalars, as texts to be cast, into a row of `leaves`, a flat vector of that nesting. Bytes come in
// DuckDB's spelling. Throws 22P02.
void ReadNestedText(std::string_view text, const duckdb::LogicalType& type, const RespellLeaf& respell,
                    duckdb::Vector& leaves, duckdb::idx_t row);

// DuckDB's \x00\xFF for PostgreSQL's \x00ff, which it would read as a zero and two letters. Empty for any other text.
std::optional<std::string> FromPostgresBytes(std::string_view text);
// Likewise, but also from PostgreSQL's other format, whose only escapes are \000 to \377 and a doubled backslash.
std::optional<std::string> FromHexOrOctalBytes(std::string_view text);

// Nested values with texts in place of their bytes, which are spelled so that PostgreSQL's cannot be meant.
duckdb::Vector WithBytesAsText(duckdb::Vector& values, duckdb::idx_t count);

}  // namespace varve::pgtypes
