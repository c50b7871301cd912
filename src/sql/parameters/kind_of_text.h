#pragma once

#include <map>
#include <optional>
#include <set>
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

// An entry without a value means that the array's first use could not be examined.
using KindsByIndex = std::map<size_t, std::optional<embedded::TextLength>>;

// Likewise for each of those untyped arrays of texts, by the first of its uses that tells. It binds at most twice.
KindsByIndex KindsOfElements(const ParsedQuery& query, const std::set<size_t>& arrays,
                             const std::function<BoundQuery(const duckdb::SQLStatement&)>& bind);

}  // namespace varve::sql
