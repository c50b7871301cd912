#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "catalog/ids.h"
#include "catalog/predicate.h"
#include "catalog/write.pb.h"

namespace varve::catalog {

// Compared without regard to letter case, and kept as written.
struct TableName {
  std::string schema = kDefaultSchema;
  std::string name;
};

// Where a column was first made, which names it through all that continues it. See tables/column_origins.h.
struct ColumnOrigin {
  auto operator<=>(const ColumnOrigin&) const = default;

  TableId table = 0;
  Version epoch = 0;
  ColumnId column = 0;
};
using InheritedColumns = std::map<ColumnId, ColumnOrigin>;
// By user and column, which is 0 for the whole table.
using NewGrants = std::map<std::pair<std::string, ColumnId>, pb::Grant>;

struct TableDefinition {
  TableId id = 0;  // 0 for a table that an open transaction created.
  TableName name;
  std::vector<pb::Column> columns;
  pb::TableOptions options;
  pb::ObjectKind kind = pb::TABLE;
  std::string view_query;
  ColumnId last_column_id = 0;  // Dropped columns count.
  Version columns_changed = 0;  // 0 if they are as the table was created.
  Version epoch = 0;            // The RESTORE that brought these column IDs from another table, or 0.
  std::shared_ptr<const InheritedColumns> inherited;  // Null if every column was made here.
  // Only as an open transaction sees a table that it has created, since no grant of a user can name that yet.
  std::shared_ptr<const NewGrants> new_grants;
};

// Without the schema if that is the default one.
std::string DisplayName(const TableName& name);

// Under which a schema itself is kept.
inline TableName NameOfSchema(std::string schema) { return {std::move(schema), ""}; }

struct DatedDefinition {
  std::shared_ptr<const TableDefinition> definition;
  Version last = 0;  // The last version that had it.
};

// A source of a policy, by what no rename changes. With table 0, it is unknown.
struct IdentifiedSource {
  TableId table = 0;
  std::vector<ColumnOrigin> columns;
};

// What a dropped table leaves to govern its past and that of the tables which it replaced.
struct Remains {
  std::shared_ptr<const TableDefinition> definition;  // The last that was committed.
  std::vector<IdentifiedSource> sources;              // As TiedSourcesOf lists them.
};

// What has become of a table or view.
struct Fate {
  TableName name;  // That it has, or had when it was dropped.
  Version dropped = kNever;
  TableId heir = 0;                        // Replaced it or brought it back.
  bool heir_is_guess = false;              // Earlier releases noted none.
  bool heir_is_undrop = false;             // The heir is what its UNDROP made, with no table between.
  bool name_reused = false;                // It has no heir, and a table has since been made under its name.
  std::shared_ptr<const Remains> remains;  // Null if it is not dropped, or an earlier release has collected it.
  Version created = 0;
  // If it is not dropped: since when its name has only passed from one holder straight to the next.
  Version name_held_since = 0;
};

struct LiveFile {
  pb::DataFile file;
  Version added_version = 0;
  Match match = Match::kSome;
};

struct FileCount {
  uint64_t files = 0;
  uint64_t rows = 0;
  uint64_t sure_rows = 0;  // In the files that match whole.
};

struct Family;
struct TableFiles;
struct FamilyLoads;
class ObjectRecord;
class OldViewSources;
class PolicyUse;
class Tags;
class Users;

// One table at one version. Immutable and thread-safe. Its files exist while the snapshot that gave it is held.
class Table {
 public:
  virtual ~Table() = default;

  virtual const TableDefinition& definition() const = 0;
  // The last version that changed it; empty if it includes uncommitted changes.
  virtual std::optional<Version> last_change() const = 0;
  virtual uint64_t row_count() const = 0;
  virtual uint64_t file_count() const = 0;
  // Encloses every live value, perhaps loosely. Its null_count is 0 only if there is no NULL. It says nothing of a
  // table that has a row rule.
  virtual pb::ColumnStats Summarize(ColumnId column) const = 0;
  // The files that may hold a matching row, oldest first.
  virtual std::vector<LiveFile> Prune(const Predicate& predicate) const = 0;
  // Of the files that Prune would give, without listing them.
  virtual FileCount Count(const Predicate& predicate) const;
  // Those of them with just this match, until they have enough rows.
  virtual std::vector<LiveFile> PruneTo(const Predicate& predicate, Match match, uint64_t enough_rows) const;
  // For the catalog's own use.
  virtual const TableFiles& files() const = 0;
};

struct FileDiff {
  std::vector<LiveFile> added;
  std::vector<LiveFile> removed;
};

// The files that only one of them has; null has none. For two versions of a table, the cost is that of the difference.
FileDiff DiffFiles(const Table* before, const Table* after);

// What one version did to the files under one name.
struct VersionChange {
  Version version = 0;
  bool same_rows = false;               // It was a compaction.
  std::shared_ptr<const Table> before;  // Either is null if no table had the name.
  std::shared_ptr<const Table> after;
  FileDiff files;
};

// The files that an operation brings to the catalog.
const google::protobuf::RepeatedPtrField<pb::NewFile>& NewFilesOf(const pb::Operation& operation);
// Both lists ascend. The second also has the write's derived files, of which some may have been committed before.
std::vector<FileId> NewTableFileIds(const pb::Write& write);
std::vector<FileId> NewFileIds(const pb::Write& write);

struct HistoryEntry {
  Version version = 0;
  Timestamp committed_at;
  std::string table_name;
  std::string operation;
  std::string user_name;
  std::string request_id;
  uint64_t rows_added = 0;
  uint64_t rows_removed = 0;
  bool readable = false;
  TableId table_id = 0;
  std::string statement;
};

struct KnownRequest {
  Version version = 0;
  std::string digest;
  std::shared_ptr<const pb::RequestTrace> trace;             // Never null.
  std::shared_ptr<const std::string_view> later_milestones;  // As in pb::Write, or null.
};

// Not a version, but what a transaction with changes of its own reads at. A version always means committed state.
inline constexpr Version kStaged = kNever - 1;

// The database as of one version, with the past that retention keeps. Thread-safe.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  virtual Version version() const = 0;
  // What to find and list tables at when no version is named: version(), or kStaged.
  virtual Version now() const { return version(); }
  // Null if no table, view, function or schema had the name at that version. Throws 72000 if the version has left
  // retention, and 22023 if it is past version().
  virtual std::shared_ptr<const Table> FindTable(const TableName& name, Version at) = 0;
  // Finds it at now() for a view that lends the grants of `lender`. Those decide which columns are open, while row
  // policies bind the snapshot's own user. An administrator needs no loan.
  virtual std::shared_ptr<const Table> FindLent(const TableName& name, const pb::UserRef& /*lender*/) {
    return FindTable(name, now());
  }
  // Finds it whatever its name was then, and without uncommitted changes. It gives null if the table did not exist at
  // that version, also after its drop, and is otherwise as FindTable.
  virtual std::shared_ptr<const Table> FindTableById(TableId id, Version at) = 0;
  // The last version of the table in retention that was most recently dropped under this name and not brought back,
  // as of version `at`; null if there is none. Throws 72000 if there may have been one.
  virtual std::shared_ptr<const Table> FindDropped(const TableName& name, Version at,
                                                   std::span<const TableId> passed_over) = 0;
  // The committed versions in (after, through] that changed files or columns under the name, oldest first. They are
  // pinned. Throws as FindTable does for any version from `after` on, and 54000 for too many.
  virtual std::vector<VersionChange> Changes(const TableName& name, Version after, Version through) = 0;
  // Tables, views and schemas other than the default one, by name, but for those that have left retention. Throws 72000
  // if that leaves no table.
  virtual std::vector<TableDefinition> ListObjects(Version at) = 0;
  std::vector<TableDefinition> ListTables(Version at);
  // The version that was current at `time`. May block. Throws 22023 for the future and 72000 for the forgotten past.
  // A very recent time may give a version past version(), which this snapshot can then read too.
  virtual Version VersionAt(Timestamp time) = 0;
  virtual std::shared_ptr<const Tags> tags() = 0;
  // Throws 42704 if there is no such tag.
  virtual Version VersionOfTag(const std::string& name);
  virtual std::vector<pb::Warehouse> Warehouses() = 0;
  virtual std::shared_ptr<const Users> users() = 0;
  // As of the version `newest`, which may be past version(). Empty if the table is forgotten.
  virtual std::optional<Fate> FateOf(TableId id, Version newest) = 0;
  // As of the version `newest` too. If the table is forgotten, the family is empty and its whole past is closed.
  virtual Family FamilyOf(TableId id, Version newest) = 0;
  // Those that are kept of the versions from `first` to `last`, in order. Pins nothing.
  virtual std::vector<DatedDefinition> DefinitionsOf(TableId id, Version first, Version last) = 0;
  // May be null.
  virtual std::shared_ptr<const OldViewSources> old_view_sources() = 0;
  // The one whose reads this only records. Null for any other kind.
  virtual std::shared_ptr<Snapshot> behind() const { return nullptr; }
  // From now on it refuses what its user may no longer read in `newer`.
  virtual void HeedRevocations(Snapshot& /*newer*/) {}
  // Null for the snapshots of the built-in administrator and of the system, whom no policy binds.
  virtual std::shared_ptr<PolicyUse> policy_use() { return nullptr; }
  // From now on it also keeps what a rewrite of its files needs to undo later compactions.
  virtual void ExpectRewrites() {}
  // Its statement will look up no further table, so it need not keep them all for much longer.
  virtual void EndLookups() {}
  // Another snapshot of this version that keeps just these tables, which this one must have found at it. May be null.
  virtual std::shared_ptr<Snapshot> Narrowed(std::span<const TableId> /*tables*/) { return nullptr; }
  virtual std::vector<HistoryEntry> History() = 0;
  // The write that was committed with this request_id, at or before version().
  virtual std::optional<KnownRequest> FindRequest(const std::string& /*request_id*/) { return std::nullopt; }
  // The newest commit, even after version(), that loaded a file with this fingerprint into the table.
  virtual std::optional<Version> FindLoad(TableId /*table*/, uint64_t /*fingerprint*/) { return std::nullopt; }
  // Which of the store's objects the table has had by now(). Null for none.
  virtual std::shared_ptr<const ObjectRecord> ObjectsOf(const TableDefinition& /*table*/) { return nullptr; }
  // Tells which objects the family of a name has recorded by now(), apart from the committed record of the table
  // `except`. It is null only in a snapshot that no write is drafted on.
  virtual std::shared_ptr<const FamilyLoads> LoadsOfFamily(const TableName& /*name*/, TableId /*except*/) {
    return nullptr;
  }
};

inline std::shared_ptr<Snapshot> Unrecorded(std::shared_ptr<Snapshot> snapshot) {
  while (auto behind = snapshot->behind()) snapshot = std::move(behind);
  return snapshot;
}

// What a transaction sees: `base` with the operations of `write` applied, at now(). Reads of versions are
// unchanged. Throws what committing `write` on top of `base` would.
std::shared_ptr<Snapshot> WithUncommitted(std::shared_ptr<Snapshot> base, const pb::Write& write);

}  // namespace varve::catalog
