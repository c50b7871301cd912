#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>
#include <span>
#include <vector>

#include "catalog/access/rights.h"
#include "catalog/state/catalog.h"

// These functions decide what VACUUM ... RETAIN takes. They read a copy of the catalog, and do no I/O.
namespace varve::coordinator {

using DataFiles = absl::flat_hash_set<catalog::FileId>;

// An Erasure names the tables whose past one VACUUM expires: the table that has the name, every dropped table that has
// had it, and those that these have replaced or brought back. It never has a second live table, nor one that a second
// live table has replaced or brought back.
//
// After dbt has rebuilt `customers` twice, those are today's table and the two that were dropped as
// `customers__dbt_backup`.
struct Erasure {
  catalog::TableName name;
  catalog::TableId live = 0;  // It is 0 if the name is free, or a view has it.
  std::set<catalog::TableId> tables;
  // This is the last version that had deleted or changed a row of the live table when the VACUUM began.
  catalog::Version rows_revised = 0;
};

// `candidates` are what the name may mean by the search path. Throws 42P01, or 42809 for a view that follows no table.
Erasure FindErasure(const catalog::Catalog& catalog, std::span<const catalog::TableName> candidates);

// Gives those of its tables that have a readable version. Throws 42501 unless the user has ADMIN on each of them.
std::vector<catalog::TableId> TablesToExpire(const catalog::Catalog& catalog, const Erasure& erasure,
                                             const catalog::Rights& rights);

// A summary's masked cells still hold deleted values. Folding takes them out for less than a new build costs.
enum class MaskedCells : uint8_t { kAreStale, kWillBeFolded };

// Gives the parts of the tables' sorted copies and summaries that may hold a deleted row, since no live table has the
// rows that they were made from. What was deleted after the VACUUM had begun does not count. The erased table counts as
// if it had lost the files in `outgoing`. The parts of another live table are left to its own VACUUM.
std::vector<uint64_t> StaleParts(const catalog::Catalog& catalog, const Erasure& erasure, MaskedCells masks,
                                 const DataFiles& outgoing = {});

// Gives a table's definition of today, or its last one. It is null if that is forgotten, or for a view or schema.
std::shared_ptr<const catalog::TableDefinition> LastDefinitionOfTable(const catalog::Catalog& catalog,
                                                                      catalog::TableId id);

}  // namespace varve::coordinator
