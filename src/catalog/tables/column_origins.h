#pragma once

#include <map>
#include <memory>
#include <string>

#include "catalog/snapshot.h"

// The one record of which column continues which. Two definitions have the same column if it has the same origin in
// both, whatever its name and ID are in each, and whichever definitions between them have expired.
//
// A rename keeps a column's origin, and so do UNDROP and RESTORE. CREATE OR REPLACE passes it to the new column of the
// same name. A clone's columns are new, and so are those of a table that is renamed into
// another's place. Within a definition, no two columns have one origin.
namespace varve::catalog {

// From the IDs of one definition to those of another.
using ColumnPairs = std::map<ColumnId, ColumnId>;

ColumnOrigin OriginOf(const TableDefinition& table, ColumnId column);
std::map<ColumnOrigin, const pb::Column*> ColumnsByOrigin(const TableDefinition& table);
// By their names in lower case.
std::map<std::string, ColumnOrigin> OriginsByName(const TableDefinition& table);

// By their origins. Two tables that a transaction has made share none but those that they have inherited.
ColumnPairs SameColumns(const TableDefinition& from, const TableDefinition& to);
// Those that CREATE OR REPLACE continues.
ColumnPairs Namesakes(const TableDefinition& from, const TableDefinition& to);
// Those that RESTORE continues: the same ones, or the namesakes in another table with which `table` shares none.
ColumnPairs RestoredColumns(const TableDefinition& table, const TableDefinition& source);

// The record for a definition whose columns continue those of `from`. What the write of version `now` has made itself
// is in no stored definition, and is left out.
std::shared_ptr<const InheritedColumns> Inherit(const TableDefinition& from, const ColumnPairs& pairs, Version now);
// For one that has the columns of `from` under their IDs.
std::shared_ptr<const InheritedColumns> InheritAll(const TableDefinition& from);
// For `table` once it has been restored from `source`.
std::shared_ptr<const InheritedColumns> InheritRestored(const TableDefinition& table, const TableDefinition& source,
                                                        Version now);

}  // namespace varve::catalog
