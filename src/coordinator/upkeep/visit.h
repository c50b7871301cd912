#pragma once

#include <functional>
#include <memory>
#include <string>

#include "coordinator/services/warehouse_exchange.h"
#include "coordinator/upkeep/build_failures.h"
#include "coordinator/upkeep/builder.h"

namespace varve::coordinator {

// Upkeep's pins and commits go under this name.
inline constexpr const char* kUpkeepName = "upkeep";

// One stretch of upkeep's work on one pinned version of a table.
struct Visit {
  // Pins the newest version, or else `as_of`. Throws 42P01 if that lacks the table.
  static Visit Of(const Services& services, store::ObjectStore& store, catalog::TableId table,
                  const Cancellation& cancel, std::optional<catalog::Version> as_of = {});

  // Calls `use` as one job, with a memory account of its own. Returns the CPU time that it took here and
  // on the workers.
  Duration WithTools(Pace pace, const std::function<void(const BuildTools&)>& use) const;
  // Returns the memory that the warehouse's workers have for hash tables and sorts, and at least 1.
  uint64_t OperatorBytes() const;
  // Returns the threads of the warehouse's workers, and at least 1.
  size_t Threads() const;

  const Services& services;
  store::ObjectStore& store;
  std::shared_ptr<catalog::Snapshot> snapshot;
  std::shared_ptr<const catalog::Table> table;
  const Cancellation& cancel;
  std::string warehouse = catalog::kDefaultWarehouse;
  // An OPTIMIZE waits for it, so it builds all that is missing.
  bool is_complete = false;
  // If this is set, all its jobs name their files under it, and the files can be committed after a job has ended.
  meta::Upload* upload = nullptr;
  // If this is set, `table` and all queries are of that earlier version.
  std::optional<catalog::Version> as_of;
};

// Keeps the error of a job with its set, so that the others go on. `source` is the job's first, or null. Throws only if
// the visit must fail.
void NoteFailure(BuildFailures& failures, const Visit& visit, const catalog::DerivedSet& set,
                 const catalog::pb::DataFile* source, bool is_declared, const Error& error);

// An empty change is not logged.
void CommitDerived(meta::Client& meta, catalog::pb::DerivedChange change, const Cancellation& cancel);

}  // namespace varve::coordinator
