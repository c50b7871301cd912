#include "catalog/tables/clone_origins.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/error.h"

namespace varve::catalog {
namespace {

// No table's ID has this bit, so it tells a name from a dropped clone.
constexpr uint64_t kIsName = uint64_t{1} << 63;

uint64_t HashOf(const NameKey& name) { return kIsName | HashOfName(name); }
uint64_t HashOf(const auto& table) { return HashOf(KeyOf({table.schema(), table.name()})); }

bool ChangesRowsOrColumns(const pb::Operation& operation) {
  const pb::Operation::Rewrite& rewrite = operation.rewrite();
  return !operation.append().files().empty() || operation.has_truncate() || operation.has_restore() ||
         operation.has_set_columns() ||
         (!rewrite.same_rows() && (!rewrite.removed_ids().empty() || !rewrite.files().empty()));
}

}  // namespace

// Takes the operations of one write, in order.
class CloneOrigins::Follower {
 public:
  Follower(std::vector<Origin>& origins, const FindSource& find_source)
      : origins_(origins), find_source_(find_source) {}

  void Add(const pb::Operation& operation) {
    const uint64_t name = HashOf(operation.table());
    if (operation.has_drop_table()) {
      Drop(name, operation.table().id());
    } else if (operation.has_rename()) {
      Rename(name, operation.rename());
    } else if (operation.has_clone()) {
      operation.clone().undrop() ? Undrop(operation) : Clone(operation);
    } else if (operation.has_create_table() || ChangesRowsOrColumns(operation)) {
      NoteChange(name);
      if (operation.has_truncate()) truncated_.insert(name);
    }
  }

 private:
  std::vector<Origin> Of(uint64_t clone) const {
    return origins_ | std::views::filter([&](const Origin& origin) { return origin.clone == clone; }) |
           std::ranges::to<std::vector>();
  }

  std::vector<Origin> Take(uint64_t clone) {
    std::vector<Origin> taken = Of(clone);
    std::erase_if(origins_, [&](const Origin& origin) { return origin.clone == clone; });
    return taken;
  }

  void NoteChange(uint64_t name) {
    truncated_.erase(name);
    for (Origin& origin : origins_) {
      origin.clone_changed |= origin.clone == name;
      origin.source_changed |= origin.IsFrom(name);
    }
  }

  void Drop(uint64_t name, TableId table) {
    of_last_dropped_ = Take(name);
    if (table != 0) Keep(table, of_last_dropped_);
  }

  void Undrop(const pb::Operation& operation) {
    Arrive(HashOf(operation.table()), operation.table().name(), Take(operation.clone().source().id()));
  }

  void Keep(uint64_t clone, std::vector<Origin> origins) {
    for (Origin& origin : origins) origin.clone = clone;
    origins_.append_range(origins);
  }

  void Rename(uint64_t from, const pb::Operation::Rename& rename) {
    const uint64_t to = HashOf(rename);
    if (from == to) return;
    Arrive(to, rename.name(), Take(from));
    for (Origin& origin : origins_) {
      if (origin.source_now == from) {
        origin.source_now = to;
      } else {
        origin.source_changed |= origin.IsFrom(to);
      }
    }
    truncated_.erase(to);
    if (truncated_.contains(from)) truncated_.insert(to);
  }

  void Clone(const pb::Operation& operation) {
    const pb::Operation::Clone& clone = operation.clone();
    const uint64_t name = HashOf(operation.table());
    const uint64_t source_then = HashOf(clone.source());
    // The name that a past version had may be another table's by now.
    const Source past = clone.has_version() ? find_source_(clone.source().id()) : Source();
    const bool is_dropped = clone.has_version() && !past.name;
    const uint64_t source_now = past.name ? HashOf(*past.name) : source_then;
    const uint64_t source = is_dropped ? clone.source().id() : source_now;
    // A table that replaces itself by its clone stays the clone of what it was.
    std::vector<Origin> origins = source == name && operation.keeps_grants() ? of_last_dropped_ : Of(source);
    if (source_then != name && source_now != name) {
      origins.insert(origins.begin(),
                     {.source_then = source_then, .source_now = source_now, .source_changed = past.changed_unseen});
    }
    origins.resize(std::min(origins.size(), kMostOrigins));
    NoteChangeOfSource(name);
    Arrive(name, operation.table().name(), std::move(origins));
    truncated_.erase(name);
    // A clone that has been published like this is level with its source again, and may be published once more.
    for (Origin& origin : origins_) {
      if (origin.clone == source && origin.IsFrom(name)) origin.clone_changed = origin.source_changed = false;
    }
  }

  void NoteChangeOfSource(uint64_t name) {
    for (Origin& origin : origins_) origin.source_changed |= origin.IsFrom(name);
  }

  // A table with these origins gets the name. One that takes the place of a source is no clone from then on.
  void Arrive(uint64_t name, const std::string& spelling, std::vector<Origin> origins) {
    const auto replaced = std::ranges::find_if(origins, [&](const Origin& origin) { return origin.IsFrom(name); });
    if (replaced == origins.end()) return Keep(name, std::move(origins));
    if (!replaced->clone_changed || !replaced->source_changed || truncated_.contains(name) ||
        truncated_.contains(replaced->source_now))
      return;
    throw Error("55000",
                "table \"{0}\" and its clone have both changed since the clone was made, so putting the clone in its "
                "place would take back the changes of \"{0}\"; nothing was committed. Repair \"{0}\" itself, or a new "
                "clone. To give those changes up, TRUNCATE it first in the same transaction (after UNDROP, if it is "
                "dropped), or make it with CREATE OR "
                "REPLACE TABLE ... AS SELECT",
                spelling);
  }

  std::vector<Origin>& origins_;
  const FindSource& find_source_;
  std::vector<Origin> of_last_dropped_;
  std::set<uint64_t> truncated_;  // The writer has given up these tables' rows.
};

CloneOrigins::CloneOrigins(const pb::CheckpointHead& head) {
  for (const pb::SavedCloneOrigin& saved : head.clone_origins()) {
    origins_.push_back(
        {saved.clone(), saved.source_then(), saved.source_now(), saved.clone_changed(), saved.source_changed()});
  }
}

void CloneOrigins::Save(pb::CheckpointHead& head) const {
  for (const Origin& origin : origins_) {
    pb::SavedCloneOrigin& saved = *head.add_clone_origins();
    saved.set_clone(origin.clone);
    saved.set_source_then(origin.source_then);
    saved.set_source_now(origin.source_now);
    saved.set_clone_changed(origin.clone_changed);
    saved.set_source_changed(origin.source_changed);
  }
}

void CloneOrigins::Collect(const Tables& tables) {
  if (origins_.empty()) return;
  absl::flat_hash_set<uint64_t> kept;
  for (const Tables::Naming& naming : tables.Namings()) {
    const TableHistory* table = tables.Find(naming.table);
    if (table && table->horizon() < naming.to) kept.insert({naming.table, HashOf(naming.name)});
  }
  std::erase_if(origins_, [&](const Origin& origin) {
    return !kept.contains(origin.clone) || !(kept.contains(origin.source_then) || kept.contains(origin.source_now));
  });
}

void CloneOrigins::Follow(const pb::Write& write, const FindSource& find_source) {
  Follower follower(origins_, find_source);
  for (const pb::Operation& operation : write.operations()) follower.Add(operation);
}

}  // namespace varve::catalog
