#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "embedded/text_length.h"
#include "pgtypes/values.h"
#include "sql/bind/bound_query.h"
#include "sql/syntax/parsed_query.h"

namespace varve::sql {

inline constexpr std::string_view kInconsistentParameter = "42P08";

// What a query takes and gives, as far as that can be told without its parameters' values.
struct Signature {
  struct Parameter {
    std::optional<duckdb::LogicalType> type;  // Empty for text, which is bound like a string literal.
    // Its type is an integer, but a fraction would do too. It is described as numeric, or clients would cut one.
    bool takes_fraction = false;
    size_t written_uses = 0;
    size_t compared_uses = 0;  // Of those, the ones that are a whole side of a comparison.
    // As in SET day = $1, seen = $1, which PostgreSQL refuses. Each use reads the text, so that none gets less.
    bool is_stored_in_two_types = false;
    // Of an untyped array of texts, in a statement that may have a char. It is described so, since some drivers go on
    // to declare what they were told.
    std::optional<embedded::TextLength> kind_of_elements;
    bool has_doubtful_kind = false;  // Its first use decides that kind, but could not be examined.

    pgtypes::TypeOid oid() const;  // What a client is told.
  };

  std::vector<Parameter> parameters;
  bool may_have_char = false;
  // The texts whose type may decide whether a char keeps its padding, as in coalesce($1, c).
  std::set<size_t> chosen_beside_char;
  duckdb::vector<std::string> names;
  duckdb::vector<duckdb::LogicalType> types;  // If every parameter that takes a fraction has one.
};

// Empty if it is open. In DuckDB's dialect jsonb is JSON, which is what its functions know.
std::optional<duckdb::LogicalType> DeclaredType(pgtypes::TypeOid declared, Dialect dialect);

// `declared` may be shorter than the query's parameters, or longer. Throws what binding the query does.
// `versions` has the values of the query's version_parameters; without them, the present stands in for the past.
Signature InferSignature(duckdb::ClientContext& connection, const ParsedQuery& query,
                         std::span<const pgtypes::TypeOid> declared, const ParameterValues& versions = {});

}  // namespace varve::sql
