#pragma once

#include <map>
#include <memory>
#include <optional>

#include "catalog/files/earlier_tables.h"
#include "catalog/state/draft.h"

namespace varve::catalog {

// What one write does to its tables' records of loaded objects. A record goes with the rows where a statement says
// that they come along, and stays with the name that its table leaves.
class ObjectDraft {
 public:
  ObjectDraft(const DraftBase& base, Version writer_saw, uint32_t rules)
      : base_(base), writer_saw_(writer_saw), rules_(rules) {}

  // Null for none.
  std::shared_ptr<const ObjectRecord> Of(const TableChange& change) const;
  // Null if they are unchanged.
  std::shared_ptr<const EarlierTables> ChangedEarlierTables() const;

  void OnCreated(TableChange& created, bool is_undrop);
  void OnDropping(const TableChange& change);
  void OnRenamed(TableChange& change, const TableName& before);
  void OnReplaced(const TableChange& created, const TableChange& replaced);
  // Before the operation's files come to the table.
  void Record(TableChange& change, const pb::Operation& operation);
  // After the source's files have come to it.
  void Restore(TableChange& change, const TableDefinition& source, Version version);

 private:
  bool is_of_release_0_3() const { return rules_ < 4; }
  Version new_version() const { return base_.version() + 1; }
  // Earlier releases did not note other rows, but a table without objects can have no others.
  void NoteOldRows(TableChange& change, Version came);
  void NoteNamed(TableChange& change);
  void TellFormerNames(const TableChange& change);
  void Load(TableChange& change, const pb::ObjectChange& objects);
  void RequireNoDoubts(const TableName& table, const ObjectRecord& before, const pb::ObjectChange& objects) const;
  void Forget(TableChange& change, const ObjectRecord& before, const pb::ObjectChange& objects);
  ObjectRecord& ToChange(TableChange& change) const;
  std::shared_ptr<const EarlierTables> earlier() const { return earlier_ ? earlier_ : base_.earlier_tables(); }
  EarlierTables& EarlierToChange();
  ObjectRecorder& recorder();

  const DraftBase& base_;
  const Version writer_saw_;
  const uint32_t rules_;
  std::optional<ObjectRecorder> recorder_;
  std::shared_ptr<EarlierTables> earlier_;
  uint64_t loads_ = 0;
  // By the replacement, until that gets the rows of its query.
  std::map<const TableChange*, std::shared_ptr<const ObjectRecord>> of_replaced_;
};

}  // namespace varve::catalog
