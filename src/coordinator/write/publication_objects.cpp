#include "coordinator/write/publication_objects.h"

#include <algorithm>
#include <ranges>

#include "catalog/files/lapsed_objects.h"
#include "coordinator/transaction/operations.h"

namespace varve::coordinator {
namespace {

using catalog::ObjectRecord;
using Entry = ObjectRecord::Entry;

const Entry* FindIn(const std::vector<Entry>& sorted, const catalog::ObjectName& name) {
  const auto entry = std::ranges::lower_bound(sorted, name, {}, &Entry::name);
  return entry != sorted.end() && entry->name == name ? &*entry : nullptr;
}

// A publication does not pass on how its objects were loaded, so ONLY_NEW may have found any of them new.
bool MayBeFoundNew(const catalog::State& state, const catalog::TableDefinition& clone, const Entry& entry) {
  if (entry.note == ObjectRecord::kFoundNew) return true;
  const auto is_earlier = [&](const catalog::pb::HistoryRecord& row) { return row.version() < entry.version; };
  for (const auto& row : state.history.items() | std::views::drop(state.history.CountLeading(is_earlier))) {
    if (row.version() != entry.version) break;
    if (row.table_id() == clone.id) return row.operation().contains("PUBLISH");
  }
  return true;  // The history has forgotten that commit.
}

// The table or its family may have changed since the clone inherited its doubts. The load was only checked against
// those, so any other object that has lapsed is refused. A write of the clone before its load counts as one of the
// table.
void RequireNoneLapsed(Transaction& transaction, const catalog::State& state, const catalog::TableDefinition& table,
                       const ObjectRecord& own, const catalog::TableDefinition& clone, const ObjectRecord& of_clone,
                       const std::vector<Entry>& loaded) {
  const auto family = transaction.snapshot()->LoadsOfFamily(table.name, clone.id);
  const auto inherited = transaction.snapshot()->LoadsOfFamily(clone.name, clone.id);
  for (const Entry& entry : loaded) {
    if (own.Find(entry.name) || !family->Bars(ObjectRecord(), entry.name) || !MayBeFoundNew(state, clone, entry))
      continue;
    if (!inherited->Bars(ObjectRecord(), entry.name) || family->Bars(own, entry.name) ||
        family->Bars(of_clone.At(entry.version - 1), entry.name)) {
      throw Error("55000",
                  "\"{0}\" may already have the rows of an object that ONLY_NEW loaded into \"{1}\" in version {2}; "
                  "nothing was published. Run that COPY on a new clone of \"{0}\", where it names the object",
                  table.name.name, clone.name.name, catalog::Version{entry.version});
    }
    transaction.NoteReads({table.id});  // The object passes only as long as nobody writes the table.
  }
}

}  // namespace

void StagePublishedObjects(Transaction& transaction, const catalog::State& state, const catalog::TableDefinition& table,
                           const catalog::TableDefinition& clone, catalog::Version base) {
  const auto of_clone = transaction.committed().ObjectsOf(clone);
  if (!of_clone) return;
  const auto staged = transaction.snapshot()->ObjectsOf(table);
  const ObjectRecord of_table = staged ? *staged : ObjectRecord();
  const std::vector<Entry> loaded_by_table = of_table.TakenAfter(base);
  const std::vector<Entry> loaded = of_clone->TakenAfter(base);
  catalog::pb::ObjectChange change;
  for (const Entry& entry : loaded) {
    if (const Entry* same = FindIn(loaded_by_table, entry.name)) {
      throw Error(sqlstate::kWriteConflict,
                  "\"{}\" and its clone \"{}\" have both loaded the same object, which the table did in version {}; "
                  "nothing was published. Repeat the other changes on a new clone",
                  table.name.name, clone.name.name, catalog::Version{same->version});
    }
    const std::optional<Entry> kept = of_clone->Find(entry.name);
    if (!kept) continue;
    for (const uint64_t part : {kept->name[0], kept->name[1], kept->tag}) change.add_taken(part);
    change.add_digests(kept->digest);
  }
  RequireNoneLapsed(transaction, state, table, of_table, clone, *of_clone, loaded);
  // Of an object that it had from the table, the clone may have learned that it is deleted or was stored again.
  for (const Entry& entry : of_clone->At(base).WayTo(*of_clone)) {
    if (FindIn(loaded_by_table, entry.name) || entry.name == ObjectRecord::kGap) continue;
    if (!entry.is_had()) {
      change.mutable_forgotten()->Add(entry.name.begin(), entry.name.end());
    } else if (!FindIn(loaded, entry.name)) {
      for (const uint64_t part : {entry.name[0], entry.name[1], entry.tag, uint64_t{entry.digest}})
        change.add_renewed(part);
    }
  }
  if (change.ByteSizeLong() == 0) return;
  change.set_untaken_since(base);
  catalog::pb::Operation operation = NewOperation(table, "PUBLISH");
  *operation.mutable_append()->mutable_objects() = std::move(change);
  transaction.Stage({operation});
}

}  // namespace varve::coordinator
