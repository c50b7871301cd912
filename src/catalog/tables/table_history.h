#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "catalog/containers/shared_queue.h"
#include "catalog/tables/family.h"
#include "catalog/tables/packed_definition.h"
#include "catalog/tables/saved_origins.h"
#include "catalog/tables/table_change.h"

namespace varve::catalog {

// One table through the versions that are still kept. Queries are refused below its horizon. Collection follows at a
// distance: it spares everything from the floor on, which is the horizon as every lease has seen it, and pinned
// versions.
class TableHistory {
 public:
  TableHistory(TableId id, Version created) : id_(id), created_(created), floor_(created) {}

  void Apply(const TableChange& change, Version version);
  // Of a dropped table, if they are large: its earlier definitions then take a fraction of the room.
  void PackDefinitions();
  // Lets every version go that a commit up to `aged` has replaced.
  void AdvanceHorizon(Version aged, Slot slot);
  // Does the same for VACUUM. No write can undo a compaction up to then, which would bring back deleted rows' files.
  void Expire(Version through, Slot slot);
  // Takes out files that nobody can read any more, until `garbage` is full.
  void Collect(Slot seen_slot, std::set<Version> pinned, Version oldest_rewriter, Garbage& garbage);

  // Null if that version was collected, which a version from the horizon on never is.
  std::shared_ptr<const Table> At(Version version) const;
  // The versions in (after, through] that changed it, of those from the floor on.
  std::vector<Version> VersionsIn(Version after, Version through) const;
  // Those that are kept of the versions from `first` to `last`, in order.
  std::vector<DatedDefinition> Definitions(Version first, Version last) const;
  // Whether its columns, or rows that may match, have changed after `base`. True if that can no longer be told,
  // which 0.1.0 also said of a pinned version below the floor.
  bool MayHaveChanged(Version base, const Predicate& rows, bool trusts_pins) const;
  // Known as long as an earlier version is kept.
  std::optional<Compaction> CompactionAt(Version version) const;
  void MarkUndropped(Version version) {
    undropped_ = true;
    undropped_in_ = version;
  }
  // A dropped table keeps the retention that it had, also if that was the default.
  void set_default_at_drop(Duration retention) { default_at_drop_ = retention; }
  // For a dropped table, in place of the one that it had.
  void ReplaceRetention(Duration retention);
  void set_retention_of_heir(Duration retention) { retention_of_heir_ = retention; }
  void set_was_opened(bool was_opened) { was_opened_ = was_opened; }
  void set_heir(TableId heir) { heir_ = heir; }
  // For a table that has just been dropped.
  void SetSources(std::vector<IdentifiedSource> sources);
  // For a dropped table, in place of what its last version had. The sources must then be set again.
  void ReplaceRowSecurity(pb::RowSecurity security);
  void set_dropped_as(TableName name) { dropped_as_ = std::move(name); }

  Version created() const { return created_; }
  bool undropped() const { return undropped_; }
  // 0 if an earlier release did that.
  Version undropped_in() const { return undropped_in_; }
  // The table that replaced it or brought it back, or 0. Like the next, it is unset if an earlier release did that.
  TableId heir() const { return heir_; }
  const std::optional<TableName>& dropped_as() const { return dropped_as_; }
  // Whether it, or a table whose heir it is, was given DISABLE ROW LEVEL SECURITY and has been open since.
  bool was_opened() const { return was_opened_; }
  // Outlasts its versions. See Fate.
  const std::shared_ptr<const Remains>& remains() const { return remains_; }
  // Only of the columns of pinned versions. It may be null.
  const std::shared_ptr<const LostColumns>& lost_columns() const { return lost_columns_; }
  Version horizon() const { return steps_.empty() ? floor_ : steps_.back().horizon; }
  Version oldest_kept() const { return pinned_.empty() ? floor_ : pinned_.front().state.from; }
  Version dropped() const { return dropped_; }
  // Tells whether it is known to be no session's temporary table.
  bool IsLasting() const;
  // Zero once all of it has left retention.
  Duration Retention(Duration by_default) const;
  // Of a view.
  const google::protobuf::RepeatedPtrField<pb::TableRef>& Sources() const;
  // Of the definitions that it keeps from the floor on.
  uint64_t definition_bytes() const;
  // Together they have the files of every version that is kept.
  std::vector<FileIndex> indexes() const;
  bool collected() const { return states_.empty() && pinned_.empty() && generations_.empty(); }

  void Save(pb::SavedTable& saved, BlobNumbers& blobs) const;
  // `guessed` gives origins to the columns of an earlier release.
  static TableHistory Load(const pb::SavedTable& saved, const Blobs& blobs, OriginsGuesser& guessed);

 private:
  struct State {
    Version from = 0;
    std::shared_ptr<const TableDefinition> definition;
    uint64_t row_count = 0;
    uint64_t file_count = 0;
    Version rows_written = 0;  // These two are as in TableFiles.
    Version rows_revised = 0;
    uint64_t definition_bytes = 0;                   // Without what it shares with the one before.
    uint64_t defined_so_far = 0;                     // The bytes of its definition and the earlier ones.
    std::shared_ptr<const PackedDefinition> packed;  // In place of `definition`. Never so in the last state.

    const void* identity() const { return packed ? static_cast<const void*>(packed.get()) : definition.get(); }
    std::shared_ptr<const TableDefinition> Whole() const;
    void Pack(PackedDefinition::Difference difference, const PackedDefinition* before);
  };
  struct PinnedState {
    State state;
    Version to;
  };
  // The files of the versions [from, to). TRUNCATE starts a new one, and so touches no file.
  struct Generation {
    Version from = 0;
    Version to = kNever;
    FileIndex index;
  };
  struct HorizonStep {
    Slot slot;
    Version horizon;
  };

  const State* StateAt(Version version) const;
  void PinCompactionInputs(Version oldest_rewriter, std::set<Version>& pinned);
  void PushState(State state);
  void CollectStates(const KeptVersions& kept);
  void RememberLostColumns(LostColumns lost);

  TableId id_;
  Version created_;
  Version dropped_ = kNever;
  std::optional<pb::TableOptions> options_at_drop_;  // If they differ from those of its last version.
  std::optional<Duration> default_at_drop_;
  Duration retention_of_heir_{};
  bool undropped_ = false;
  bool was_opened_ = false;
  Version undropped_in_ = 0;
  TableId heir_ = 0;
  std::optional<TableName> dropped_as_;
  std::shared_ptr<const Remains> remains_;
  std::shared_ptr<const LostColumns> lost_columns_;
  Version rows_changed_ = 0;  // The last version that did, which a compaction is not.
  Version floor_;
  std::deque<HorizonStep> steps_;    // Those that some lease has not seen.
  std::vector<PinnedState> pinned_;  // Below the floor.
  SharedQueue<State> states_;        // From the floor on, each lasting until the next.
  std::vector<Generation> generations_;
  SharedQueue<Compaction> compactions_;
};

// What it takes in a checkpoint.
uint64_t BytesOf(const TableDefinition& definition);

}  // namespace varve::catalog
