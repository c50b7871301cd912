#pragma once

#include <functional>
#include <span>

#include "catalog/tables/tables.h"

// Grants on a schema cover whichever table has a name, so a swap would open all rows to those whom policies bound. A
// name is therefore protected while the last table that had it has row security. A view leaves that as it was.
namespace varve::catalog {

bool IsProtected(const TableDefinition& table);

// Returns the last of the namings that was not a view's, or null.
const Tables::Naming* LastOfTable(const Tables& tables, std::span<const Tables::Naming> namings, Version newest);
// Whether the table had row security both when it gave the name up and at its last, as far as those versions are kept.
bool WasProtectedAs(const Tables& tables, const Tables::Naming& naming, Version newest);

// Whether the changed table may take the protected name. `last` is the naming that protects it.
using MayTakeName = std::function<bool(const TableChange& change, const Tables::Naming& last)>;

// A table that was opened by DISABLE ROW LEVEL SECURITY may take a name that an earlier commit freed. So dbt can move
// it to the name of its protected backups.
MayTakeName IfOpenedAndFree(const Tables& tables);

// Throws 55000 if the changes give a protected name to a table without row security, unless they say DISABLE for
// either table, or `may_take` allows it. A table that is created under a name that an earlier commit freed is a new
// one, and is let through.
void CheckProtectedNames(const Tables& tables, std::span<const TableChange> changes, Version newest,
                         const MayTakeName& may_take);

}  // namespace varve::catalog
