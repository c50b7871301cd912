#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "base/time.h"
#include "catalog/derived/derived_files.h"
#include "coordinator/services/hurry.h"

namespace varve::coordinator {

// How a table gets from the derived files that it has to those that were last chosen for it.
struct Transition {
  // Until then, sorting and building do not give way to queries, because those cost so much without the chosen files.
  Instant hurry_until;
  bool goes_first = false;  // Queries even give way to them, as Hurry::kBeforeQueries says.
  // The table's sort had so many rows left to write when the hurry was last renewed.
  uint64_t unsorted_rows = 0;
  // These gain too little to be built urgently.
  std::set<catalog::DefinitionId> minor;
  // These are no longer chosen. They serve until their successors are built, or until `retire_by`.
  std::set<catalog::DefinitionId> retiring;
  Instant retire_by;
  // What each summary spares for the work of building it. They are built in this order.
  std::map<catalog::DefinitionId, double> gains;
};

// Decides when upkeep looks at a table, which work is urgent, and how much of the cores the rest may take. It does no
// I/O and reads no clock: Upkeep tells it what has been committed and what has been done, and carries its decisions
// out. Nothing here can affect an answer, and all of it is forgotten at a restart. Thread-safe.
class UpkeepPlanner {
 public:
  static constexpr size_t kMostCopyJobs = 512;

  // All that a table's plan rests on. While it stays the same, looking at the table again would find the same work.
  struct Basis {
    catalog::Version version = 0;  // The database's, since a summary also rests on the tables that it looks up.
    uint64_t registry_revision = 0;
    std::vector<catalog::DefinitionId> required;

    bool operator==(const Basis&) const = default;
  };

  enum class Outcome : uint8_t {
    kNothingToDo,
    kBuilt,   // Or a build has begun.
    kPutOff,  // There is work, but it has failed, must wait for its share of the cores, or is another thread's.
  };

  // What the choice of derived files has found for one table.
  struct Verdict {
    double gain = 0;  // As Choice::gain.
    std::map<catalog::DefinitionId, double> gains;
    std::set<catalog::DefinitionId> wanted;
    std::vector<catalog::DefinitionId> chosen_before;
    std::map<catalog::DefinitionId, double> covered;  // The share of the table's rows that each one has.
  };

  // How many jobs a visit may run at once, and until when it may start them.
  struct Allowance {
    size_t summary_jobs = 1;
    size_t copy_jobs = 1;
    Instant deadline;
  };

  // A table is due if a commit has changed its basis or its last visit left work, but never before it has rested.
  bool IsDue(catalog::TableId table, const Basis& basis, Instant now) const;
  // `basis` must have been taken before the visit began. `planning` is the CPU time that the visit took here.
  void NoteVisit(catalog::TableId table, Basis basis, Outcome outcome, Duration planning, Instant now);
  // Forgets the visits of the tables that this coordinator no longer tends.
  void KeepVisitsOf(const std::vector<catalog::TableId>& tables);

  // `is_complete` says that an OPTIMIZE waits for the visit. `threads` are those of its warehouse.
  Allowance AllowanceFor(catalog::TableId table, bool is_complete, bool is_urgent, size_t threads, Instant now) const;
  // Work that is not urgent keeps to a tenth of the cores: each such job is charged, and the next waits until the
  // charge has been paid off.
  bool HasCredit(Instant now) const;
  void Charge(Instant began, Duration work, size_t threads);

  // Whether a sort of so many rows is long. A build beside it would keep all the files that it replaces meanwhile.
  static bool IsLongSort(uint64_t rows, size_t threads);
  // Whether the table's chosen summaries should still wait for its long sort. They do while that advances.
  // `sorting_left` is as SortingLeft gives it, or 0 if the table is not being sorted.
  bool DoSummariesAwaitSort(catalog::TableId table, uint64_t sorting_left, Instant now);
  // A summary whose steps keep failing is built again and again. So long builds that follow each other closely get
  // growing pauses.
  void NoteBuild(catalog::TableId table, catalog::DefinitionId summary, Instant began, Instant ended);
  bool MayBuild(catalog::TableId table, catalog::DefinitionId summary, Instant now) const;

  Hurry HurryOf(catalog::TableId table, Instant now) const;
  bool IsHurried(catalog::TableId table, Instant now) const { return HurryOf(table, now) != Hurry::kNone; }
  // Starts or renews a hurry if the choice gains enough, and the table's queries want `busy_share` of the threads.
  // `unsorted_rows` is 0 unless the table is being sorted. Returns whether a hurry has started.
  bool ConsiderHurry(catalog::TableId table, double gain, double busy_share, uint64_t unsorted_rows, Instant now);

  // Returns the definitions that are no longer wanted, but should serve until the wanted ones are built.
  static std::set<catalog::DefinitionId> Retiring(const Verdict& verdict);
  // The caller has committed the claims of the wanted and the retiring definitions.
  void Adopt(catalog::TableId table, Verdict verdict, Instant now);
  // Whether the retiring definitions can go, if those that stay cover these shares of the table.
  static bool CanEnd(const Transition& transition, const std::vector<double>& shares_covered, Instant now);
  // Returns the retiring definitions that must go at once, the largest first, for all `sizes` to fit the budget.
  static std::set<catalog::DefinitionId> ToEvict(const Transition& transition,
                                                 const std::map<catalog::DefinitionId, double>& sizes, double budget);
  void EndTransition(catalog::TableId table);

  Transition TransitionOf(catalog::TableId table) const;
  // Returns the transitions that still have retiring or minor definitions.
  std::map<catalog::TableId, Transition> OpenTransitions() const;

 private:
  struct LastVisit {
    Basis basis;
    Instant rested;     // It is not due before this.
    Instant due_again;  // It is due from then on, whatever its basis.
  };

  struct LongBuild {
    Instant ended;
    Duration time{};
    int pause = 0;  // As a multiple of that time.
  };

  struct Sort {
    uint64_t left = 0;
    Instant advanced;
  };

  mutable std::mutex mutex_;  // It guards all that follows.
  std::map<catalog::TableId, LastVisit> visits_;
  std::map<catalog::TableId, Transition> transitions_;
  std::map<std::pair<catalog::TableId, catalog::DefinitionId>, LongBuild> long_builds_;
  std::map<catalog::TableId, Sort> long_sorts_;
  Instant paid_until_;
};

}  // namespace varve::coordinator
