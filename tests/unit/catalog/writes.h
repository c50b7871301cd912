#pragma once

#include <gtest/gtest.h>

#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "support/local_catalog.h"

namespace varve::catalog {

using varve::testing::LocalCatalog;
using FileIds = std::vector<FileId>;

inline pb::Operation On(const std::string& table, TableId id, const std::string& label) {
  pb::Operation operation;
  operation.mutable_table()->set_schema(kDefaultSchema);
  operation.mutable_table()->set_name(table);
  operation.mutable_table()->set_id(id);
  operation.set_label(label);
  return operation;
}

inline pb::Operation Create(const std::string& table) {
  pb::Operation operation = On(table, 0, "CREATE TABLE");
  auto& column = *operation.mutable_create_table()->add_columns();
  column.set_id(1);
  column.set_name("x");
  column.set_type("VARCHAR");
  return operation;
}

inline pb::Operation Drop(const std::string& table, TableId id) {
  pb::Operation operation = On(table, id, "DROP TABLE");
  operation.mutable_drop_table();
  return operation;
}

inline pb::Operation Truncate(const std::string& table, TableId id) {
  pb::Operation operation = On(table, id, "TRUNCATE");
  operation.mutable_truncate();
  return operation;
}

inline pb::Operation SetRetention(const std::string& table, TableId id, Duration retention) {
  pb::Operation operation = On(table, id, "ALTER TABLE");
  operation.mutable_set_options()->set_retention(true);
  operation.mutable_set_options()->mutable_options()->set_retention_us(retention.count());
  return operation;
}

// Ten rows, with statistics for column 1.
inline pb::NewFile File(FileId id, const std::string& min = "a", const std::string& max = "z",
                        std::optional<uint64_t> nulls = 0) {
  pb::NewFile file;
  file.mutable_file()->set_id(id);
  file.mutable_file()->set_row_count(10);
  auto& stats = *file.add_stats();
  stats.set_column_id(1);
  stats.set_min(min);
  stats.set_max(max);
  if (nulls) stats.set_null_count(*nulls);
  return file;
}

inline pb::Operation Append(const std::string& table, TableId id, const pb::NewFile& file) {
  pb::Operation operation = On(table, id, "LOAD");
  *operation.mutable_append()->add_files() = file;
  return operation;
}

inline pb::Write WriteOf(std::initializer_list<pb::Operation> operations) {
  pb::Write write;
  write.mutable_operations()->Add(operations.begin(), operations.end());
  return write;
}

inline FileIds IdsOf(const std::vector<LiveFile>& files) {
  FileIds ids;
  ids.reserve(files.size());
  for (const LiveFile& live : files) ids.push_back(live.file.id());
  return ids;
}

inline FileIds FilesAt(Snapshot& snapshot, const std::string& table, Version at) {
  const auto found = snapshot.FindTable({.name = table}, at);
  if (!found) throw Error(sqlstate::kUndefinedTable, "no table {}", table);
  return IdsOf(found->Prune({}));
}

// "SQLSTATE message", or "ok".
template <typename Action>
std::string ErrorOf(Action action) {
  try {
    action();
  } catch (const Error& error) {
    return error.code() + " " + error.what();
  }
  return "ok";
}

template <typename Action>
std::string CodeOf(Action action) {
  return ErrorOf(action).substr(0, 5);
}

}  // namespace varve::catalog
