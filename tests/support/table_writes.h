#pragma once

#include <string>
#include <vector>

#include "catalog/snapshot.h"

// Writes to one-column tables, for tests that care about which files a table has and not about what is in them.
namespace varve::testing {

inline catalog::pb::Operation& AddOperation(catalog::pb::Write& write, const std::string& table, catalog::TableId id) {
  catalog::pb::Operation& operation = *write.add_operations();
  operation.mutable_table()->set_schema(catalog::kDefaultSchema);
  operation.mutable_table()->set_name(table);
  operation.mutable_table()->set_id(id);
  return operation;
}

inline void AddCreateTable(catalog::pb::Write& write, const std::string& table) {
  catalog::pb::Column& column = *AddOperation(write, table, 0).mutable_create_table()->add_columns();
  column.set_id(1);
  column.set_name("n");
  column.set_type("BIGINT");
}

inline void AddFile(catalog::pb::Write& write, const std::string& table, catalog::TableId id, catalog::FileId file) {
  catalog::pb::DataFile& added = *AddOperation(write, table, id).mutable_append()->add_files()->mutable_file();
  added.set_id(file);
  added.set_row_count(1);
  added.set_row_groups(1);
}

inline catalog::pb::Write Truncation(const std::string& table, catalog::TableId id) {
  catalog::pb::Write write;
  AddOperation(write, table, id).mutable_truncate();
  return write;
}

inline std::vector<catalog::FileId> FilesOf(const catalog::Table& table) {
  std::vector<catalog::FileId> files;
  for (const catalog::LiveFile& live : table.Prune({})) files.push_back(live.file.id());
  return files;
}

}  // namespace varve::testing
