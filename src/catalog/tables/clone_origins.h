#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "catalog/checkpoint.pb.h"
#include "catalog/tables/tables.h"

namespace varve::catalog {

// Remembers which table each clone came from, and whether the rows or columns of either have changed since. If both
// have, the clone may not take that table's name, since that would take back writes which nobody has looked at.
//
// For example, `trial` is cloned from `sales` and repaired, while a job loads into `sales`. Neither CREATE OR REPLACE
// ... CLONE nor a rename can then put `trial` in the place of `sales`. A backup that was never changed can go back.
//
// It goes by names, as jobs do. So a table that takes over the source's name counts as a change of the source.
class CloneOrigins {
 public:
  // A clone of a clone remembers this many of the tables before it.
  static constexpr size_t kMostOrigins = 8;

  // What has become of a table whose committed version a write clones.
  struct Source {
    std::optional<NameKey> name;  // It has none if it is dropped.
    bool changed_unseen = false;  // It has changed since the writer's snapshot.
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

    bool IsFrom(uint64_t name) const { return source_then == name || source_now == name; }
  };
  class Follower;

  std::vector<Origin> origins_;  // Those of one clone have its nearest source first.
};

}  // namespace varve::catalog
