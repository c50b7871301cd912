#pragma once

#include <string_view>

#include "pgwire/backend.h"

// A *control statement* changes only its own connection or transaction. All other statements do *work*.
//
// Drivers and poolers send control statements ahead of their users' statements, and count on their success: after a
// BEGIN that failed, a DELETE would commit by itself. So none is ever canceled, timed out or refused for load.
namespace varve::pgwire {

// This is the one list of them. A COMMIT is among them if it has nothing to write.
bool IsControl(const sql::Statement& statement, const Session& session);
// Whether a control statement must ask the catalog, which may take long.
bool MayBlock(const sql::Statement& control);
// Guesses, without parsing it, whether a text is short and begins with a control statement. The guess only chooses the
// thread that parses it.
bool LooksLikeControl(std::string_view text);

// Gives the text from its first token on.
std::string_view AfterLeadingComments(std::string_view text);

}  // namespace varve::pgwire
