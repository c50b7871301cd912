#include "coordinator/upkeep/summary_plan.h"

#include <algorithm>
#include <ranges>

#include "catalog/files/masked_file.h"
#include "catalog/files/table_files.h"
#include "catalog/state/state.h"
#include "coordinator/upkeep/table_plan.h"
#include "sql/summary/regions.h"
#include "sql/summary/states.h"

namespace varve::coordinator {
namespace {

using catalog::DerivedPart;
using catalog::DerivedSet;

// So few cells are written again sooner than they are masked, or opened as a further file.
constexpr uint64_t kTinyCells = 1 << 14;
// A writer waits for its step, so it folds only so many, or as many as it writes. A tail's step will fold the rest.
constexpr uint64_t kTinyCellsForWriter = 1 << 11;
// Files with fewer cells are merged once there are many of them, as after a build in pieces.
constexpr uint64_t kSmallCells = sql::kCellsOfFile / 4;
constexpr size_t kMostSmallFiles = 6;
// A file is folded once this share of its cells is masked.
constexpr uint64_t kCellsForEachMasked = 4;
constexpr uint64_t kMostFoldedCells = 2 * sql::kCellsOfFile;
// A smaller file may be mostly its footer. Without a set, no cell is as large as the second.
constexpr uint64_t kFewestWeighedBytes = 256 << 10;
constexpr uint64_t kBytesOfLargeCell = 256;
constexpr uint64_t kBytesOfUsualCell = 16;

// A step takes the tail in once it has so many rows, or is so old.
constexpr uint64_t kMostTailRows = 1 << 17;
constexpr Duration kLongestTail = 10s;
constexpr Duration kRestWhenBlocked = 1s;
constexpr Duration kWantedFor = 10min;

// Earlier states serve the past and transactions that are under way. The newest few stay whatever their size.
constexpr size_t kFewestStates = 3;
constexpr size_t kMostStates = 12;
constexpr uint64_t kBytesForEachPastByte = 4;

bool ServesRetainedVersion(const catalog::pb::StateName& state, const catalog::Catalog& catalog) {
  const catalog::TableHistory* history = catalog.state().tables.Find(state.table_id());
  const auto table = history ? history->At(std::max(history->horizon(), state.as_of())) : nullptr;
  return table && table->files().rows_revised <= state.as_of();
}

// Another table has its name now. It lost that by a drop or a rename, so only its earlier versions can have had it.
bool HadNameInRetainedVersion(const catalog::pb::StateName::LookedUp& name, const catalog::Catalog& catalog) {
  const catalog::TableHistory* history = catalog.state().tables.Find(name.table_id());
  if (history == nullptr) return false;
  const catalog::Version oldest = std::max(name.version(), history->horizon());
  const auto table = oldest < history->dropped() ? history->At(oldest) : nullptr;
  if (!table || !catalog::IsNamedBy(name, *table)) return false;
  return history->dropped() != catalog::kNever || !history->VersionsIn(oldest, catalog.version()).empty();
}

// Whether some retained version is too early for the later of two states of one table, but may suit the earlier.
bool HasOwnPast(const catalog::pb::StateName& earlier, const catalog::pb::StateName& later,
                const catalog::Catalog& catalog) {
  const auto keeps_past = [&](catalog::TableId table, catalog::Version from, catalog::Version until) {
    const catalog::TableHistory* history = catalog.state().tables.Find(table);
    return history != nullptr && std::max(from, history->horizon()) < until;
  };
  const auto of_look_up = [&](const auto& names) {
    const auto& [before, after] = names;
    if (before.table_id() != after.table_id()) return HadNameInRetainedVersion(before, catalog);
    return keeps_past(after.table_id(), before.version(), after.version());
  };
  return keeps_past(later.table_id(), earlier.as_of(), later.as_of()) ||
         std::ranges::any_of(std::views::zip(earlier.looked_up(), later.looked_up()), of_look_up);
}

}  // namespace

uint64_t WeightInCells(const catalog::pb::DataFile& file) {
  const uint64_t bytes_of_cell = file.bytes() / std::max<uint64_t>(catalog::StoredRows(file), 1);
  const bool has_large_cells = file.bytes() >= kFewestWeighedBytes && bytes_of_cell >= kBytesOfLargeCell;
  return file.row_count() * (has_large_cells ? bytes_of_cell / kBytesOfUsualCell : 1);
}

std::vector<int> FilesToFold(const catalog::pb::DerivedPart& state, Folding folding, uint64_t new_cells) {
  const auto file = [&](int position) -> const catalog::pb::DataFile& { return state.files(position).file(); };
  const auto cells = [&](int position) { return WeightInCells(file(position)); };
  std::vector<int> all(std::from_range, std::views::iota(0, state.files_size()));
  std::set<int> folded;
  uint64_t sum = 0;
  const auto fold = [&](int position, uint64_t most) {
    if (!folded.contains(position) && (folded.empty() || sum + cells(position) <= most)) {
      folded.insert(position);
      sum += cells(position);
    }
  };
  bool has_masks = false;
  for (const int position : folding == Folding::kTiny ? std::vector<int>() : all) {
    const uint64_t masked = file(position).mask().dead_rows();
    if (masked == 0 ||
        (folding == Folding::kUsual && masked * kCellsForEachMasked < catalog::StoredRows(file(position))))
      continue;
    fold(position, kMostFoldedCells);
    has_masks = true;
  }
  // Neighbours in the list are mostly neighbours in time, so a query of some weeks still skips the other files.
  auto small = all | std::views::filter([&](int position) { return cells(position) < kSmallCells; });
  const bool has_many_small =
      folding != Folding::kTiny && std::cmp_greater(std::ranges::distance(small), kMostSmallFiles);
  if (has_many_small && !has_masks) {
    for (const int position : small) fold(position, sql::kCellsOfFile);
  }
  if (new_cells == 0 && folded.empty()) return {};
  // Each file that stays is over twice as large as the new one, so a cell is written only a few times.
  std::ranges::stable_sort(all, {}, cells);
  const uint64_t tiny_for_writer = std::clamp(new_cells, kTinyCellsForWriter, kTinyCells);
  const uint64_t most = folding == Folding::kTiny ? 4 * tiny_for_writer : sql::kCellsOfFile;
  for (const int position : all) {
    if (cells(position) <= (folding == Folding::kTiny ? tiny_for_writer : std::max(kTinyCells, 2 * sum)))
      fold(position, most);
  }
  return {folded.begin(), folded.end()};
}

const DerivedPart* StateToStepFrom(const DerivedSet& set, const catalog::Table& table,
                                   const catalog::FindLookedUp& find) {
  if (const DerivedPart* serving = sql::ServingState(set, table, find)) return serving;
  if (const DerivedPart* own = sql::LatestState(set, table.definition().id)) return own;
  for (const auto& part : set.parts | std::views::values | std::views::reverse) {
    if (sql::IsReadable(*part)) return part.get();
  }
  return nullptr;
}

std::vector<catalog::PartId> StatesToDrop(const DerivedSet& set, catalog::TableId table,
                                          const catalog::Catalog& catalog, bool is_failing) {
  const std::vector<catalog::TableId> claimants = catalog.state().derived->ClaimantsOf(set.id);
  // A slow step may commit after a writer's, so the state that came last need not be the one that serves.
  const auto newest = NewestOf(catalog, table);
  const DerivedPart* latest = newest ? sql::ServingState(set, *newest, NewestLookedUp(catalog)) : nullptr;
  if (latest == nullptr) latest = sql::LatestState(set, table);
  // Unrelated tables share a set if their summaries are alike, so the clone that needs a start may be any of them.
  // But a table that has tried in vain may never get a state, and ends the wait for all.
  const bool has_tried_in_vain = latest == nullptr && is_failing;
  const bool is_start_awaited = !has_tried_in_vain && std::ranges::any_of(claimants, [&](catalog::TableId claimant) {
    return sql::LatestState(set, claimant) == nullptr && NewestOf(catalog, claimant) != nullptr;
  });
  std::set<catalog::FileId> counted;
  const auto further_bytes = [&](const DerivedPart& state) {
    uint64_t bytes = 0;
    for (const auto& file : state.stored.files())
      bytes += counted.insert(catalog::DataId(file.file())).second ? file.file().bytes() : 0;
    return bytes;
  };
  const uint64_t room = latest ? further_bytes(*latest) / kBytesForEachPastByte : 0;
  std::vector<catalog::PartId> drops;
  uint64_t past_bytes = 0;
  const DerivedPart* successor = latest;
  for (size_t newer = 0; const auto& [id, part] : set.parts | std::views::reverse) {
    const catalog::pb::StateName& name = part->stored.state();
    bool stays = sql::IsReadable(*part) && ServesRetainedVersion(name, catalog);
    if (stays && name.table_id() != table) {
      // Another table's state is that one's to drop, unless it has let go. Even then a clone may start from it.
      stays =
          is_start_awaited || (std::ranges::contains(claimants, name.table_id()) && NewestOf(catalog, name.table_id()));
    } else if (stays && part.get() != latest) {
      stays = HasOwnPast(name, successor->stored.state(), catalog);
      if (stays) {
        past_bytes += further_bytes(*part);
        ++newer;
        stays = newer < kFewestStates || (newer < kMostStates && past_bytes <= room);
        successor = part.get();
      }
    }
    if (!stays) drops.push_back(id);
  }
  return drops;
}

catalog::Version LatestVersionIn(const catalog::pb::StateName& state) {
  catalog::Version latest = std::max(state.as_of(), state.through());
  for (const auto& name : state.looked_up()) latest = std::max(latest, name.version());
  return latest;
}

std::vector<catalog::Version> StopsOnTheWay(const catalog::pb::StateName& state, const catalog::Catalog& catalog,
                                            catalog::Version end) {
  std::set<catalog::Version> changes;
  catalog::Version earliest = LatestVersionIn(state);
  const auto add = [&](catalog::TableId id, const auto& last_change_of) {
    const catalog::TableHistory* history = catalog.state().tables.Find(id);
    auto table = history ? history->At(end) : nullptr;
    if (!table) return false;
    // The summary need not suit earlier columns.
    earliest = std::max({earliest, history->horizon(), table->definition().columns_changed});
    while (table && last_change_of(*table) > earliest)
      table = history->At(*changes.insert(last_change_of(*table)).first - 1);
    return true;
  };
  const auto add_look_up = [&](const auto& name) { return add(name.table_id(), catalog::ContentVersion); };
  if (!add(state.table_id(), [](const catalog::Table& table) { return table.files().rows_revised; }) ||
      !std::ranges::all_of(state.looked_up(), add_look_up) || changes.empty())
    return {};
  changes.erase(std::prev(changes.end()));
  return {changes.upper_bound(earliest), changes.end()};
}

catalog::FindLookedUp NewestLookedUp(const catalog::Catalog& catalog) {
  return [&catalog](const catalog::pb::StateName::LookedUp& name) {
    const catalog::TableHistory* holder =
        catalog.state().tables.HolderOf({name.schema(), name.name()}, catalog.version());
    return holder ? holder->At(catalog.version()) : nullptr;
  };
}

catalog::FindLookedUp LookedUpIn(catalog::Snapshot& snapshot, std::optional<catalog::Version> as_of) {
  return [&snapshot, as_of](const catalog::pb::StateName::LookedUp& name) {
    return snapshot.FindTable({name.schema(), name.name()}, as_of.value_or(snapshot.now()));
  };
}

uint64_t RowsOfTail(const DerivedPart& state, const catalog::Table& table) {
  return table.Count(sql::ToPredicate(sql::RegionOfTail(state.stored.state()))).rows;
}

bool IsUpToDate(const DerivedPart& state, const catalog::Table& table, const catalog::FindLookedUp& find) {
  return catalog::Serves(state.stored.state(), table, find) && RowsOfTail(state, table) == 0;
}

bool HasLocalSpreads(const DerivedPart& state) {
  const sql::pb::SummaryFacts& facts = sql::FactsOf(state);
  return std::ranges::any_of(facts.spreads(), [&](const sql::pb::SummaryFacts::Spread& spread) {
    return !sql::IsEverywhere(sql::SpreadOf(facts, spread.counted_id(), spread.key_id()));
  });
}

SummaryPlanner::Need SummaryPlanner::NeedOf(const DerivedSet& set, const catalog::Table& table,
                                            const catalog::FindLookedUp& find, catalog::Version newest, Instant now) {
  const DerivedPart* from = StateToStepFrom(set, table, find);
  const bool serves = from != nullptr && catalog::Serves(from->stored.state(), table, find);
  const uint64_t tail_rows = serves ? RowsOfTail(*from, table) : 0;
  const std::lock_guard lock(mutex_);
  Notes& notes = notes_[{set.id, table.definition().id}];
  if (notes.blocked_at == newest || now < notes.blocked_until) return Need::kNothing;
  if (from == nullptr || from->stored.id() == notes.dead_end) return Need::kBuild;
  if (!serves) return Need::kStepNow;
  if (tail_rows == 0) notes.tail_since.reset();
  if (tail_rows > 0 && !notes.tail_since) notes.tail_since = now;
  const bool is_tail_due = tail_rows >= kMostTailRows || (notes.tail_since && now >= *notes.tail_since + kLongestTail);
  return is_tail_due || !FilesToFold(from->stored, Folding::kUsual, 0).empty() ? Need::kStepSoon : Need::kNothing;
}

void SummaryPlanner::NoteWanted(catalog::DefinitionId summary, Instant now) {
  const std::lock_guard lock(mutex_);
  last_wanted_[summary] = now;
}

std::set<catalog::DefinitionId> SummaryPlanner::Wanted(Instant now) {
  const std::lock_guard lock(mutex_);
  std::erase_if(last_wanted_, [&](const auto& entry) { return now > entry.second + kWantedFor; });
  return {std::from_range, last_wanted_ | std::views::keys};
}

void SummaryPlanner::NoteStepped(catalog::DefinitionId summary, catalog::TableId table) {
  const std::lock_guard lock(mutex_);
  notes_.erase({summary, table});
}

void SummaryPlanner::NoteDeadEnd(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId state) {
  const std::lock_guard lock(mutex_);
  notes_[{summary, table}].dead_end = state;
}

bool SummaryPlanner::IsDeadEnd(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId state) {
  const std::lock_guard lock(mutex_);
  return notes_[{summary, table}].dead_end == state;
}

void SummaryPlanner::NoteTooSlow(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId state) {
  const std::lock_guard lock(mutex_);
  notes_[{summary, table}].too_slow = state;
}

bool SummaryPlanner::WasTooSlow(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId state) {
  const std::lock_guard lock(mutex_);
  return notes_[{summary, table}].too_slow == state;
}

void SummaryPlanner::NoteBlocked(catalog::DefinitionId summary, catalog::TableId table, catalog::Version version,
                                 Instant now) {
  const std::lock_guard lock(mutex_);
  Notes& notes = notes_[{summary, table}];
  notes.blocked_at = version;
  notes.blocked_until = now + kRestWhenBlocked;
}

bool SummaryPlanner::WasBlocked(catalog::DefinitionId summary, catalog::TableId table) {
  const std::lock_guard lock(mutex_);
  return notes_[{summary, table}].blocked_at.has_value();
}

void SummaryPlanner::KeepOnly(const catalog::DerivedFiles& registry) {
  const std::lock_guard lock(mutex_);
  std::erase_if(notes_, [&](const auto& entry) {
    const auto& [summary, table] = entry.first;
    return !std::ranges::contains(registry.ClaimsOf(table), summary, &catalog::DerivedFiles::Claim::definition);
  });
}

}  // namespace varve::coordinator
