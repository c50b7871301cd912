#pragma once

#include <duckdb/planner/expression/bound_aggregate_expression.hpp>

#include <optional>

#include "sql/wire/fragment_plan.pb.h"
#include "sql/wire/set_encoding.h"

// count(DISTINCT x) by sets. Grouping by x on the workers barely shrinks their input, and every row is then hashed
// twice more; sets are small to send and cheap to unite, above all those of integers with known bounds.
namespace varve::sql {

// The values that `argument` can take over the rows of `input`, if tables' statistics allow fewer than 2^32 of them.
// Otherwise a domain of size 0, which stands for any value, if its type has hash sets. Else nothing.
std::optional<pb::IntegerDomain> FindDomain(duckdb::ClientContext& context, const duckdb::Expression& argument,
                                            duckdb::LogicalOperator& input);
// Whether one thread is sure to hold the hash sets of an argument of that type.
bool HashSetsFit(duckdb::ClientContext& context, const duckdb::LogicalType& type, duckdb::LogicalOperator& input);
[[noreturn]] void ThrowOutsideDomain();
// Throws unless the bounded domain has both, which are members of stored sets.
void RequireWithin(const pb::IntegerDomain& domain, int64_t least, int64_t greatest);

// Adds the first `count` of `values`, none of which is NULL, to the hash set that `writer` is writing.
void WriteHashedValues(duckdb::Vector& values, size_t count, SetWriter& writer);

// Turns a count into the aggregate that returns the set of its argument's values as a BLOB. A second argument has
// stored sets, whose members count as values too.
void CollectDistinctValues(duckdb::BoundAggregateExpression& count, const pb::IntegerDomain& domain);
// Turns a count into the aggregate that unites such sets and returns the size.
void CountDistinctValues(duckdb::BoundAggregateExpression& count, const pb::IntegerDomain& domain);
// Returns what ends such a merge with the united set in place of its size. The collector's own end would not do, since
// the two keep their sets in different ways.
duckdb::aggregate_finalize_t EncodingOfUnion(const duckdb::LogicalType& type, const pb::IntegerDomain& domain);

}  // namespace varve::sql
