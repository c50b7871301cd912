#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "catalog/snapshot.h"
#include "catalog/state/catalog.h"

namespace varve::catalog {

class DerivedFiles;

enum class PinScope {
  kTablesRead,  // One statement: each (table, version) is pinned as it is looked up.
  kAllTables,   // A transaction: every table stays readable at the pinned version, too.
};

struct PinInfo {
  std::string holder;
  Version version = 0;
};

// A statement pins every table for at least this long, so that it finds its tables under any retention.
inline constexpr Duration kLookupGrace = 1min;

// A coordinator's copy of the catalog, with the snapshots that read it. One lock covers applying the log, checking a
// horizon, pinning and making a hold. Thread-safe and free of I/O; snapshots may outlive it.
class PinRegistry {
 public:
  // Returns once a confirmed slot with Catalog::time() at or past the given time has been applied; throws 22023 if that
  // time is in the future. Called by Snapshot::VersionAt, without the lock.
  using AwaitTime = std::function<void(Timestamp)>;

  PinRegistry();

  // As Catalog::Apply.
  std::vector<pb::Outcome> Apply(Slot slot, const pb::Batch& batch);
  // Jumps ahead to a loaded checkpoint. Snapshots and their pins stay.
  void Reset(Catalog catalog);
  // A replica has counted `elapsed` since that round, which expires versions if the next is overdue (overdue_round.h).
  void NoteTimeSinceRound(uint64_t rounds, Duration elapsed);

  Catalog Copy() const;
  // For a short look, which holds up all pins.
  void Inspect(const std::function<void(const Catalog&)>& look) const;
  Slot slot() const;
  Timestamp time() const;
  bool IsOpen(LeaseId lease) const;

  // The database after the last applied slot, which is confirmed like all that are applied, and no older than `slot`.
  std::shared_ptr<Snapshot> Pin(Slot slot, std::string holder, PinScope scope, AwaitTime await_time);

  // The newest that are known. Their objects are safe from collection until it is released.
  std::shared_ptr<const DerivedFiles> PinDerived();

  // To be logged once a round, and at once under a new lease. `confirmed` is the highest slot known to be confirmed.
  pb::Hold MakeHold(Slot confirmed);

  // One entry for each version that a live snapshot has pinned.
  std::vector<PinInfo> Pins() const;

 private:
  struct Shared;
  class PinnedSnapshot;
  std::shared_ptr<Shared> shared_;
};

}  // namespace varve::catalog
