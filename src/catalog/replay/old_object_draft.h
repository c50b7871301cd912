#pragma once

#include <map>
#include <memory>
#include <optional>

#include "catalog/replay/earlier_tables.h"
#include "catalog/tables/table_change.h"

namespace varve::catalog {

// Does for a logged write of a release up to 0.4.0 what state/object_draft.h does for a new one, by the rules of then.
class OldObjectDraft {
 public:
  // `records` and `earlier` are the latest, and `version` is the one that the write makes.
  OldObjectDraft(const ObjectRecords& records, std::shared_ptr<const EarlierTables> earlier, Version version,
                 Version writer_saw, uint32_t rules)
      : records_(records), committed_(std::move(earlier)), version_(version), writer_saw_(writer_saw), rules_(rules) {}

  // Null if they are unchanged.
  std::shared_ptr<const EarlierTables> ChangedEarlierTables() const;

  void OnClonedFromPast(TableChange& clone, const TableDefinition& source, Version version) const;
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
  std::shared_ptr<const ObjectRecord> Of(const TableChange& change) const;
  // Earlier releases did not note other rows, but a table without objects can have no others.
  void NoteOldRows(TableChange& change, Version came);
  void NoteArrival(TableChange& change);
  void TellFormerNames(const TableChange& change);
  void Load(TableChange& change, const pb::ObjectChange& objects);
  void RequireNoDoubts(const TableName& table, const ObjectRecord& before, const pb::ObjectChange& objects) const;
  void Forget(TableChange& change, const ObjectRecord& before, const pb::ObjectChange& objects);
  ObjectRecord& ToChange(TableChange& change) const;
  std::shared_ptr<const EarlierTables> earlier() const { return earlier_ ? earlier_ : committed_; }
  EarlierTables& EarlierToChange();
  ObjectRecorder& recorder();

  const ObjectRecords& records_;
  const std::shared_ptr<const EarlierTables> committed_;
  const Version version_;
  const Version writer_saw_;
  const uint32_t rules_;
  std::optional<ObjectRecorder> recorder_;
  std::shared_ptr<EarlierTables> earlier_;
  uint64_t loads_ = 0;
  // By the replacement, until that gets the rows of its query.
  std::map<const TableChange*, std::shared_ptr<const ObjectRecord>> of_replaced_;
};

}  // namespace varve::catalog
