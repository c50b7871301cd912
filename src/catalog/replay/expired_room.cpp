#include "catalog/replay/expired_room.h"

#include <algorithm>
#include <ranges>

#include "base/error.h"
#include "catalog/limits.h"

namespace varve::catalog {
namespace {

// Counts the entries in the records of those tables that pass the test.
size_t EntriesOf(ObjectRecords records, const std::function<bool(TableId)>& counts) {
  records.Collect([&](TableId id) { return counts(id) ? std::optional<Version>(0) : std::nullopt; });
  return records.Counted().present();
}

size_t EntriesOf(const EarlierTables& earlier) {
  EntryCounter counter;
  size_t entries = 0;
  for (const EarlierTables::Earlier& table : earlier.all()) entries += table.record ? counter.Add(*table.record) : 0;
  return entries;
}

}  // namespace

void ExpiredRoom::NoteForgotten(size_t count, const Tables& tables, const ObjectRecords& records) {
  if (count == 0) return;
  forgotten_tables_ += count;
  forgotten_entries_ += EntriesOf(records, [&](TableId id) { return !tables.Find(id); });
}

bool ExpiredRoom::AreTablesInDoubt(const pb::Write& write, const Tables& tables) const {
  const size_t created = std::ranges::count_if(
      write.operations(), [](const pb::Operation& step) { return step.has_create_table() || step.has_clone(); });
  if (created == 0 || tables.size() + forgotten_tables_ + created <= kMaxTables) return false;
  return forgotten_tables_ > 0 || std::ranges::any_of(tables.all() | std::views::values, &TableHistory::collected);
}

bool ExpiredRoom::AreObjectsInDoubt(const pb::Write& write, const Tables& tables, const ObjectRecords& records,
                                    const EarlierTables& earlier) const {
  size_t added = 0;
  for (const pb::Operation& operation : write.operations()) {
    added += TakenBy(operation.append().objects()).size();
    if (const auto restored = records.Of(operation.restore().source_id())) added += EntryCounter().Add(*restored);
  }
  if (added == 0) return false;
  // An earlier table's record also took none of the spare room while the catalog knew that table.
  if (records.Counted().present() + forgotten_entries_ + added <= ObjectRecords::kMostEntries &&
      EntriesOf(earlier) < EarlierTables::kMostSpareEntries)
    return false;
  const auto has_expired = [&](TableId id) { return tables.Find(id) && tables.Find(id)->collected(); };
  return forgotten_entries_ > 0 || EntriesOf(records, has_expired) > 0;
}

void ExpiredRoom::RequireSameOutcome(const pb::Write& write, const Tables& tables, const ObjectRecords& records,
                                     const EarlierTables& earlier) const {
  const bool is_of_tables = AreTablesInDoubt(write, tables);
  if (!is_of_tables && !AreObjectsInDoubt(write, tables, records, earlier)) return;
  throw Error("55000",
              "the log has a write of an earlier release that came close to the limit on {}, and this release cannot "
              "tell whether it was committed. Nothing has been changed. Start the earlier release again, make 5,000 "
              "commits while nothing creates, loads or restores a table, as with COMMENT ON TABLE, and then upgrade",
              is_of_tables ? "tables" : "remembered objects");
}

}  // namespace varve::catalog
