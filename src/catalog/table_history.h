#pragma once

#include <deque>
#include <memory>
#include <set>
#include <vector>

#include "catalog/draft.h"
#include "catalog/file_index.h"
#include "catalog/shared_queue.h"

namespace varve::catalog {

// One table through the versions that are still kept. Queries are refused below its horizon. Collection follows at a
// distance: it spares everything from the floor on, which is the horizon as every lease has seen it, and pinned
// versions.
class TableHistory {
 public:
  TableHistory(TableId id, Version created) : id_(id), floor_(created) {}

  void Apply(const TableChange& change, Version version);
  // Lets every version go that a commit up to `aged` has replaced.
  void AdvanceHorizon(Version aged, Slot slot);
  // Returns up to `limit` files that nobody can read any more.
  std::vector<FileId> Collect(Slot seen_slot, std::set<Version> pinned, size_t limit);

  // Null if that version was collected, which a version from the horizon on never is.
  std::shared_ptr<const Table> At(Version version) const;
  Version horizon() const { return steps_.empty() ? floor_ : steps_.back().horizon; }
  Version dropped() const { return dropped_; }
  Version last_change() const { return dropped_ != kNever ? dropped_ : states_.back().from; }
  // Zero once all of it has left retention.
  Duration Retention(Duration by_default) const;
  bool collected() const { return states_.empty() && pinned_.empty() && generations_.empty(); }

  void Describe(pb::SavedTable& saved) const;
  void SaveSegments(RecordWriter& writer) const;
  static TableHistory Load(const pb::SavedTable& saved, RecordReader& segments);

 private:
  struct State {
    Version from = 0;
    std::shared_ptr<const TableDefinition> definition;
    uint64_t row_count = 0;
    uint64_t file_count = 0;
  };
  struct PinnedState {
    State state;
    Version to;
  };
  // The files from the previous generation's end until `to`. TRUNCATE starts a new one, and so touches no file.
  struct Generation {
    Version to = kNever;
    FileIndex index;
  };
  struct HorizonStep {
    Slot slot;
    Version horizon;
  };
  class Handle;

  const State* StateAt(Version version) const;
  void CollectStates(const KeptVersions& kept);

  TableId id_;
  Version dropped_ = kNever;
  Version floor_;
  std::deque<HorizonStep> steps_;    // Those that some lease has not seen.
  std::vector<PinnedState> pinned_;  // Below the floor.
  SharedQueue<State> states_;        // From the floor on, each lasting until the next.
  std::vector<Generation> generations_;
};

}  // namespace varve::catalog
