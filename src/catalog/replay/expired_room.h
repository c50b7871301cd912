#pragma once

#include <cstddef>

#include "catalog/files/object_record.h"
#include "catalog/replay/earlier_tables.h"
#include "catalog/tables/tables.h"

namespace varve::catalog {

// Up to release 0.4.0, an expired table that the catalog still knew took room under the limits on tables and on loaded
// objects. Those releases kept other expired tables than this one does, so a replay cannot tell how much room their
// writes found. It does know the most that can have been taken: they had what their checkpoint has, and at worst they
// forgot no table after it. A write that fits even then is replayed exactly, and any other stops the replay.
//
// It counts from the checkpoint that was loaded, and is not saved. No such write can follow a checkpoint of this
// release.
class ExpiredRoom {
 public:
  // Call this after a step of collection has forgotten `count` tables, and before their records go too.
  void NoteForgotten(size_t count, const Tables& tables, const ObjectRecords& records);

  // Throws 55000 if a limit may have decided this write of an earlier release. That is no outcome of the write: the
  // caller must not go on with the log.
  void RequireSameOutcome(const pb::Write& write, const Tables& tables, const ObjectRecords& records,
                          const EarlierTables& earlier) const;

 private:
  bool AreTablesInDoubt(const pb::Write& write, const Tables& tables) const;
  bool AreObjectsInDoubt(const pb::Write& write, const Tables& tables, const ObjectRecords& records,
                         const EarlierTables& earlier) const;

  size_t forgotten_tables_ = 0;
  size_t forgotten_entries_ = 0;
};

}  // namespace varve::catalog
