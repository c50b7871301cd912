#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/old_view_sources.pb.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

class Tables;

// The views of earlier releases did not record what their queries found. This is what could still be told of that at
// the upgrade, kept beyond retention. It never decides a commit's outcome.
class OldViewSources {
 public:
  OldViewSources() = default;
  OldViewSources(const Tables& at_upgrade, Version last_old_version);
  explicit OldViewSources(const pb::SavedOldViewSources& saved);
  void Save(pb::SavedOldViewSources& saved) const;

  // Whether it is about views, and all of them are forgotten.
  bool IsObsolete(const Tables& tables) const;
  // Empty for a view that was made after the upgrade.
  std::optional<Version> CreationOf(TableId view) const;
  // Those that may have had a table or view of this name at that version, in lower case.
  std::set<std::string> SchemasWith(const std::string& name, Version at) const;
  // As they were when a view was created or, if that was forgotten, at the upgrade; but then none for a read `at` an
  // earlier version. Their types are the upgrade's, unless `at` precedes it.
  std::vector<pb::Column> ColumnsOf(const TableName& table, Version created, Version at) const;
  bool PrecedesUpgrade(Version at) const { return at <= last_old_version_; }

 private:
  using Span = pb::SavedOldViewSources::Span;

  Version last_old_version_ = 0;
  std::map<TableId, Version> views_;
  std::multimap<std::string, Span> spans_;  // By name.
};

}  // namespace varve::catalog
