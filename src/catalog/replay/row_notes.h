#pragma once

#include <vector>

#include "catalog/files/object_record.h"

// Release 0.4.0 noted in a table's record when it got rows other than those of its objects, when those came to its
// name, and what its restores undid. Its verdicts on ONLY_NEW rest on these notes, so their replay keeps them up.
namespace varve::catalog {

// These are the versions that a restore took back. An empty range stands for a copy of rows into the table.
struct Undone {
  Version after = 0;
  Version through = 0;
};

bool HasOtherRows(const ObjectRecord& record);
// None of the table's other rows came after the version that this returns.
Version LastOtherRows(const ObjectRecord& record);
// Returns the versions of which the table can have no rows, the oldest first.
std::vector<Undone> StillUndone(const ObjectRecord& record);
// Works as ObjectRecord::At does, and also takes the notes back to that version.
ObjectRecord WithNotesAt(const ObjectRecord& record, Version version);

// The commit of `version` brings rows that came no later than `came`.
void NoteOtherRows(ObjectRecord& record, Version came, Version version);
// A rename or a clone brings the table's rows to its name.
void NoteNamed(ObjectRecord& record, Version version);
void NoteUndone(ObjectRecord& record, Undone versions);
// The commit of `version` is about to restore `past` into `record`.
void CarryNotesIntoRestore(ObjectRecord& record, ObjectRecord& past, Version version);

}  // namespace varve::catalog
