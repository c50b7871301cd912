#include "catalog/snapshot.h"

#include <algorithm>

#include "catalog/names.h"

#include "catalog/born_masked.h"

namespace varve::catalog {

std::string DisplayName(const TableName& name) {
  if (name.name.empty()) return name.schema;
  return KeyOf(name).first == kDefaultSchema ? name.name : name.schema + "." + name.name;
}

const google::protobuf::RepeatedPtrField<pb::NewFile>& NewFilesOf(const pb::Operation& operation) {
  return operation.has_rewrite() ? operation.rewrite().files() : operation.append().files();
}

std::vector<FileId> NewTableFileIds(const pb::Write& write) {
  std::vector<FileId> files;
  for (const pb::Operation& operation : write.operations()) {
    for (const pb::NewFile& file : NewFilesOf(operation)) {
      files.push_back(file.file().id());
      if (IsBornMasked(file)) files.push_back(file.file().mask().data_id());
    }
  }
  std::ranges::sort(files);
  return files;
}

std::vector<FileId> NewFileIds(const pb::Write& write) {
  std::vector<FileId> files = NewTableFileIds(write);
  for (const auto* parts : {&write.derived().add_parts(), &write.prepared_states()}) {
    for (const pb::DerivedPart& part : *parts) {
      for (const pb::NewFile& file : part.files()) files.push_back(file.file().id());
      for (const pb::DataFile& attachment : part.attachments()) files.push_back(attachment.id());
    }
  }
  std::ranges::sort(files);
  return files;
}

FileCount Table::Count(const Predicate& predicate) const {
  FileCount count;
  for (const LiveFile& live : Prune(predicate)) {
    ++count.files;
    count.rows += live.file.row_count();
    if (live.match == Match::kAll) count.sure_rows += live.file.row_count();
  }
  return count;
}

std::vector<LiveFile> Table::PruneTo(const Predicate& predicate, Match match, uint64_t enough_rows) const {
  std::vector<LiveFile> files;
  uint64_t rows = 0;
  for (LiveFile& live : Prune(predicate)) {
    if (rows >= enough_rows) break;
    if (live.match == match) rows += files.emplace_back(std::move(live)).file.row_count();
  }
  return files;
}

std::vector<TableDefinition> Snapshot::ListTables(Version at) {
  std::vector<TableDefinition> tables = ListObjects(at);
  std::erase_if(tables, [](const TableDefinition& object) { return object.kind != pb::TABLE; });
  return tables;
}

}  // namespace varve::catalog
