#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/snapshot.h"

// Columns' origins in a checkpoint. Each class takes one table's definitions in order.
namespace varve::catalog {

void SaveOrigin(const ColumnOrigin& origin, pb::SavedOrigin& saved);
ColumnOrigin LoadOrigin(const pb::SavedOrigin& saved);

// Writes a record only where it differs from the one before.
class OriginsWriter {
 public:
  void Write(const TableDefinition& definition, pb::SavedTable::Definition& saved);

 private:
  std::shared_ptr<const InheritedColumns> last_;
};

class OriginsReader {
 public:
  std::shared_ptr<const InheritedColumns> Read(const pb::SavedTable::Definition& saved);

 private:
  std::shared_ptr<const InheritedColumns> last_;
};

// Releases up to 0.3.0 saved none. This takes the definitions of a table after those of the tables that it replaced,
// and links two columns only where they leave no doubt. Any other counts as new, so policies close the past before it.
class OriginsGuesser {
 public:
  std::shared_ptr<const InheritedColumns> Next(TableDefinition definition);

 private:
  // A restore gave the columns of its source, with their IDs, so the earlier definitions that have just those tell.
  // Without one, only a name that has always meant one column, and was its only name, is beyond doubt.
  std::shared_ptr<const InheritedColumns> OfRestored(const TableDefinition& restored) const;

  std::optional<TableDefinition> last_;
  std::map<Version, std::shared_ptr<const InheritedColumns>> by_epoch_;  // Of the last table.
  std::map<std::string, std::set<ColumnOrigin>> origins_;                // Of each name so far, in lower case.
  std::map<ColumnOrigin, std::set<std::string>> names_;
  std::map<uint64_t, std::map<ColumnId, std::set<ColumnOrigin>>> by_layout_;
};

// For each table, the one that it replaced or brought back, if that one's last names are known. For one of 0.1.0 that
// is whichever last had its name.
std::map<TableId, TableId> PredecessorsIn(const pb::SavedTables& saved);

void SaveSources(const std::vector<IdentifiedSource>& sources, pb::SavedTable& saved);
std::vector<IdentifiedSource> LoadSources(const pb::SavedTable& saved);

}  // namespace varve::catalog
