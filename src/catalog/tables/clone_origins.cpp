#include "catalog/tables/clone_origins.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/error.h"

namespace varve::catalog {
namespace {

// No table's ID has this bit, so it tells a name from a dropped clone.
constexpr uint64_t kIsName = uint64_t{1} << 63;
// An origin has this for both names if it stands for those that were too many to keep.
constexpr uint64_t kUntold = 0;
// An origin awaits this if no UNDROP can bring its source back.
constexpr TableId kNoTable = UINT64_MAX;
// Release 0.5.0 kept this many origins, and forgot the rest.
constexpr size_t kMostOldOrigins = 8;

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
  Follower(std::vector<Origin>& origins, const FindSource& find_source, uint32_t rules)
      : origins_(origins), find_source_(find_source), goes_by_ids_(rules > 7) {}

  void Add(const pb::Operation& operation) {
    const uint64_t name = HashOf(operation.table());
    if (operation.keeps_grants() && goes_by_ids_) FollowHeir(name);
    if (operation.has_drop_table()) {
      Drop(name, operation.table().id());
    } else if (operation.has_rename()) {
      Rename(name, operation.table().id(), operation.rename());
    } else if (operation.has_clone()) {
      operation.clone().undrop() ? Undrop(operation) : Clone(operation);
    } else if (operation.has_create_table() || ChangesRowsOrColumns(operation)) {
      NoteChange(name);
      if (operation.has_truncate()) truncated_.insert(name);
    }
  }

 private:
  // Where a committed table is at this point of the write.
  struct Place {
    uint64_t name = 0;  // It is the last one if the table is dropped.
    bool is_dropped = false;
  };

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

  static bool Follows(const Origin& origin, uint64_t name) { return origin.source_now == name && origin.awaits == 0; }

  // The replaced table can still be undropped, so the heir gets an origin of its own, which later heirs take over.
  void FollowHeir(uint64_t name) {
    for (auto origin = origins_.begin(); origin != origins_.end(); ++origin) {
      if (origin->source_now != name || origin->awaits != last_dropped_) continue;
      if (!origin->follows_heir && origin->awaits != kNoTable) origin = origins_.insert(origin + 1, Origin(*origin));
      origin->follows_heir = true;
      origin->awaits = 0;
    }
  }

  void Drop(uint64_t name, TableId table) {
    of_last_dropped_ = Take(name);
    last_dropped_ = table == 0 ? kNoTable : table;
    vacated_.insert(name);
    for (Origin& origin : origins_) {
      if (goes_by_ids_ && Follows(origin, name)) origin.awaits = last_dropped_;
    }
    if (table == 0) return;
    Keep(table, of_last_dropped_);
    moved_[table] = {name, /*is_dropped=*/true};
  }

  void Undrop(const pb::Operation& operation) {
    const uint64_t name = HashOf(operation.table());
    const TableId table = operation.clone().source().id();
    for (Origin& origin : origins_) {
      if (origin.awaits != table) continue;
      origin.awaits = 0;
      origin.source_now = name;
    }
    Arrive(name, operation.table().name(), Take(table));
  }

  void Keep(uint64_t clone, std::vector<Origin> origins) {
    for (Origin& origin : origins) origin.clone = clone;
    origins_.append_range(origins);
  }

  void Rename(uint64_t from, TableId table, const pb::Operation::Rename& rename) {
    const uint64_t to = HashOf(rename);
    if (from == to) return;
    if (table != 0) moved_[table] = {to};
    vacated_.insert(from);
    Arrive(to, rename.name(), Take(from));
    for (Origin& origin : origins_) {
      if (Follows(origin, from)) {
        origin.source_now = to;
      } else {
        origin.source_changed |= origin.IsFrom(to);
      }
    }
    truncated_.erase(to);
    if (truncated_.contains(from)) truncated_.insert(to);
  }

  // The name that a past version had may be another table's by now, also through this write.
  Place PlaceOfSource(const pb::Operation::Clone& clone, const Source& committed) const {
    if (!clone.has_version()) return {HashOf(clone.source())};
    if (const auto moved = moved_.find(clone.source().id()); moved != moved_.end()) return moved->second;
    return committed.name ? Place{HashOf(*committed.name)} : Place{HashOf(clone.source()), /*is_dropped=*/true};
  }

  // A source that was dropped lives on in the table that has replaced it or brought it back.
  void FindDroppedSource(Origin& origin, const Lineage::Member& holder) const {
    const auto moved = moved_.find(holder.id);
    const Place place =
        moved != moved_.end() ? moved->second : Place{HashOf(KeyOf(holder.fate.name)), holder.fate.dropped != kNever};
    origin.source_now = place.name;
    origin.awaits = place.is_dropped ? holder.id : 0;
  }

  void Shorten(std::vector<Origin>& origins) const {
    if (!goes_by_ids_) return origins.resize(std::min(origins.size(), kMostOldOrigins));
    if (origins.size() <= kMostOrigins) return;
    const bool clone_changed = std::ranges::any_of(origins | std::views::drop(kMostOrigins), &Origin::clone_changed);
    origins.resize(kMostOrigins);
    origins.push_back(
        {.source_then = kUntold, .source_now = kUntold, .clone_changed = clone_changed, .source_changed = true});
  }

  void Clone(const pb::Operation& operation) {
    const pb::Operation::Clone& clone = operation.clone();
    const uint64_t name = HashOf(operation.table());
    const Source committed = clone.has_version() ? find_source_(clone.source().id()) : Source();
    const auto [source_now, is_dropped] = PlaceOfSource(clone, committed);
    const uint64_t source = is_dropped ? clone.source().id() : source_now;
    // A table that replaces itself by its clone stays the clone of what it was.
    std::vector<Origin> origins = source == name && operation.keeps_grants() ? of_last_dropped_ : Of(source);
    if (source_now != name) {
      const uint64_t source_then = HashOf(clone.source());
      origins.insert(origins.begin(), {.source_then = source_then == name ? source_now : source_then,
                                       .source_now = source_now,
                                       .source_changed = committed.changed_unseen});
      if (is_dropped && goes_by_ids_) FindDroppedSource(origins.front(), committed.holder);
    }
    Shorten(origins);
    NoteChangeOfSource(name);
    Arrive(name, operation.table().name(), std::move(origins));
    truncated_.erase(name);
    NotePublished(source, name);
  }

  // The table of that name now has nothing that the clone could take back, so the clone may be published once more. If
  // the source was renamed, that says nothing of the table under its other name.
  void NotePublished(uint64_t clone, uint64_t name) {
    for (auto published = origins_.begin(); published != origins_.end(); ++published) {
      if (published->clone != clone || !published->IsFrom(name)) continue;
      Origin other = *published;
      if (goes_by_ids_ && other.source_then != name) other.awaits = kNoTable;
      other.source_then = other.source_now = other.source_then == name ? other.source_now : other.source_then;
      *published = {.clone = clone, .source_then = name, .source_now = name, .clone_changed = other.clone_changed};
      if (other.source_now != name) published = origins_.insert(published + 1, other);
      if (!goes_by_ids_) return;
    }
    // The origins of the source and of its heir may have become the same.
    if (goes_by_ids_) origins_.erase(std::ranges::unique(origins_).begin(), origins_.end());
  }

  void NoteChangeOfSource(uint64_t name) {
    for (Origin& origin : origins_) origin.source_changed |= origin.IsFrom(name);
  }

  // A table with these origins gets the name. One that takes the place of a source is from then on a clone only of the
  // tables that this source came from.
  void Arrive(uint64_t name, const std::string& spelling, std::vector<Origin> origins) {
    const auto is_replaced = [&](const Origin& origin) { return origin.IsFrom(name); };
    if (const auto replaced = std::ranges::find_if(origins, is_replaced); replaced != origins.end()) {
      RequireNothingTakenBack(*replaced, name, spelling);
      origins.erase(origins.begin(), replaced);
      std::erase_if(origins, is_replaced);
    } else if (!origins.empty() && origins.back().IsFrom(kUntold) && origins.back().clone_changed) {
      RequireNoUntoldSource(name, spelling);
    }
    Keep(name, std::move(origins));
  }

  // Any table that this write has put aside, or that has a clone, may be one of the sources that were not kept.
  void RequireNoUntoldSource(uint64_t name, const std::string& spelling) const {
    const auto is_from_it = [&](const Origin& origin) { return origin.IsFrom(name); };
    if (truncated_.contains(name) || (!vacated_.contains(name) && std::ranges::none_of(origins_, is_from_it))) return;
    throw Error("55000",
                "the clone comes from too long a line of clones to tell whether it would take back changes of table "
                "\"{}\"; nothing was committed. To give up any such changes, TRUNCATE that table first in the same "
                "transaction",
                spelling);
  }

  void RequireNothingTakenBack(const Origin& replaced, uint64_t name, const std::string& spelling) const {
    if (!replaced.clone_changed || !replaced.source_changed || truncated_.contains(name) ||
        truncated_.contains(replaced.source_now))
      return;
    throw Error("55000",
                "table \"{0}\" and its clone have both changed since the clone was made, so putting the clone in its "
                "place would take back the changes of \"{0}\"; nothing was committed. Keep both with ALTER TABLE ... "
                "PUBLISH, or repair \"{0}\" itself. "
                "To give those changes up, TRUNCATE it first in the same transaction (after UNDROP, if it is "
                "dropped)",
                spelling);
  }

  std::vector<Origin>& origins_;
  const FindSource& find_source_;
  const bool goes_by_ids_;  // Writes of release 0.5.0 moved an origin with any table that had its source's name.
  std::vector<Origin> of_last_dropped_;
  TableId last_dropped_ = kNoTable;
  std::set<uint64_t> vacated_;      // The write has dropped or renamed tables of these names.
  std::map<TableId, Place> moved_;  // The write has renamed or dropped these tables.
  std::set<uint64_t> truncated_;    // The writer has given up these tables' rows.
};

CloneOrigins::CloneOrigins(const pb::CheckpointHead& head) {
  for (const pb::SavedCloneOrigin& saved : head.clone_origins()) {
    origins_.push_back({saved.clone(), saved.source_then(), saved.source_now(), saved.clone_changed(),
                        saved.source_changed(), saved.awaits(), saved.follows_heir()});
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
    saved.set_awaits(origin.awaits);
    saved.set_follows_heir(origin.follows_heir);
  }
}

void CloneOrigins::Collect(const Tables& tables) {
  if (origins_.empty()) return;
  absl::flat_hash_set<uint64_t> kept = {kUntold};
  for (const Tables::Naming& naming : tables.Namings()) {
    const TableHistory* table = tables.Find(naming.table);
    if (table && table->horizon() < naming.to) kept.insert({naming.table, HashOf(naming.name)});
  }
  std::erase_if(origins_, [&](const Origin& origin) {
    const bool may_return = origin.awaits != 0 && kept.contains(origin.awaits);
    return !kept.contains(origin.clone) ||
           !(may_return || kept.contains(origin.source_then) || kept.contains(origin.source_now));
  });
}

void CloneOrigins::Follow(const pb::Write& write, const FindSource& find_source) {
  Follower follower(origins_, find_source, write.rules());
  for (const pb::Operation& operation : write.operations()) follower.Add(operation);
}

}  // namespace varve::catalog
