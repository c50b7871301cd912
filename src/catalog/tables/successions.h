#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/tables/lineage.h"
#include "catalog/tables/places.h"

namespace varve::catalog {

// The one record of which table or view had each name after which, and which of its columns continue which. It holds
// only facts, and successors.h has the rule that reads them. No commit's outcome rests on it.
class Successions {
 public:
  // A table gets a name.
  struct Arrival {
    TableId table = 0;
    NameKey name;
    Version version = 0;
    const TableDefinition* definition = nullptr;  // Null if an earlier release has forgotten it.
    bool is_created = false;                      // By this commit,
    bool is_new = false;                          // and under this name, in no other table's stead.
    std::function<bool(TableId)> continues;       // Whether it has that table's columns, as its heir.
    std::function<bool(TableId)> writer_administers;
  };

  Successions() = default;
  explicit Successions(const pb::SavedSuccessions& saved);
  void Save(pb::SavedSuccessions& saved) const;

  // A commit calls the first two for all of its tables before it calls Arrive for any. `columns` are the table's
  // under that name, in lower case.
  void Leave(TableId table, const NameKey& name, Version from, Version left,
             std::map<std::string, ColumnOrigin> columns);
  void Drop(TableId table, const NameKey& last_name);
  void Arrive(const Arrival& arrival);
  // Something is created under the name. Arrive calls this.
  void Reuse(const NameKey& name, Version version);

  // No kept version has the name, and the catalog has forgotten it, so whatever gets it is new.
  void ForgetName(const NameKey& name);
  // Keeps just what the kept versions need, and lets their places lead past the holders that can no longer count.
  // `oldest_kept` gives kNever for a table that is collected. Returns the tables that must not be forgotten.
  std::set<TableId> Collect(const std::function<Version(TableId)>& oldest_kept, Lineages lineages);

  // Never null.
  std::shared_ptr<const Places> PlacesOf(TableId table) const;
  // When something was first created under a dropped table's last name, or kNever.
  Version NameReused(TableId table) const;

 private:
  void Set(TableId table, std::vector<Place> places);
  bool IsSuperseded(TableId before, const Place& entered, const Place& left, Lineages& lineages) const;

  // Readers share them, so they are replaced and not changed.
  std::map<TableId, std::shared_ptr<const Places>> places_;
  std::map<NameKey, TableId> vacant_;             // The last holders of the names that are free.
  std::map<NameKey, std::set<TableId>> dropped_;  // Until the name is reused.
  std::map<TableId, Version> name_reused_;
};

}  // namespace varve::catalog
