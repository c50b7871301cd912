#pragma once

#include "sql/dialect/rules.h"

// Calls of the functions that compute in decimal.h's way. SQL cannot name them, since the caller chooses their type.
namespace varve::sql::dialect {

duckdb::ScalarFunction DefineForPlans(const char* name, size_t operands, duckdb::scalar_function_t compute,
                                      const duckdb::LogicalType& result = duckdb::LogicalTypeId::DECIMAL);

// Ends the names by which a summary's SQL asks for a product or quotient: (left, right, places).
constexpr const char* kToPlaces = "_to_places";

// Each gives a DECIMAL(38, places).
Bound BindProduct(Bound left, Bound right, int places);
Bound BindQuotient(Bound dividend, Bound divisor, int places);
Bound BindNumericOfFloat(Bound number, int places);

// A root, power or logarithm, by its written name. Null unless the arguments are exact numbers, and for a constant
// that no decimal holds.
Bound BindPower(duckdb::ClientContext& connection, std::string_view name, Arguments& arguments);

// As a cast to numeric without a precision: a constant keeps the places that it has.
Bound BindNumericOfFloat(duckdb::ClientContext& connection, Bound number);

// Whether its result has no fewer places than its operands: a quotient, root, power or logarithm.
bool RoundsByPlaces(std::string_view function);

// Workers find them by name.
void AddNumericCalls(Rules& rules);

}  // namespace varve::sql::dialect
