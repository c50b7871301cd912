#pragma once

#include <map>
#include <mutex>
#include <set>

#include "catalog/derived/derived_files.h"
#include "meta/client.h"
#include "store/object_store.h"

namespace varve::coordinator {

// Whether the error says that a data file, of a table or a derived one, is missing or has other bytes.
bool IsDamage(const Error& error);

// Gathers the derived files that queries could not read, so that their parts are dropped and built again. Only an
// object that is missing or has other bytes is damaged: an outage or a refusal says nothing about it. Thread-safe.
class DamageReports {
 public:
  DamageReports(meta::Client& meta, store::ObjectStore& store) : meta_(meta), store_(store) {}

  // Ignores an error that is not about one of the derived files. It does not block.
  void Note(const Error& error);
  // Drops the parts that were reported since the last call.
  void DropParts(const Cancellation& cancel);

 private:
  void CheckSuspected();

  meta::Client& meta_;
  store::ObjectStore& store_;
  std::mutex mutex_;  // It guards all that follows.
  std::set<catalog::PartId> damaged_;
  std::map<catalog::PartId, catalog::pb::DataFile> suspected_;  // Each has the object that could not be read.
};

}  // namespace varve::coordinator
