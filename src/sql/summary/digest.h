#pragma once

#include <duckdb/common/types/value.hpp>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/summary/queries.h"

// A digest names the class of each *member* of a look-up: each value for which it finds a row. It is the exclusive or
// of its members' entries, so it can be computed in pieces, and two digests that differ in few members tell which.
namespace varve::sql {

// Of no members, for keys of that type.
std::string EmptyDigest(const duckdb::LogicalType& key);
// Gives the numbers for AddToDigest. Adding them again takes them out.
std::string DigestQuery(const SummaryLookUp& look_up, const duckdb::LogicalType& key, const TableText& table_text);
void AddToDigest(std::string& digest, std::span<const duckdb::Value> numbers);

struct MovedMembers {
  std::vector<int64_t> members;  // Ascending. Dates are days since 1970.
  std::vector<int64_t> classes;  // The hashes of those that they left or joined.
  bool are_in_both = true;       // None of them was added or removed.
};
// Empty if they are more than about 30, or unless they and the column that looks them up are both integers or dates.
std::optional<MovedMembers> CompareDigests(std::string_view one, std::string_view other,
                                           const duckdb::LogicalType& column);
// Gives the members of those classes.
std::string MembersQuery(const SummaryLookUp& look_up, const TableText& table_text, std::span<const int64_t> classes);

// Whether its values can be listed as 64-bit integers, as a region's are.
bool IsIntegerOrDate(const duckdb::LogicalType& type);
// Gives that integer, or NULL for an infinite date.
std::string IntegerText(const std::string& value, const duckdb::LogicalType& type);
// Tests whether the value is one of those.
std::string AmongText(const std::string& value, const duckdb::LogicalType& type, std::span<const int64_t> integers);

}  // namespace varve::sql
