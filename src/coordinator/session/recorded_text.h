#pragma once

#include <optional>
#include <string>

#include "coordinator/settings/settings.h"
#include "sql/statement.h"

// What is kept of a statement's text follows from its syntax alone, whether it then succeeds and however it runs.
namespace varve::coordinator {

// Gives the text for sys.queries and sys.query_history, unless that is the statement's own. It lacks the value of a
// setting that is named like a secret or does not exist, since other systems set passwords and keys in that way.
std::optional<std::string> TextWithoutSecret(const sql::Statement& statement, const Settings& settings);

// Gives that text for a statement that is refused before it begins, and may not have been parsed.
std::string TextOfRefused(std::string_view text, const Settings& settings);

// Gives the text for sys.history, which also lacks the rows that an INSERT or a MERGE lists after VALUES.
std::string TextOfCommit(const sql::Statement& statement, const Settings& settings);

}  // namespace varve::coordinator
