#pragma once

#include <vector>

#include "catalog/tables/table_change.h"

// The rules for what a table, view or schema may be like, and the changes to that.
namespace varve::catalog {

const char* KindName(pb::ObjectKind kind);
// Throws 42809 unless the object is of that kind.
void RequireKind(const TableDefinition& object, pb::ObjectKind kind);

void CheckName(const TableName& name, pb::ObjectKind kind);
TableDefinition NewDefinition(TableName name, const pb::Operation::CreateTable& create);

void SetOptions(TableChange& change, const pb::Operation::SetOptions& set);
void SetColumns(TableChange& change, const pb::Operation::SetColumns& set);
void SetKey(TableChange& change, const pb::Key& key);
void SetDerived(TableChange& change, const pb::DerivedDeclaration& declaration);
void SetComment(TableChange& change, const pb::Comment& comment);
void RestoreColumns(TableChange& change, const TableDefinition& source);
// For after RestoreColumns, if the IDs that the table's own options name now mean other columns.
void RestoreOptionsOfColumns(TableChange& change, const TableDefinition& source);
// Otherwise this: what went with the columns that the table lacked `before` comes back with them, where it has room.
void RestoreOptionsOfReturnedColumns(TableChange& change, const std::vector<pb::Column>& before,
                                     const TableDefinition& source);
// After columns were dropped or hidden, so that no sort order, key or declaration names one that the table lacks.
void DropOptionsOfLostColumns(TableDefinition& table);

bool SameColumn(const pb::Column& a, const pb::Column& b);

}  // namespace varve::catalog
