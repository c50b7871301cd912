#pragma once

#include <functional>
#include <string>
#include <vector>

#include "scan/heat.pb.h"
#include "store/object_store.h"

namespace varve::worker {

// Each worker keeps a note of its hot files in the store. They are hints: one that is lost, damaged or outdated costs
// only warmth. Calls block, and throw if the store fails. Thread-safe.
class HotNotes {
 public:
  HotNotes(store::ObjectStore& store, std::string database, std::string warehouse)
      : store_(store), database_(std::move(database)), warehouse_(std::move(warehouse)) {}

  void Write(const std::string& worker, std::vector<scan::pb::HotFile> files) const;
  // The `wanted` parts in all the warehouse's notes, or in the default one's if it has none, by falling ReadsPerByte.
  // Deletes the notes that are long outdated. `wanted` is called on several threads. If `writers` names any workers,
  // only their notes are read.
  using Filter = std::function<bool(const scan::pb::HotFile&)>;
  std::vector<scan::pb::HotFile> Read(const Filter& wanted, const std::vector<std::string>& writers = {}) const;

  // Deletes those of all other warehouses.
  static void KeepOnly(store::ObjectStore& store, const std::vector<std::string>& warehouses);

 private:
  store::ObjectStore& store_;
  const std::string database_;
  const std::string warehouse_;
};

}  // namespace varve::worker
