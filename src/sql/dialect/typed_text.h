#pragma once

#include <duckdb/planner/expression/bound_constant_expression.hpp>

#include <map>
#include <string>

#include "embedded/text_length.h"
#include "sql/dialect/binding.h"
#include "sql/dialect/syntax.h"

// To DuckDB, text, varchar and bpchar are one type, and every constant of it is a literal that adapts to its use. They
// differ where trailing spaces meet a char(n), so constants, parameters and the elements of arrays are told apart here.
namespace varve::sql::dialect {

// A varchar that the binder still takes for a literal, since drivers declare any string as one.
class TypedText : public duckdb::BoundConstantExpression {
 public:
  TypedText(duckdb::Value text, embedded::TextLength length)
      : BoundConstantExpression(std::move(text)), length(length) {}
  duckdb::unique_ptr<duckdb::Expression> Copy() const override;

  const embedded::TextLength length;
};

// Says that a text, or each element of an array of them, has that type. It cuts nothing.
Syntax WithTextType(Syntax value, embedded::TextLength length);
Bound BindFit(duckdb::ClientContext& connection, Bound value, embedded::TextLength length);
bool HasTextType(Syntax& array);
// Of an array, any element may.
bool EndsWithSpace(const duckdb::Value& value);

// By their numbers: the parameters whose texts must not be taken for literals.
using TextParameters = std::map<std::string, embedded::TextLength>;

// Makes each mean what a cast to its type means. The statement must have been through the rules.
void TypeTextParameters(duckdb::SQLStatement& statement, const TextParameters& parameters);

}  // namespace varve::sql::dialect
