#pragma once

#include <functional>
#include <map>
#include <set>

#include "catalog/checkpoint.pb.h"
#include "catalog/names.h"

namespace varve::catalog {

// Tells when a new table was first created under the last name of a dropped one. That ends the lesser grants on the
// dropped table, since its name now means something else.
class ReusedNames {
 public:
  ReusedNames() = default;
  explicit ReusedNames(const pb::SavedSuccessions& saved);
  void Save(pb::SavedSuccessions& saved) const;

  // A commit notes all of its drops before any of its creations.
  void NoteDrop(TableId table, const NameKey& last_name);
  void NoteCreation(const NameKey& name, Version version);
  void ForgetIf(const std::function<bool(TableId)>& is_forgotten);

  // It is kNever if the name has not been reused.
  Version When(TableId dropped) const;

 private:
  std::map<NameKey, std::set<TableId>> waiting_;
  std::map<TableId, Version> reused_;
};

}  // namespace varve::catalog
