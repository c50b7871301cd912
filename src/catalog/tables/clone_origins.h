#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/tables/lineage.h"
#include "catalog/tables/tables.h"

namespace varve::catalog {

// Remembers which table each clone came from, and whether the rows or columns of either have changed since. If both
// have, the clone may not take that table's name, since that would take back writes which nobody has looked at.
//
// For example, `trial` is cloned from `sales` and repaired, while a job loads into `sales`. Neither CREATE OR REPLACE
// ... CLONE nor a rename can then put `trial` in the place of `sales`. A backup that was never changed can go back.
//
// An origin guards the name that the source had when the clone was made, and the one that it has now or was dropped
// under. Only the source itself, known by its ID, takes the second along. A table that takes over either name counts as
// a change of the source, since jobs go by names.
class CloneOrigins {
 public:
  // A clone of a clone has this many origins, and one more that stands for all earlier ones.
  static constexpr size_t kMostOrigins = 64;

  // What has become of a table whose committed version a write clones.
  struct Source {
    std::optional<NameKey> name;  // It has none if it is dropped.
    bool changed_unseen = false;  // It has changed since the writer's snapshot.
    Lineage::Member holder;       // This is the table itself, or the last that has replaced it or brought it back.
  };
  using FindSource = std::function<Source(TableId)>;

  CloneOrigins() = default;
  explicit CloneOrigins(const pb::CheckpointHead& head);
  void Save(pb::CheckpointHead& head) const;

  // Follows a write that is otherwise allowed. It throws 55000 if that publishes such a clone, and is then of no
  // further use.
  void Follow(const pb::Write& write, const FindSource& find_source);
  // Forgets each origin whose clone or source is gone, so that no UNDROP can bring it back any more.
  void Collect(const Tables& tables);

 private:
  // Each table is given by the hash of its name, except that a dropped clone is given by its ID.
  struct Origin {
    uint64_t clone = 0;
    uint64_t source_then = 0;
    uint64_t source_now = 0;  // This follows the source's renames.
    bool clone_changed = false;
    bool source_changed = false;
    // Unless this is 0, whatever has the name `source_now` is a stranger, until the table with this ID is undropped.
    TableId awaits = 0;
    bool follows_heir = false;  // It follows the table that has replaced the source, and another origin the source.

    bool operator==(const Origin&) const = default;
    bool IsFrom(uint64_t name) const { return source_then == name || source_now == name; }
  };
  class Follower;

  std::vector<Origin> origins_;  // Those of one clone have its nearest source first.
};

}  // namespace varve::catalog
