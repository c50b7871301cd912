#pragma once

#include "catalog/ids.h"

// The BIGINT columns that a sorted copy stores beside its table's.
namespace varve::sql {

inline constexpr catalog::ColumnId kSourceColumn =
    catalog::kLoadedVersionColumn + 1;  // Its place in the part's sources.
inline constexpr catalog::ColumnId kPositionColumn = catalog::kLoadedVersionColumn + 2;  // In that source's data file.
inline constexpr catalog::ColumnId kFirstClassColumn = catalog::kLoadedVersionColumn + 3;

}  // namespace varve::sql
