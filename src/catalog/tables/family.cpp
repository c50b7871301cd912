#include "catalog/tables/family.h"

#include <algorithm>
#include <ranges>

#include "catalog/limits.h"

namespace varve::catalog {

void FamilyMarks::Add(const FamilyMarks& other) {
  closed_before = std::max(closed_before, other.closed_before);
  for (const auto& [schema, until] : other.forgotten_holders)
    forgotten_holders[schema] = std::max(forgotten_holders[schema], until);
  for (const auto& [column, version] : other.column_renames) NoteColumnRename(column, version);
}

void FamilyMarks::NoteColumnRename(const std::string& column, Version version) {
  column_renames[column] = std::max(column_renames[column], version);
  if (column_renames.size() <= kMaxColumnRenames) return;
  column_renames = {{kAnyColumn, std::ranges::max(column_renames | std::views::values)}};
}

bool FamilyMarks::WasRenamedAfter(const std::string& column, Version version) const {
  const auto is_later = [&](const std::string& key) {
    return column_renames.contains(key) && column_renames.at(key) > version;
  };
  return is_later(column) || is_later(kAnyColumn);
}

}  // namespace varve::catalog
