#include "catalog/files/loaded_files.h"

namespace varve::catalog {

LoadedFiles::LoadedFiles(const pb::SavedQueue& saved, const Blobs& blobs) : in_order_(saved, blobs) {
  for (const pb::SavedLoad& load : in_order_.items()) newest_[{load.table_id(), load.fingerprint()}] = load.version();
}

std::optional<Version> LoadedFiles::Find(TableId table, uint64_t fingerprint) const {
  const auto found = newest_.find({table, fingerprint});
  return found == newest_.end() ? std::nullopt : std::optional(found->second);
}

void LoadedFiles::Remember(TableId table, uint64_t fingerprint, Version version) {
  if (std::exchange(newest_[{table, fingerprint}], version) == version) return;
  pb::SavedLoad load;
  load.set_table_id(table);
  load.set_fingerprint(fingerprint);
  load.set_version(version);
  in_order_.Push(load);
  if (in_order_.size() <= kMost) return;
  const pb::SavedLoad oldest = in_order_[0];
  in_order_.Pop(1);
  if (Find(oldest.table_id(), oldest.fingerprint()) == oldest.version()) {
    newest_.erase({oldest.table_id(), oldest.fingerprint()});
  }
}

}  // namespace varve::catalog
