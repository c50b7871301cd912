#pragma once

#include <map>
#include <string>

#include "catalog/predicate.h"
#include "embedded/integer_set.h"
#include "sql/region.pb.h"
#include "sql/summary/definitions.h"

// A *region* is a part of a file that is told by the values of some columns. Where a summary's cells do not hold, a
// query reads the table's rows inside a region, and the cells outside it.
namespace varve::sql {

using IntegerSet = embedded::IntegerSet;

// Unlike IntegerSet::Add, this takes ranges in any order. A set of many ranges becomes one that encloses them.
void Include(IntegerSet& set, IntegerSet::Range range);
// A set with kNoInteger stands for all rows, since no region can have NULL.
bool IsEverywhere(const IntegerSet& set);

void AddSet(pb::Region& region, const catalog::pb::Column& column, const IntegerSet& set);
// Returns the region of a state's tail, as far as that was loaded after the version.
pb::Region RegionOfTail(const catalog::pb::StateName& state, catalog::Version after = 0);
// Gives SQL that tests whether a row of `facts` is in that tail. Rows that are not committed yet are.
std::string TailText(const catalog::pb::StateName& state);
// Returns the condition that rows inside the region meet.
catalog::Predicate ToPredicate(const pb::Region& region);

// Gives SQL that tests whether the value lies in the set, which must not be empty.
std::string WithinText(const std::string& value, const duckdb::LogicalType& type, const IntegerSet& set);

// Returns where the counted values span that key, by the facts. It is empty if they do so nowhere.
IntegerSet SpreadOf(const pb::SummaryFacts& facts, catalog::ColumnId counted, catalog::ColumnId key);
void SetSpread(pb::SummaryFacts& facts, catalog::ColumnId counted, catalog::ColumnId key, const IntegerSet& ranges);

// Returns the column of the key by which the summary's regions for distinct counts go, or 0 if none is fit. A time is
// best, since most queries read only some times.
catalog::ColumnId EnclosingColumn(const pb::Summary& summary, const catalog::TableDefinition& table);
// Returns the smallest range of that column which has both integers, and divides no class of such a key.
IntegerSet::Range Enclosing(int64_t least, int64_t greatest, const duckdb::LogicalType& type);

}  // namespace varve::sql
