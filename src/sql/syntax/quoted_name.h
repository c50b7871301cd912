#pragma once

#include <string>

namespace varve::sql {

// As quote_ident gives it: a keyword gets quotes only if PostgreSQL or DuckDB reserves it somewhere. Tools compare the
// result with plain names.
std::string QuotedName(const std::string& name);
// The other way: without its quotes, or else in lowercase.
std::string FoldedName(const std::string& written);

}  // namespace varve::sql
