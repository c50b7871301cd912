#pragma once

#include <set>
#include <vector>

#include "catalog/replay/earlier_tables.h"
#include "catalog/tables/tables.h"

// Reads what releases up to 0.4.0 stored of loaded objects, for the upgrade to the rule of lapsed_objects.h.
namespace varve::catalog {

// Release 0.3.0 left no record with a name, but it kept those of its tables, and which names they had.
std::shared_ptr<const EarlierTables> EarlierTablesAtUpgrade(const Tables& tables, const ObjectRecords& records,
                                                            Version version, uint32_t rules);

// These names were joined by renames, and these objects have left a record under one of them.
struct OldFamily {
  std::set<NameKey> names;
  std::vector<ObjectRecord::Entry> entries;  // They are as ObjectRecord::FirstLoads gives them.
};

std::vector<OldFamily> OldFamilies(const EarlierTables& earlier, const Tables& tables, const ObjectRecords& records);

// Lets each empty table that 0.4.0 took for unwritten pass for a new one.
void NoteUnwrittenTables(const Tables& tables, ObjectRecords& records, Version version);

}  // namespace varve::catalog
