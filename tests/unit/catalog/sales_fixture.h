#pragma once

#include <algorithm>

#include "writes.h"

namespace varve::catalog {

// A table "sales" with ID 1, created in version 1, under a retention of an hour.
class SalesTest : public ::testing::Test {
 protected:
  SalesTest() { db.Commit(WriteOf({Create("sales")})); }

  FileId Load(const std::string& min = "a", const std::string& max = "z") {
    const FileId file = db.NewFileId();
    Commit({Append("sales", Now()->definition().id, File(file, min, max))});
    return file;
  }

  Version Commit(std::initializer_list<pb::Operation> operations, std::optional<Version> base = {}) {
    pb::Write write = WriteOf(operations);
    write.set_base_version(base.value_or(db.replica.version()));
    write.set_rules(rules);
    return db.Commit(write);
  }

  std::shared_ptr<const Table> Now(const std::string& table = "sales") {
    return db.Pin()->FindTable({.name = table}, db.replica.version());
  }

  FileIds Files(const std::string& table = "sales") {
    FileIds files = IdsOf(Now(table)->Prune({}));
    std::ranges::sort(files);
    return files;
  }

  FileIds Condemned() const { return db.replica.Condemned(1000); }

  LocalCatalog db{1h};
  uint32_t rules = 0;
};

inline Predicate Equals(ColumnId column, const std::string& key) {
  return {.kind = Predicate::Kind::kRange, .column = column, .lower = {{key}}, .upper = {{key}}};
}

}  // namespace varve::catalog
