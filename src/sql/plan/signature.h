#pragma once

#include <duckdb/main/client_context.hpp>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pgtypes/values.h"
#include "sql/parse/parsed_query.h"

namespace varve::sql {

// What a query takes and gives, as far as that can be told without its parameters' values.
struct Signature {
  std::vector<std::optional<duckdb::LogicalType>> parameters;  // Empty for text, which is bound like a string literal.
  duckdb::vector<std::string> names;
  duckdb::vector<duckdb::LogicalType> types;
};

// `declared` may be shorter than the query's parameters, or longer. Throws what binding the query does.
Signature InferSignature(duckdb::ClientContext& connection, const ParsedQuery& query,
                         std::span<const pgtypes::TypeOid> declared);

}  // namespace varve::sql
