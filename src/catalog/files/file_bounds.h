#pragma once

#include <map>

#include "catalog/files/bounds.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

// What is proven about the values that live files store in `column`, for those whose own statistics allow `conditions`.
std::map<FileId, Bounds> BoundsOfFiles(const Table& table, const Predicate& conditions, ColumnId column);

}  // namespace varve::catalog
