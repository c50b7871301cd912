#include "catalog/replay/old_records.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "catalog/files/lapsed_objects.h"
#include "catalog/replay/row_notes.h"

namespace varve::catalog {
namespace {

using Entry = ObjectRecord::Entry;

// A restore by 0.3.0 left no record behind. It gave each object that it undid an entry with the tag 0, which stays.
std::vector<Entry> UndoneByRelease03(const ObjectRecord& record) {
  std::vector<Entry> undone;
  const std::vector<Entry> all = record.EntriesOfAllVersions();
  for (const auto history :
       all | std::views::chunk_by([](const Entry& a, const Entry& b) { return a.name == b.name; })) {
    const auto had = std::ranges::find_if(history, &Entry::is_had);
    if (history.front().tag == 0 && had != history.end() && had->name != ObjectRecord::kGap)
      undone.push_back({had->name, had->tag});
  }
  return undone;
}

}  // namespace

std::shared_ptr<const EarlierTables> EarlierTablesAtUpgrade(const Tables& tables, const ObjectRecords& records,
                                                            Version version, uint32_t rules) {
  std::vector<Tables::Naming> namings = tables.Namings();
  std::ranges::stable_sort(namings, {}, &Tables::Naming::to);
  const auto earlier = std::make_shared<EarlierTables>();
  std::map<std::pair<TableId, Version>, NameKey> arrivals;
  for (const Tables::Naming& naming : namings) arrivals[{naming.table, naming.from}] = naming.name;
  for (const Tables::Naming& naming : namings) {
    if (naming.table == 0) continue;
    const TableName name{naming.name.first, naming.name.second};
    const auto record = records.Of(naming.table);
    if (naming.to != kNever) {
      const auto next = arrivals.find({naming.table, naming.to});
      earlier->Add(name, naming.to, record, next == arrivals.end() ? std::nullopt : std::optional(next->second));
    } else if (rules > 4 && record && earlier->IsFollowed(name)) {
      earlier->AddSoFar(name, version, record);
    }
  }
  return earlier;
}

std::vector<OldFamily> OldFamilies(const EarlierTables& earlier, const Tables& tables, const ObjectRecords& records) {
  std::map<NameKey, std::vector<NameKey>> renames;
  std::map<NameKey, std::vector<std::shared_ptr<const ObjectRecord>>> left;
  for (const EarlierTables::Earlier& table : earlier.all()) {
    if (table.record) left[table.name].push_back(table.record);
    if (!table.new_name) continue;
    renames[table.name].push_back(*table.new_name);
    renames[*table.new_name].push_back(table.name);
  }
  std::map<NameKey, std::vector<Entry>> entries;
  for (const Tables::Naming& naming : tables.Namings()) {
    const auto record = records.Of(naming.table);
    if (!record) continue;
    if (const auto undone = UndoneByRelease03(*record); !undone.empty()) entries[naming.name].append_range(undone);
  }
  for (const auto& [name, of_name] : left) {
    std::vector<Entry>& all = entries[name];
    for (const auto& record : of_name) {
      all.append_range(record->FirstLoads());
      // The records of one name mostly repeat each other.
      if (all.size() > 2 * ObjectRecords::kMostEntries) all = ObjectSet(std::move(all)).Entries();
    }
  }
  std::vector<OldFamily> families;
  while (!entries.empty()) {
    OldFamily& family = families.emplace_back();
    for (std::vector<NameKey> due = {entries.begin()->first}; !due.empty();) {
      const NameKey name = std::move(due.back());
      due.pop_back();
      if (!family.names.insert(name).second) continue;
      if (const auto own = entries.extract(name)) family.entries.append_range(own.mapped());
      due.append_range(renames[name]);
    }
  }
  return families;
}

void NoteUnwrittenTables(const Tables& tables, ObjectRecords& records, Version version) {
  for (const auto& [id, history] : tables.all()) {
    const auto table = history.At(version);
    if (!table || table->definition().kind != pb::TABLE || table->row_count() > 0) continue;
    const auto old = records.Of(id);
    ObjectRecord record = old ? *old : ObjectRecord();
    if (record.has_objects() || HasOtherRows(record)) continue;
    record.NoteRowsAsOf(0, version);
    records.Set(id, std::make_shared<ObjectRecord>(std::move(record)));
  }
}

}  // namespace varve::catalog
