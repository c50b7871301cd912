#pragma once

#include <string>

#include "catalog/derived/derived_files.h"
#include "sql/derived/summary.pb.h"

// What summaries hold, and which can stand in for which.
namespace varve::sql {

using SummaryKey = pb::Summary::Key;
using SummaryKeys = google::protobuf::RepeatedPtrField<SummaryKey>;
using SummaryLookUp = pb::Summary::LookUp;
using Measure = pb::Summary::Measure;

// A file of cells is worth about so many, and no query of upkeep should make many more at once.
inline constexpr uint64_t kCellsOfFile = 1 << 20;

// Merges and sorts its lists, and drops what follows from the rest.
void Normalize(SummaryKeys& keys);
void Normalize(pb::Summary& summary);

// Null if the column is none.
const SummaryKey* FindKey(const SummaryKeys& keys, catalog::ColumnId column);
// Whether they tell apart all values that `coarse` does.
bool Refines(const SummaryKeys& keys, const SummaryKey& coarse);
// Returns that in which all rows of a group agree, once the needs' `grouped` look-ups are known to find no NULL.
SummaryKeys PinnedOrGrouped(const pb::SummaryNeeds& needs);
bool HasMeasure(const pb::Summary& summary, const Measure& measure);
bool CanCountBySets(const catalog::pb::Column& column);
// Returns the measure that holds the values which a DISTINCT_COUNT counts. Its column must pass CanCountBySets.
Measure AsSet(Measure count);
// Whether the measure is a DISTINCT_COUNT that the summary serves from sets.
bool CountsBySets(const pb::Summary& summary, const Measure& measure);
bool Covers(const pb::Summary& held, const pb::Summary& needed);
// Whether it only tells where each value of one column is: that is its key, and its measures are extremes.
bool IsLocator(const pb::Summary& summary);
// Of one that does not cover the other, as in "it lacks sum(amount)".
std::string DescribeLack(const pb::Summary& held, const pb::Summary& needed, const catalog::TableDefinition& table);
// As in "BY outlet, day: sum(amount)".
std::string Describe(const pb::Summary& summary, const catalog::TableDefinition& table);

// Under which every summary stores the measure, so that a plan need not know which of them it reads.
catalog::ColumnId FieldOf(const Measure& measure);

catalog::pb::DerivedDefinition DefineSummary(pb::Summary summary, const catalog::TableDefinition& table);
pb::Summary SummaryOf(const catalog::pb::DerivedDefinition& definition);
const pb::Summary& SummaryOf(const catalog::DerivedSet& set);
// Returns the columns whose distinct values its cells count. Those of sets are not among them.
std::vector<catalog::ColumnId> CountedColumns(const pb::Summary& summary);

const pb::SummaryFacts& FactsOf(const catalog::DerivedPart& state);
// False if no file of the table reaches that value. It is then that of a deleted row, and must not be kept.
bool MayStillHave(const catalog::Table& table, const pb::SummaryFacts::Greatest& greatest);
// Returns the state's files whose statistics allow a cell that meets the condition.
std::vector<const catalog::pb::DataFile*> CellFilesOf(const catalog::DerivedPart& state,
                                                      const catalog::Predicate& condition);

}  // namespace varve::sql
