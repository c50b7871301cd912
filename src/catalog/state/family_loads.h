#pragma once

#include "catalog/files/lapsed_objects.h"
#include "catalog/state/state.h"

// Brings together what the state knows of a family's loads: its names, its tables' records, and its lapsed objects.
namespace varve::catalog {

// Works as Snapshot::LoadsOfFamily does. The records are those of the version `at`, and all else is the newest.
FamilyLoads LoadsOfFamily(const State& state, const TableName& name, TableId except, Version at);

// The commit's tables and their records must already be in the state.
void ApplyFamilyChanges(State& state, const FamilyChanges& changes);

// Turns what earlier releases remembered of dropped, renamed and restored tables into lapsed objects.
void CarryOverOldRecords(State& state);

}  // namespace varve::catalog
