#pragma once

#include "sql/parameters/signature.h"

namespace varve::sql {

// Like InferSignature, for a client that asks. asyncpg silently cuts a fraction that it is told to send as an integer,
// so an operand that may be one is numeric.
Signature SignatureToDescribe(duckdb::ClientContext& connection, const ParsedQuery& query,
                              std::span<const pgtypes::TypeOid> declared);

}  // namespace varve::sql
