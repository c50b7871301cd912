#include "catalog/snapshot.h"

#include <algorithm>

#include "catalog/names.h"

namespace varve::catalog {

std::string DisplayName(const TableName& name) {
  if (name.name.empty()) return name.schema;
  return KeyOf(name).first == kDefaultSchema ? name.name : name.schema + "." + name.name;
}

const google::protobuf::RepeatedPtrField<pb::NewFile>& NewFilesOf(const pb::Operation& operation) {
  return operation.has_rewrite() ? operation.rewrite().files() : operation.append().files();
}

std::vector<FileId> NewFileIds(const pb::Write& write) {
  std::vector<FileId> files;
  for (const pb::Operation& operation : write.operations()) {
    for (const pb::NewFile& file : NewFilesOf(operation)) files.push_back(file.file().id());
  }
  std::ranges::sort(files);
  return files;
}

std::vector<TableDefinition> Snapshot::ListTables(Version at) {
  std::vector<TableDefinition> tables = ListObjects(at);
  std::erase_if(tables, [](const TableDefinition& object) { return object.kind != pb::TABLE; });
  return tables;
}

}  // namespace varve::catalog
