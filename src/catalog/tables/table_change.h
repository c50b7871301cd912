#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/access.pb.h"
#include "catalog/files/table_files.h"

namespace varve::catalog {

// A version that replaced files without changing a row, and how many it removed and added.
struct Compaction {
  Version version = 0;
  uint64_t inputs = 0;
  uint64_t outputs = 0;
};

// One table as a write leaves it. The write is applied to a copy of the table's index, so a refusal leaves no trace.
struct TableChange {
  using FindCompaction = std::function<std::optional<Compaction>(Version)>;

  // Starts from `table`, or from nothing. `version` is the one that the write makes.
  TableChange(std::shared_ptr<const Table> table, Version version);

  // `born` is 0 for a write that is only being shown to its own transaction.
  void Append(const google::protobuf::RepeatedPtrField<pb::NewFile>& added, Version born);
  void Rewrite(const pb::Operation::Rewrite& rewrite, Version base_version, Version born, const FindCompaction& find);
  void Truncate();
  // Its files, with the inputs in place of the outputs of the compactions after `since`, as far as those are kept.
  TableFiles WithoutCompactions(Version since, const FindCompaction& find) const;
  // As writes with rules 2 did it: no compaction whose outputs another has taken, and nothing if one cannot be undone.
  TableFiles WithoutLastCompactions(Version since, const FindCompaction& find) const;
  // Leaves the table with exactly the files of `source`.
  void Restore(const TableFiles& source);

  std::shared_ptr<const Table> base;  // Null for a table that the write creates.
  TableDefinition definition;
  TableFiles files;
  IdList references;  // One for each object of each entry that the index has gained.
  std::vector<std::string> labels;
  std::string statements;                       // These are for sys.history, like the labels.
  std::vector<uint64_t> fingerprints;           // Of the files that were loaded.
  std::shared_ptr<const ObjectRecord> objects;  // Null if it is unchanged.
  bool redefined = false;
  bool dropped = false;
  bool changes_rows = false;
  bool revises_rows = false;  // It changes them by more than appending new files.
  bool is_renamed = false;
  bool sets_retention = false;  // Perhaps to what it was.
  bool opens_rows = false;      // See Operation.opens_rows.
  TableId undrops = 0;
  TableId succeeds = 0;  // The table that it replaces or undrops.
  NewGrants grants;      // While it has no ID.
  uint64_t rows_added = 0;
  uint64_t rows_removed = 0;

 private:
  // Each returns the rows of the files.
  uint64_t Add(const google::protobuf::RepeatedPtrField<pb::NewFile>& added, Version born,
               const FileSelection& replaced = {});
  uint64_t Adopt(const FileIndex& source, Version at, const FileSelection* only);
  uint64_t Remove(const FileSelection& selection, const FindCompaction& find, int depth = 0);

  void UndoCompactionOf(FileId file, Version since, const FindCompaction& find, int depth);
  void UndoCompaction(Version version, Version since, const FindCompaction& find, int depth);
  [[noreturn]] void RefuseReplacedFile() const;
};

}  // namespace varve::catalog
