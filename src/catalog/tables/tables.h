#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/error.h"
#include "catalog/names.h"
#include "catalog/tables/families.h"
#include "catalog/tables/leases.h"
#include "catalog/tables/reused_names.h"
#include "catalog/tables/table_history.h"
#include "catalog/tables/timeline.h"
#include "catalog/tables/view_ties.h"

namespace varve::catalog {

// What the history tells of the commits before a checkpoint of an earlier release.
struct EarlierCommits {
  std::set<std::pair<TableId, Version>> made_by_undrop;
};

// Every table that is still kept, and which name meant which table when.
class Tables {
 public:
  // The name meant the table in the versions [from, to). With table 0, what it meant then is forgotten.
  struct Naming {
    NameKey name;
    TableId table;
    Version from;
    Version to;
    bool ended_protected = false;  // The table then had row security. Releases up to 0.3.0 did not note that.
    bool ended_as_table = false;   // Nor that it was no view.
    bool is_spare = false;         // See replay/spare_names.h.
  };

  Tables() = default;
  Tables(const pb::SavedTables& saved, const Blobs& blobs, const EarlierCommits& earlier);
  void Save(pb::SavedTables& saved, BlobNumbers& blobs) const;

  // `rules` are those of the write.
  TableId Apply(const TableChange& change, Version version, uint32_t rules, Duration default_retention);
  // Call this once all of a commit's changes are applied, with the IDs that Apply has returned for them. It returns the
  // merges of families that the commit caused, in their order.
  std::vector<Families::Merge> NoteNames(const std::map<TableId, const TableChange*>& changes, Version version);
  // These four serve replay/, which works out what earlier releases did not record. The first marks the name's present
  // holder.
  void MarkSpare(const TableName& name);
  void MarkOpened(TableId id) { tables_.at(id).set_was_opened(true); }
  void set_families(Families families) { families_ = std::move(families); }
  void set_reused_names(ReusedNames names) { reused_names_ = std::move(names); }
  // For each of a commit's changes, once all are applied.
  void PassRetentionBack(const TableChange& change, Version version, Duration default_retention,
                         const std::function<bool(TableId)>& writer_administers);
  // In place of what its last version had. The ties have the names of the version `named_at`.
  void ReplaceRowSecurity(TableId dropped, pb::RowSecurity security, Version named_at);
  // Whatever the retention.
  void ExpirePast(Version current, Slot slot);
  // Does the same for one table, unless that is forgotten.
  void ExpirePastOf(TableId id, Version through, Slot slot);
  void AdvanceHorizons(const Timeline& timeline, Duration default_retention, Slot slot);
  // Returns files that nobody can read any more, as many as one step may condemn. Lasting tables keep the versions
  // in `tagged`.
  Garbage Collect(const Holds& holds, const std::set<Version>& tagged, Version now);

  size_t size() const { return tables_.size(); }
  uint64_t definition_bytes() const { return definition_bytes_; }
  const std::map<TableId, TableHistory>& all() const { return tables_; }
  // At the newest version.
  const TiedViews& tied_views() const { return tied_views_; }
  const TableHistory* Find(TableId id) const;
  // As Snapshot::FateOf.
  std::optional<Fate> FateOf(TableId id, Version newest) const;
  // At the newest version.
  const Families& families() const { return families_; }
  // As Snapshot::FamilyOf.
  Family FamilyOf(TableId id, Version newest) const;
  // Null if no table had the name at that version, or it is forgotten.
  const TableHistory* HolderOf(const TableName& name, Version at) const;
  // The newest for the name, which may have ended, and whose table may be forgotten.
  std::optional<Naming> LastNaming(const TableName& name) const;
  // Oldest first. Their tables may be forgotten.
  std::vector<Naming> NamingsOf(const TableName& name) const;
  // Null if no table had the name at that version. Throws 72000 if one did, or may have, and is forgotten.
  const TableHistory* Resolve(const TableName& name, Version at) const;
  // Of the tables in retention, the last that was dropped under the name, and not brought back, by version `at`.
  const TableHistory* LastDropped(const TableName& name, Version at, std::span<const TableId> passed_over) const;
  // As earlier releases chose it: it may have expired, and a forgotten later table throws 72000.
  const TableHistory* LastDroppedOrExpired(const TableName& name, Version at) const;
  // The versions in (after, through] that gave the name to another table or changed the one that had it, in order.
  std::vector<Version> VersionsIn(const TableName& name, Version after, Version through) const;
  // Every name that Resolve may know at that version, in order.
  std::vector<TableName> Names(Version at) const;
  std::vector<Naming> Namings() const;
  // That of the backup from which the database was restored, or 0. No earlier version may be read.
  Version first_version() const { return first_version_; }
  void set_first_version(Version version) { first_version_ = version; }
  Error Expired(const TableName& name, Version at) const;
  Duration LongestRetention(Duration default_retention) const;

 private:
  // Outlives its table, so that a forgotten table is refused and not reported as missing.
  struct Binding {
    TableId table;
    Version from;
    Version to = kNever;
    bool ended_protected = false;
    bool ended_as_table = false;
    bool is_spare = false;
    Version held_since = 0;  // As Fate's. It never decides a commit's outcome.
    Duration retention{};    // That a later holder of the name gave to these versions.
    // Once its table is forgotten, this is the heir that has its grants. It decides no commit's outcome either.
    TableId continued_by = 0;
  };

  Binding& Bind(const NameKey& name, TableId table, Version from, TableId succeeds);
  const Binding* BindingAt(const NameKey& name, Version at) const;
  // The bindings of the name that last beyond that version.
  std::span<const Binding> BindingsAfter(const TableName& name, Version version) const;
  Version KnownFrom(const NameKey& name) const;
  std::optional<TableName> LastName(const TableHistory& history, TableId id, Version newest) const;
  TableId GuessHeir(const TableHistory& table, const TableName& name, Version newest) const;
  bool WasUndropped(const TableHistory& table, const TableName& name, Version at) const;
  std::map<const TableHistory*, Duration> RetentionsOfSources(Duration default_retention) const;
  void PassThroughUndrops(const TableChange& change, Version version, Duration retention);
  std::map<const TableHistory*, Duration> RetentionsOfNames() const;
  // For a dropped table, whose ties have the names of that version.
  void IdentifySources(TableHistory& dropped, Version named_at) const;
  IdentifiedSource Identify(const pb::TableRef& tie, Version at) const;
  void EraseCollected();
  void PassNamesToHeirs(const std::map<TableId, TableId>& heirs_of_erased);
  bool IsForgotten(const Binding& binding) const;
  void ForgetOldestNames(Version now);
  void CountDefinitions();

  TableId last_id_ = 0;
  uint64_t definition_bytes_ = 0;
  std::map<TableId, TableHistory> tables_;
  std::map<NameKey, std::vector<Binding>> bindings_;
  Families families_;
  ReusedNames reused_names_;
  Version first_version_ = 0;
  TiedViews tied_views_;
  // Bindings that ended by these versions may be gone: of any name, and of those with a hash.
  Version names_known_from_ = 0;
  std::map<uint16_t, Version> hashes_known_from_;
};

}  // namespace varve::catalog
