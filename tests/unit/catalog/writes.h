#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <initializer_list>
#include <optional>
#include <string>
#include <vector>

#include "catalog/files/removed_files.h"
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

// Ten rows go with each removed file, and ten come with each added one.
inline pb::Operation Rewrite(const Table& table, const FileIds& removed, const FileIds& added) {
  pb::Operation operation = On(table.definition().name.name, table.definition().id, "UPDATE");
  auto& rewrite = *operation.mutable_rewrite();
  std::vector<LiveFile> files = table.Prune({});
  std::erase_if(files, [&](const LiveFile& live) { return !std::ranges::contains(removed, live.file.id()); });
  NameRemovedFiles(rewrite, files);
  for (const FileId id : added) *rewrite.add_files() = File(id);
  return operation;
}

inline pb::Operation Compact(const Table& table, const FileIds& removed, const FileIds& added) {
  pb::Operation operation = Rewrite(table, removed, added);
  operation.set_label("OPTIMIZE");
  operation.mutable_rewrite()->set_same_rows(true);
  for (pb::NewFile& file : *operation.mutable_rewrite()->mutable_files()) file.mutable_file()->set_row_count(0);
  uint64_t rows = 0;
  for (const LiveFile& live : table.Prune({})) {
    if (std::ranges::contains(removed, live.file.id())) rows += live.file.row_count();
  }
  operation.mutable_rewrite()->mutable_files(0)->mutable_file()->set_row_count(rows);
  return operation;
}

inline pb::Operation Restore(const std::string& table, TableId id, TableId source, Version version) {
  pb::Operation operation = On(table, id, "RESTORE");
  operation.mutable_restore()->set_source_id(source);
  operation.mutable_restore()->set_version(version);
  return operation;
}

inline pb::Operation Clone(const std::string& table, TableId source, Version version) {
  pb::Operation operation = On(table, 0, "CLONE");
  operation.mutable_clone()->mutable_source()->set_id(source);
  operation.mutable_clone()->set_version(version);
  return operation;
}

inline pb::Operation Rename(const std::string& table, TableId id, const std::string& name) {
  pb::Operation operation = On(table, id, "ALTER TABLE");
  operation.mutable_rename()->set_name(name);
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
