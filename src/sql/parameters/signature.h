#pragma once

#include <duckdb/main/client_context.hpp>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "pgtypes/values.h"
#include "sql/bind/bound_query.h"
#include "sql/syntax/parsed_query.h"

namespace varve::sql {

// What a query takes and gives, as far as that can be told without its parameters' values.
struct Signature {
  struct Parameter {
    std::optional<duckdb::LogicalType> type;  // Empty for text, which is bound like a string literal.
    bool is_operand = false;                  // A function chose the type, and may take another, as * takes 0.4.
  };

  std::vector<Parameter> parameters;
  duckdb::vector<std::string> names;
  duckdb::vector<duckdb::LogicalType> types;
  // The calls whose answers differ between an integer and the same number as a decimal. Counted if there are
  // parameters.
  size_t whole_divisions = 0;
  size_t decimal_medians = 0;
};

// `declared` may be shorter than the query's parameters, or longer. Throws what binding the query does.
// `versions` has the values of the query's version_parameters; without them, the present stands in for the past.
Signature InferSignature(duckdb::ClientContext& connection, const ParsedQuery& query,
                         std::span<const pgtypes::TypeOid> declared, const ParameterValues& versions = {});

}  // namespace varve::sql
