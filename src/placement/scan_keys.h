#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "catalog/write.pb.h"

// Decides which files of a scan one worker should read together, since each further worker costs a small scan more than
// all its rows do. Placement never affects an answer. journal/placement-groups.md has the reasons and figures.
namespace varve::placement {

// Rendezvous hashing finds a worker for this. It is the ID of a data file, or the name of a group.
using Key = uint64_t;

// A group is a range of the leading key of a table or a sorted copy, through all of its files, or a whole summary. Its
// owner caches the row groups that the group's scans read, whoever owns their files.
constexpr bool IsGroup(Key key) { return key >> 63 != 0; }

// A stretch of a leading key's values, where 0 is the lowest of all and 1 the highest.
struct KeyRange {
  double first = 0;
  double last = 1;
};

// Gives the group of a scan that reads only `range`, or 0 if that is wider than two groups. `lineage` names the table
// or derived set, and `groups` is a power of two. When that doubles, the lower half of each group keeps its name.
Key GroupOf(uint64_t lineage, KeyRange range, uint64_t groups);
// Gives the number of groups of a table with so many rows.
uint64_t CountGroups(uint64_t table_rows);
uint64_t CountGroupsOfCopy(uint64_t table_rows);

// What the planner knows of a scan beyond its files.
struct ScanPlace {
  Key group = 0;                 // It is 0 unless the scan reads from one group only.
  uint64_t usual_file_rows = 0;  // The mean of the table's files.
};

// Gives a key for each file, or none if each goes by its own ID.
//
// The files of a scan that has a group go by that. If some are pieces of a sorted copy, then large ones that the copy
// does not cover stay with their owners. In any other scan, loose files, which are far smaller than the rest, follow
// the largest file. So a week's file and the loads of the last seconds ask one worker.
std::vector<Key> KeysOfScan(std::span<const catalog::pb::DataFile* const> files, const ScanPlace& place);

}  // namespace varve::placement
