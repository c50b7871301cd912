#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/tables/places.h"

namespace varve::catalog {

// The one record of which table or view has taken the place of which, and which of its columns continue which. Each
// commit writes its part, and nothing is inferred from names afterwards. No commit's outcome rests on it.
//
// Once a name is free, the next holder takes the last one's place if it is renamed or undropped to it, or gets it in
// the commit that freed it. One that is created under a free name is new.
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
    TableId replaces = 0;
    std::function<bool(TableId)> writer_administers;
    std::function<bool(TableId)> is_view;
  };

  Successions() = default;
  explicit Successions(const pb::SavedSuccessions& saved);
  void Save(pb::SavedSuccessions& saved) const;

  // A commit calls the first three for all of its tables before it calls Arrive for any. `columns` are the table's
  // under that name, in lower case.
  void Leave(TableId table, const NameKey& name, Version from, Version left,
             std::map<std::string, ColumnOrigin> columns);
  void Drop(TableId table, const NameKey& last_name);
  void PassToHeir(TableId table, TableId heir, Version version);
  void Arrive(const Arrival& arrival);
  // For each arrival, once all have arrived: only then is it known which of the table's places the commit has filled.
  void Regain(TableId table, const NameKey& name);
  // Something is created under the name. Arrive calls this.
  void Reuse(const NameKey& name, Version version);

  // No kept version has the name, and the catalog has forgotten it, so whatever gets it is new.
  void ForgetName(const NameKey& name);
  // Keeps just what the kept tables need, and lets their places lead past those that are collected. Returns the
  // collected ones that are still the last in such a place, which therefore must not be forgotten.
  std::set<TableId> Collect(const std::function<bool(TableId)>& is_kept);

  // Never null.
  std::shared_ptr<const Places> PlacesOf(TableId table) const;
  // When something was first created under a dropped table's last name, or kNever.
  Version NameReused(TableId table) const;

 private:
  using TablesByName = std::map<NameKey, std::set<TableId>>;

  void Set(TableId table, std::vector<Place> places);
  void Add(TableId table, Place place);
  void Fill(TableId owner, const Arrival& arrival);
  bool HasMovedOn(const Place& place) const;
  std::vector<Place> PastTaker(const Place& place) const;

  std::map<TableId, std::shared_ptr<const Places>>
      places_;  // Readers share them, so they are replaced and not changed.
  TablesByName vacant_;
  TablesByName dropped_;  // Until the name is reused.
  std::map<TableId, Version> name_reused_;
};

}  // namespace varve::catalog
