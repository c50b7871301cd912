#pragma once

#include "sql/bind/bound_query.h"
#include "sql/syntax/parsed_query.h"

namespace varve::sql {

// Changes the result so that an export can write each bare numeric with the zeros that it has as text.
void KeepPlacesInExport(BoundQuery& query, const ParsedQuery::Exported& exported);

}  // namespace varve::sql
