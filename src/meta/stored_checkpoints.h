#pragma once

#include <functional>
#include <optional>

#include "meta/bounds.h"
#include "meta/format.h"
#include "meta/store_calls.h"
#include "meta/task.h"

namespace varve::meta {

// Gives the last checkpoint's slot, or 0. A result below `expected` proves that the store has no such checkpoint.
Slot NewestCheckpoint(store::ObjectStore& store, Slot expected);

// Checkpoints as objects in the store: many small parts, then a manifest that makes them count. A few parts are in
// flight at a time, so neither saving nor loading holds a second copy of the catalog.
class StoredCheckpoints {
 public:
  // Gives the node's catalog, whose blobs a loaded one shares where they are the same.
  using CopyCatalog = std::function<catalog::Catalog()>;

  StoredCheckpoints(const LogSizes& sizes, StoreCalls& calls, CopyCatalog copy_catalog)
      : sizes_(sizes), calls_(calls), copy_catalog_(std::move(copy_catalog)) {}

  // No two processes may have the same `writer`. It counts, and becomes slot(), only if it can be read back.
  Task Save(Checkpoint checkpoint, uint64_t writer);
  // The same for a caller that keeps the manifest elsewhere.
  Task SaveParts(Checkpoint checkpoint, uint64_t writer, std::optional<pb::Manifest>& saved);
  Task Load(Slot slot, const pb::Manifest& manifest, std::optional<Checkpoint>& loaded);
  // Sets `newest` as NewestCheckpoint gives it.
  Task FindNewest(Slot expected, Slot& newest);
  // Leaves `loaded` empty if there is none past `after`, or if a newer one replaced it meanwhile.
  Task LoadNewest(Slot after, std::optional<Checkpoint>& loaded);
  // A checkpoint of `slot` must have been saved.
  Task DeleteBefore(Slot slot);

  // Of the last checkpoint that this node saved or loaded.
  Slot slot() const { return slot_; }
  size_t bytes() const { return bytes_; }

 private:
  Task LoadParts(Slot slot, const pb::Manifest& manifest, std::optional<catalog::Blobs>& blobs);

  const LogSizes sizes_;
  StoreCalls& calls_;
  const CopyCatalog copy_catalog_;
  Slot slot_ = 0;
  size_t bytes_ = 0;
};

}  // namespace varve::meta
