#pragma once

#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "load/sources/source_file.h"

namespace varve::load {

// For each of the table's columns, its value in a row of the ScanSql of files that share a layout. One that they lack
// is NULL. Throws 42703 for a column that the table lacks.
std::vector<std::string> ValuesSql(std::span<const SourceFile> files, const std::vector<catalog::pb::Column>& columns);

// Queries for those values of all the files' rows, one for each layout.
std::vector<std::string> SelectSql(const std::vector<SourceFile>& files,
                                   const std::vector<catalog::pb::Column>& columns);

// Names the columns and struct fields that files lack, and those that are left out.
void NoticeUnmatched(const std::vector<SourceFile>& files, const std::vector<catalog::pb::Column>& columns,
                     const Notify& notify);

// Whether every value that the files have for the column can be loaded into it.
bool AllValuesFit(LoadSession& session, const std::vector<SourceFile>& files, const catalog::pb::Column& column);

// Reads the file, and makes later scans pass over the rows that cannot be loaded. Then checks the others' points.
void SetAsideBadRows(LoadSession& session, SourceFile& file, const std::vector<catalog::pb::Column>& columns,
                     Rejects& rejects);

// After such a query has failed: reads the files again, one by one, and throws an error that points at the first row
// that cannot be loaded. Returns if there is none.
void ThrowFirstBadRow(LoadSession& session, const std::vector<SourceFile>& files,
                      const std::vector<catalog::pb::Column>& columns);

}  // namespace varve::load
