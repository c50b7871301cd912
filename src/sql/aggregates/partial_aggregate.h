#pragma once

#include <duckdb/planner/binder.hpp>
#include <duckdb/planner/operator/logical_aggregate.hpp>

#include <optional>

#include "sql/logical/partitioning.h"
#include "sql/wire/fragment_plan.pb.h"

// An aggregate in two halves: one that shrinks any part of its input, and one that merges what the parts give.
namespace varve::sql {

// What the parts do for a DISTINCT aggregate.
enum class Distincts {
  kAsGroups,  // They group by its arguments too.
  kAsSets,    // Likewise, but for a count they send the set if one thread can unite those, and a quantile's values.
  kAsParts,   // For a count they send the set, however large, in parts.
  kDisjoint,  // They compute it, because no two of them share an argument.
};

// The first half, with what its fragment's plan says of it.
class PartialAggregate : public duckdb::LogicalAggregate {
 public:
  using LogicalAggregate::LogicalAggregate;

  std::optional<pb::WholeScan> whole_scan;
  std::optional<pb::LeaderLists> leader_lists;
  std::vector<uint32_t> repeating_columns;
};

// What the parts would group by beside the aggregate's own groups. Nothing if it needs all its rows in one place.
std::optional<Keys> FindExtraGroups(duckdb::ClientContext& context, duckdb::LogicalAggregate& aggregate,
                                    Distincts distincts);

// Whether the merge is right also if a part gives a result for a group in which it has no row.
bool ToleratesEmptyParts(const duckdb::LogicalAggregate& aggregate);

// Puts the first half under `aggregate`, and makes that the second. FindExtraGroups must have allowed it.
// `part_bits` is for kAsParts, and its last group must then be a UINTEGER for the part's number.
PartialAggregate& AddPartialAggregate(duckdb::Binder& binder, duckdb::LogicalAggregate& aggregate, Distincts distincts,
                                      int part_bits = 0);

// Puts a merge under the second half `merge`, which then only adds up counts where it had united sets. So equal values
// must meet in the new one.
void AddEarlierMerge(duckdb::Binder& binder, duckdb::LogicalAggregate& merge);

}  // namespace varve::sql
