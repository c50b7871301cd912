#pragma once

#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "catalog/derived/state_name.h"
#include "catalog/state/catalog.h"

// These decide what to do for a summary next. They do no I/O and read no clock, and none of them can affect an answer.
namespace varve::coordinator {

// A step *folds* some of a state's files: it merges their cells into its own new file. That keeps the files few, and
// takes masked cells out.
enum class Folding : uint8_t {
  kTiny,      // A writer waits for the step, so it folds only what costs less than a mask.
  kUsual,     // It folds what repays that.
  kAllMasks,  // It also folds each file that has a mask, so that no deleted value is left.
};

// Returns the live cells of a state's file. A cell with a set of distinct values can take as much room as thousands of
// others, and then counts as those.
uint64_t WeightInCells(const catalog::pb::DataFile& file);

// Returns the positions of the files to fold, ascending. Stepping and asking again comes to an end, unless rows keep
// arriving: `new_cells` is about how many the step writes in any case, and 0 only for none.
std::vector<int> FilesToFold(const catalog::pb::DerivedPart& state, Folding folding, uint64_t new_cells);

// Returns the state from which a step to the table is shortest, or null if the summary has none at all. A clone starts
// from a state of its source.
const catalog::DerivedPart* StateToStepFrom(const catalog::DerivedSet& set, const catalog::Table& table,
                                            const catalog::FindLookedUp& find);

// Returns the parts of the set that this table's upkeep should drop: states that serve no version within retention, the
// oldest of the others while they are many or large, and whatever no table can read. `is_failing` says that the table's
// last try to make a state has failed.
std::vector<catalog::PartId> StatesToDrop(const catalog::DerivedSet& set, catalog::TableId table,
                                          const catalog::Catalog& catalog, bool is_failing);

// Returns the latest version that the state names. No step leads from it to an earlier one.
catalog::Version LatestVersionIn(const catalog::pb::StateName& state);
// Returns the versions at which a step from the state to version `end` could stop, ascending. These are the changes in
// between that end a state's service, without the last one and those that have left retention.
std::vector<catalog::Version> StopsOnTheWay(const catalog::pb::StateName& state, const catalog::Catalog& catalog,
                                            catalog::Version end);

// Finds looked-up tables at the catalog's newest version. The catalog must outlive the result.
catalog::FindLookedUp NewestLookedUp(const catalog::Catalog& catalog);

// The same for what the snapshot has now, with any uncommitted changes, or else had at `as_of`. The snapshot must
// outlive the result.
catalog::FindLookedUp LookedUpIn(catalog::Snapshot& snapshot, std::optional<catalog::Version> as_of = {});

// Returns at least the rows of the state's tail, and 0 only if it has none. The table must have the state's rows.
uint64_t RowsOfTail(const catalog::DerivedPart& state, const catalog::Table& table);
// Whether the state serves the table without a tail.
bool IsUpToDate(const catalog::DerivedPart& state, const catalog::Table& table, const catalog::FindLookedUp& find);
// Whether counted values span a key in some places only, as after a bad load.
bool HasLocalSpreads(const catalog::DerivedPart& state);

// Remembers what the catalog cannot tell of each table's summaries, and says what they need. Thread-safe.
class SummaryPlanner {
 public:
  enum class Need : uint8_t {
    kNothing,
    kStepSoon,  // It serves, but its tail has grown or its files are due to be folded.
    kStepNow,   // It does not serve the newest version.
    kBuild,
  };

  Need NeedOf(const catalog::DerivedSet& set, const catalog::Table& table, const catalog::FindLookedUp& find,
              catalog::Version newest, Instant now);

  // A query has needed the summary, or a user has had it built.
  void NoteWanted(catalog::DefinitionId summary, Instant now);
  // Returns those that were wanted lately. Only for them does a write wait for a step.
  std::set<catalog::DefinitionId> Wanted(Instant now);
  // The table has a new state of the summary.
  void NoteStepped(catalog::DefinitionId summary, catalog::TableId table);
  // No step leads from that state to the table's rows.
  void NoteDeadEnd(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId state);
  bool IsDeadEnd(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId state);
  // A writer could not wait for the step from that state, and any later one would have still further to go.
  void NoteTooSlow(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId state);
  bool WasTooSlow(catalog::DefinitionId summary, catalog::TableId table, catalog::PartId state);
  // At that version of the database, the summary's look-ups cannot be made.
  void NoteBlocked(catalog::DefinitionId summary, catalog::TableId table, catalog::Version version, Instant now);
  // Whether that has happened since the table last got a state.
  bool WasBlocked(catalog::DefinitionId summary, catalog::TableId table);
  // Forgets the summaries that no table claims any more.
  void KeepOnly(const catalog::DerivedFiles& registry);

 private:
  struct Notes {
    std::optional<Instant> tail_since;
    catalog::PartId dead_end = 0;
    catalog::PartId too_slow = 0;
    std::optional<catalog::Version> blocked_at;
    Instant blocked_until;
  };

  std::mutex mutex_;  // It guards all that follows.
  std::map<std::pair<catalog::DefinitionId, catalog::TableId>, Notes> notes_;
  std::map<catalog::DefinitionId, Instant> last_wanted_;
};

}  // namespace varve::coordinator
