#pragma once

#include <span>

#include "catalog/access/protected_names.h"

// Writes of rules 4 to 6 guessed which protected names were only those of backups, and their replay must give 55000
// just where they did. A rebuild moves a table aside, and renames another to its name. Once a protected table had been
// dropped under such a spare name, later rebuilds could move open tables there.
namespace varve::catalog {

// The changes and the tables must outlive the result.
MayTakeName IfSpare(const Tables& tables, std::span<const TableChange> changes, uint32_t rules);

// Call this when the changes have been applied.
void NoteSpareNames(Tables& tables, std::span<const TableChange> changes);

}  // namespace varve::catalog
