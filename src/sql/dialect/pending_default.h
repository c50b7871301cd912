#pragma once

#include <string>

#include "catalog/write.pb.h"

namespace duckdb {
class ParsedExpression;
}

// The dialect's casts need a binder, so the parser leaves a constant default as SQL in default_expression. Such a
// default is pending, and must go through SettleDefault before the catalog gets its column.
namespace varve::sql::dialect {

// Of a constant, in any number of casts. False, with nothing set, if the dialect adds nothing to its meaning.
bool SetPendingDefault(catalog::pb::Column& column, const duckdb::ParsedExpression& constant);
bool HasPendingDefault(const catalog::pb::Column& column);
// In PostgreSQL's dialect.
std::string QueryOfPendingDefault(const catalog::pb::Column& column);

}  // namespace varve::sql::dialect
