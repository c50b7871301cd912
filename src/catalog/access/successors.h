#pragma once

#include <map>
#include <utility>
#include <vector>

#include "catalog/tables/lineage.h"
#include "catalog/tables/places.h"

namespace varve::catalog {

// A table or view that has a say in the past of another.
struct Successor {
  const Lineage* lineage = nullptr;  // Null if it is forgotten.
  ColumnLinks links;
  Version grants_before = kNever;  // Older grants open the past only to its readers. Its policies always count.
};

// The rule of "Later tables of the same name" in docs/security.md. It goes by the name under which a version is read,
// and by who has had that name since. Follows each link once. For one thread at a time.
class Successors {
 public:
  using Found = std::map<TableId, Successor>;  // By the last of each lineage.

  // As of the version `newest`, like `lineages`. Both references must outlive it.
  Successors(Snapshot& snapshot, Version newest, Lineages& lineages)
      : snapshot_(snapshot), newest_(newest), lineages_(lineages) {}

  // Those that have a say in version `at` of the table, or in its last.
  Found Of(TableId table, Version at);

 private:
  // A table, and what has become of its last heir. The defaults are for one that is forgotten.
  struct Holder {
    bool Has(const NameKey& name) const { return !is_dropped && (!lineage || KeyOf(lineage->last.fate.name) == name); }
    // To a name that it had before that version. Those between may then have been only in passing.
    bool WentBack(Version since) const;
    // Later than any version if it has the name now, and 0 if its last heir never had it.
    Version LastGot(const NameKey& name) const;
    bool LeftAfter(const Place& place) const;

    const Lineage* lineage = nullptr;
    TableId last = 0;
    Version created = 0;
    bool is_dropped = false;
    bool is_protected = true;
    bool is_view = false;
    std::shared_ptr<const Places> places = std::make_shared<const Places>();
    std::vector<const Place*> taken;  // Also the heir's.
  };
  // The links of the next two begin at the first holder of their Line.
  struct Counting {
    const Holder* holder = nullptr;
    ColumnLinks links;
    bool is_new = false;  // It was created under the free name.
    Version handed_on = kNever;
  };
  struct OtherName {
    const Place* place = nullptr;
    ColumnLinks links;
  };
  // The holders of one name, from one of them on.
  struct Line {
    // A view has no policies, so it cannot stand in for those of the table behind it.
    bool is_table_in_use() const { return is_in_use && !ends_in_view; }

    std::map<TableId, Counting> counting;
    // By the name, and by whether a holder's drop left it free after another had replaced that one.
    std::map<std::pair<NameKey, bool>, OtherName> other_names;
    bool is_in_use = false;  // It was handed on each time, up to one that has it now.
    bool ends_in_view = false;
  };
  // What has become of a name since a table left it.
  struct LaterUse {
    bool is_protected = false;  // Today.
    bool has_creation = false;  // A table got it in the commit that created it, and not as an heir.
  };

  const Holder& HolderOf(TableId table);
  // Of the name that the table got in that version. Null unless another has had it since.
  const Place* TakenPlace(TableId table, Version from);
  // Those that are in the place now, by way of renames and swaps alone. The links begin at its taker.
  const std::map<TableId, Counting>& SwappedIn(const Place& first);
  // This spares most reads the line of a name under which all tables are staged.
  LaterUse UseAfter(const Place& first);
  // Whether the table went on from `read` to a name that is neither one for backups nor the other of an exchange.
  bool WasPublishedAs(const Place& place, const Holder& own, const Place& read);
  // Skips the holders that were all dropped, and had left the name free, before a table was first created under it.
  OtherName SinceLastVacancy(OtherName name);
  // From the holder of `place` on, which may be null as above.
  Line LineOf(const Holder& holder, const NameKey& name, const Place* place, bool is_new);
  const Line& LineOfTaker(const Place& first);

  Snapshot& snapshot_;
  const Version newest_;
  Lineages& lineages_;
  std::map<TableId, Holder> holders_;
  std::map<const Place*, Line> lines_;
  std::map<const Place*, std::map<TableId, Counting>> swapped_in_;
  std::map<const Place*, LaterUse> later_uses_;
};

}  // namespace varve::catalog
