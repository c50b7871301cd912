#pragma once

#include <duckdb.hpp>

#include <expected>
#include <string>
#include <vector>

#include "load/values/value_form.h"

// DuckDB's reader gives INT96, nanoseconds and decimals of over 38 digits as they are stored, and knows nothing of old
// calendars or durations. These give such leaves their values.
namespace varve::load {

// Of a column that cannot keep its scale; it leaves room for later loads either side of the point.
inline constexpr size_t kUsualPlaces = 9;

// Whether `element` is a struct of one field, and `place` could hold only that field.
bool IsWantedAsItsField(const duckdb::LogicalType& element, const duckdb::LogicalType& place);

// `stored` with each leaf that is not plain in the type that `wanted` has in its place. Otherwise why one would change,
// as the end of a sentence about it.
std::expected<duckdb::Vector, std::string> ReadLeaves(duckdb::ClientContext& context, duckdb::Vector& stored,
                                                      duckdb::idx_t count, const ValueForm& form,
                                                      const duckdb::LogicalType& wanted);

// Finds the type of a new table's column.
class LeafSurvey {
 public:
  explicit LeafSurvey(ValueForm form) : form_(std::move(form)), needs_(form_.leaves.size()) {}

  bool needs_values() const;
  // Whether its type may not hold a time's nanoseconds, or its year.
  bool may_lose() const;
  void Add(duckdb::Vector& stored, duckdb::idx_t count);
  duckdb::LogicalType TypeFor(const duckdb::LogicalType& stored) const;

 private:
  struct Needs {
    bool nanoseconds = false;
    bool raw_units = false;  // Of durations that no interval holds.
    size_t whole_digits = 0;
    size_t places = 0;
  };

  duckdb::LogicalType TypeFor(const duckdb::LogicalType& stored, size_t& next_leaf) const;

  const ValueForm form_;
  std::vector<Needs> needs_;
};

}  // namespace varve::load
