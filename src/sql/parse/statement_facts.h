#pragma once

#include <span>

#include "pgtypes/values.h"
#include "sql/statement.h"

// What both the protocol and a session must know of a statement before it runs.
namespace varve::sql {

// The query whose parameters are the statement's, or null.
const Query* QueryOf(const Statement& statement);
// Only such a statement is accepted in a transaction that has failed.
bool CommitsOrRollsBack(const Statement& statement);

// The highest $n in its text.
size_t CountParameters(const Statement& statement);
// Throws 42P18 for a parameter that has neither a declared type nor a place in the text, as $2 in `IN ($1, $3)`.
// Its value would be dropped, which the client cannot have meant.
void RefuseUnusedParameters(const Statement& statement, std::span<const pgtypes::TypeOid> declared_types);
// Whether its tables and columns are known only once it runs, as with a parameter in AT or a PIVOT without a list.
bool FindsColumnsAsItRuns(const Query& query);
// Whether a parameter's value could decide which names exist, as in query_table($1) or from_json(details, $1).
// It is true for any parameter in the arguments of a function or in a subscript. It may have to parse the text.
bool MayTakeNamesFromParameters(const Query& query);

}  // namespace varve::sql
