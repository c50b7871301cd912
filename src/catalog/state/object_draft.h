#pragma once

#include <map>
#include <memory>
#include <optional>

#include "catalog/files/lapsed_objects.h"
#include "catalog/replay/old_object_draft.h"
#include "catalog/state/draft.h"
#include "catalog/state/draft_tables.h"

namespace varve::catalog {

// What one write does to its tables' records of loaded objects. A record goes with the rows where a statement says
// that they come along, and otherwise stays with the family of the name that it leaves. See lapsed_objects.h.
class ObjectDraft {
 public:
  ObjectDraft(const DraftBase& base, DraftTables& tables, Version writer_saw, uint32_t rules);

  // Returns null if the table has no record.
  std::shared_ptr<const ObjectRecord> Of(const TableChange& change) const;

  // The drafter calls this for a clone before OnCreated.
  void OnClonedFromPast(TableChange& clone, const TableDefinition& source, Version version);
  void OnCreated(TableChange& created, const pb::Operation& operation);
  void OnDropping(const TableChange& change);
  void OnRenamed(TableChange& change, const TableName& before);
  // `replaced` must be the table that was dropped last.
  void OnReplaced(const TableChange& created, const TableChange& replaced);
  // The drafter calls this before the operation's files come to the table.
  void Record(TableChange& change, const pb::Operation& operation);
  // The drafter calls this after the source's files have come to the table.
  void Restore(TableChange& change, const TableDefinition& source, Version version);
  void Finish(Draft& draft) const;

 private:
  Version new_version() const { return base_.version() + 1; }
  void Load(TableChange& change, const pb::ObjectChange& objects);
  void InheritDoubts(const TableChange& clone, const pb::Operation::Clone& from);
  void RequireUntaken(const TableChange& change, const pb::ObjectChange& objects) const;
  void RequireNoneLapsed(const TableChange& change, const ObjectRecord& before, const pb::ObjectChange& objects) const;
  void NoteUnknownRows(TableChange& change) const;
  void NoteArrival(TableChange& change) const;
  FamilyChanges Changes() const;
  ObjectRecord& ToChange(TableChange& change) const;
  ObjectRecorder& recorder();

  const DraftBase& base_;
  DraftTables& tables_;
  const Version writer_saw_;
  const uint32_t rules_;
  std::optional<OldObjectDraft> old_;  // It takes every call if an earlier release logged the write.
  std::optional<ObjectRecorder> recorder_;
  FamilyChanges changes_;
  std::shared_ptr<const ObjectRecord> of_last_dropped_;
  // A replacement takes this record over once it gets the rows of its query.
  std::map<const TableChange*, std::shared_ptr<const ObjectRecord>> of_replaced_;
};

}  // namespace varve::catalog
