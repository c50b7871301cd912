#pragma once

#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "load/source_file.h"

namespace varve::load {

// The columns of a table that can hold all the files: every name that occurs, in a type wide enough for each file.
std::vector<catalog::pb::Column> UniteColumns(LoadSession& session, const std::vector<SourceFile>& files,
                                              size_t threads);

// For each of the table's columns, its value in a row of the file's ScanSql. A column that the file lacks is NULL.
// Throws 42703 for a column that the table lacks.
std::vector<std::string> ValuesSql(const SourceFile& file, const std::vector<catalog::pb::Column>& columns);

// A query for those values of all the files' rows.
std::string SelectSql(const std::vector<SourceFile>& files, const std::vector<catalog::pb::Column>& columns);

// After that query has failed: reads the files again, one by one, and throws an error that points at the first row that
// cannot be loaded. Returns if there is none.
void ThrowFirstBadRow(LoadSession& session, const std::vector<SourceFile>& files,
                      const std::vector<catalog::pb::Column>& columns);

}  // namespace varve::load
