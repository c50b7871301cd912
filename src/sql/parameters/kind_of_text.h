#pragma once

#include <optional>
#include <string>

#include "embedded/text_length.h"
#include "sql/bind/bound_query.h"
#include "sql/syntax/parsed_query.h"

namespace varve::sql {

// Whether its operands get a common type, which is also its own or that of its elements.
bool IsChoice(const duckdb::ParsedExpression& expression);

// Whether its first use makes an untyped parameter a bpchar, a varchar or a text. That decides for all its uses whether
// trailing spaces count. Only a bound plan knows which texts are of char(n), so this calls `bind`.
// Empty if that use does not tell.
std::optional<embedded::TextLength> KindOfText(const duckdb::SQLStatement& statement, const std::string& number,
                                               const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind);
// Likewise for an untyped array of texts, by the first of its uses that tells.
std::optional<embedded::TextLength> KindOfElements(const ParsedQuery& query, size_t index,
                                                   const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind);

}  // namespace varve::sql
