#include "catalog/tables/checks.h"

#include <string>

#include "base/error.h"
#include "base/hash.h"

namespace varve::catalog {

// Protobuf does not promise the same bytes in every release, and a logged write must be judged alike in all.
uint64_t DigestOfChecks(const TableDefinition& table) {
  std::string all;
  for (const pb::Key& key : table.options.keys()) {
    if (!key.has_check()) continue;
    all += fmt::format("{} {} {}", key.check().text().size(), key.check().text(), key.check().is_postgres());
    for (const ColumnId column : key.column_ids()) all += fmt::format(" {}", column);
    all += fmt::format(" {} {};", key.check().found().size(), key.check().found());
  }
  return all.empty() ? 0 : HashBytes(all) | 1;
}

void RequirePassedChecks(const pb::Operation& operation, const TableDefinition& table) {
  const bool brings_rows =
      operation.has_restore() || (!NewFilesOf(operation).empty() && !operation.rewrite().same_rows());
  const uint64_t digest = brings_rows ? DigestOfChecks(table) : 0;
  if (digest == 0 || digest == operation.passed_checks()) return;
  throw Error(sqlstate::kWriteConflict,
              "the CHECK constraints of table \"{}\" changed meanwhile; nothing was committed",
              DisplayName(table.name));
}

}  // namespace varve::catalog
