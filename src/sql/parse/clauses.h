#pragma once

#include <optional>
#include <string>

#include "sql/statement.h"

// Clauses that change only where a query's rows go, and so are read by those who deliver them.
namespace varve::sql {

// Of a CopyOut: its 's3://...', or nothing for STDOUT.
std::optional<std::string> CopyDestination(const Statement& copy);
// Of a DeclareCursor.
bool IsWithHold(const Statement& declare);

}  // namespace varve::sql
