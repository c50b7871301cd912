#pragma once

#include <duckdb/planner/expression_iterator.hpp>

#include <set>
#include <string_view>

#include "catalog/write.pb.h"
#include "sql/dialect/column_facts.h"

namespace varve::sql::dialect {

// How a number's places in PostgreSQL relate to those of its type here. With nothing set, they are the same.
struct Places {
  Places operator|(Places other) const {
    return {vary || other.vary, are_of_value || other.are_of_value, zero_lacks_them || other.zero_lacks_them,
            are_lost || other.are_lost};
  }
  bool operator==(const Places&) const = default;
  // Whether the text of its type is PostgreSQL's.
  bool are_shown() const { return !vary && !zero_lacks_them && !are_lost; }

  bool vary = false;             // They must be computed for each row.
  bool are_of_value = false;     // It has no zeros at its end.
  bool zero_lacks_them = false;  // As in coalesce(amount, 0). That shows in text, but changes no rounding.
  bool are_lost = false;         // It comes from a column with an inferred scale, or from a float.
};

class PlaceFinder : public ColumnFacts<Places> {
 public:
  // Also of the numbers inside an array, a row or a document.
  Places Of(const duckdb::Expression& value) const override;

 private:
  Places OfStored(const duckdb::LogicalType& type) const override;
  Facts OfScan(duckdb::LogicalGet& scan) const override;
  Places OfEither(Places one, Places other) const override;
  Places OfSteady(const duckdb::Expression& value) const;
  Places OfOperands(const duckdb::Expression& value) const;
  Places OfArithmetic(const duckdb::Expression& number) const;
  bool IsStored(const duckdb::Expression& value) const;

  mutable std::set<duckdb::idx_t> scans_;
};

// Null unless the scan reads a table, and has a listed column at that place of its result.
const catalog::pb::Column* TableColumnAt(duckdb::LogicalGet& scan, size_t place);
// Of the function, aggregate or window aggregate, as it is written. Empty for other expressions.
std::string_view NameOf(const duckdb::Expression& expression);
bool Calls(const duckdb::Expression& expression, std::initializer_list<std::string_view> names);
// Of a constant, also under casts.
bool IsZero(const duckdb::Expression& value);
bool IsVariance(const duckdb::Expression& expression);
// Whether it gives all rows the places of its type, as round does.
bool FixesPlaces(const duckdb::Expression& number);
// Of a number in quotes that only took the type of its neighbours.
std::optional<int> PlacesInQuotes(const duckdb::Expression& number);
bool HasDocuments(const duckdb::LogicalType& type);
// Looks through the casts that only gave it the type of its neighbours.
const duckdb::Expression& AsWritten(const duckdb::Expression& number);

bool AnyOperand(const duckdb::Expression& expression, const auto& test) {
  bool found = false;
  duckdb::ExpressionIterator::EnumerateChildren(
      expression, [&](const duckdb::Expression& operand) { found = found || test(operand); });
  return found;
}

}  // namespace varve::sql::dialect
