#pragma once

#include <optional>
#include <string>

#include "embedded/text_length.h"
#include "sql/bind/bound_query.h"

namespace varve::sql {

// Whether an untyped parameter of text is a bpchar or a text, if its first use is a comparison. That decides for all
// its uses whether its trailing spaces count. Only a bound plan knows which texts are of char(n), so this calls `bind`.
std::optional<embedded::TextLength> TypeOfComparedText(
    const duckdb::SQLStatement& statement, const std::string& number,
    const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind);

}  // namespace varve::sql
