#pragma once

#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "sql/summary/definitions.h"

// A large table is summarised in pieces, so that no one query has all its cells.
namespace varve::sql {

// Gives up to `count` conditions on `facts`, of which each row meets exactly one. They are ranges of the column with
// about as many rows each. No day of a timestamp is divided. The column's type must have an IntegerText. After the
// first range, each `joined` of them become one.
std::vector<std::string> RangesOfColumn(const catalog::Table& table, catalog::ColumnId column, uint64_t count,
                                        size_t joined = 1);

// Gives such conditions for building a summary. If it counts distinct values, no cell is divided.
std::vector<std::string> PiecesOfBuild(const catalog::Table& table, const pb::Summary& summary, size_t joined = 1);

// Whether a build of the table is one query.
bool IsOnePiece(const catalog::Table& table);

}  // namespace varve::sql
