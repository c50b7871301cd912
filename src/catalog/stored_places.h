#pragma once

#include <string_view>
#include <vector>

#include "catalog/snapshot.h"

// In PostgreSQL, a numeric without a scale has as many places as it was written with, and they decide its text and how
// its quotients are rounded. Our types have one scale. So for each column with `keeps_places`, files have a further
// INTEGER column after the listed ones. No definition lists it, and whoever writes the number must write it too.
namespace varve::catalog {

inline constexpr ColumnId kFirstPlacesColumn = kFirstMeasureColumn / 2;
// Stored where the writer could not tell. It exceeds any real count, so a sum of such a value has it too.
inline constexpr int kUnknownPlaces = 1'000'000;

constexpr bool IsPlacesColumn(ColumnId id) { return id >= kFirstPlacesColumn && id < kFirstMeasureColumn; }
// The column that users know: that of the number for its places, and otherwise the same.
constexpr ColumnId ListedId(ColumnId id) { return IsPlacesColumn(id) ? id - kFirstPlacesColumn : id; }

// 2 for "1.50", and for "150e-2".
int PlacesOfText(std::string_view number);

pb::Column PlacesColumnOf(const pb::Column& number);
// With the columns that its files have.
TableDefinition AsStored(TableDefinition table);
bool AreAllStored(const std::vector<pb::Column>& columns);
std::vector<pb::Column> ListedColumns(std::vector<pb::Column> stored);

}  // namespace varve::catalog
