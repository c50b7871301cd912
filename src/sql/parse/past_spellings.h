#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "sql/syntax/tokens.h"

// DuckDB's parser knows only AT (VERSION => ...) and AT (TIMESTAMP => ...), so the other ways of naming the past are
// respelled as those before it sees them.
namespace varve::sql {

// Gives an expression that VersionOf takes for the tag with that name, and never for a version's number.
std::string TagExpression(std::string_view name);

// Respells AT (TAG => ...), FOR VERSION AS OF and FOR TIMESTAMP AS OF. It gives nothing if the statement has none.
std::optional<std::string> WithPlainAtClauses(std::span<const Token> tokens, std::string_view text);

}  // namespace varve::sql
