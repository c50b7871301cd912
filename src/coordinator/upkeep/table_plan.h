#pragma once

#include <functional>
#include <set>
#include <vector>

#include "catalog/state/catalog.h"
#include "coordinator/upkeep/build_failures.h"
#include "coordinator/upkeep/build_plan.h"
#include "coordinator/upkeep/builder.h"
#include "coordinator/upkeep/upkeep_planner.h"

namespace varve::coordinator {

// A copy of the latest rows keeps a file for this much longer, so that one at its edge does not come and go.
inline constexpr double kGrowthOfBuiltShare = 1.1;

// One part to build, with all that decides when.
struct BuildTask {
  BuildFailures::Job KeyFor(catalog::TableId table) const { return {job.set->id, table, job.sources.front().id()}; }

  BuildJob job;
  bool is_urgent = false;
  bool is_declared = false;
  double unserved_rows = 0;
  bool serves_nothing = false;
};

// The parts of sorted copies that one visit should build and drop for a table. Add each such claim, and then take the
// tasks. It does no I/O itself: all that only data can tell comes through `decay`.
class TablePlan {
 public:
  // As Builder::Decay.
  using Decay = std::function<double(const catalog::DerivedPart&, const std::vector<catalog::pb::DataFile>&)>;

  // The references must outlive it. With `is_complete`, as for OPTIMIZE, it also plans what does not pay for itself.
  TablePlan(const catalog::Table& table, const catalog::DerivedFiles& registry, const catalog::Catalog& newest,
            Transition transition, bool is_complete, Instant now);

  // If so, nothing should be planned yet: the sort has the cores, and would outdate what is built. Meanwhile more
  // samples make the choice surer.
  bool AwaitsSort() const;
  // Throws whatever `decay` does.
  void Add(const catalog::DerivedFiles::Claim& claim, const Builder& builder, const Decay& decay);

  const catalog::pb::DerivedChange& drops() const { return drops_; }
  // Whether the set was added, needs no build, and has no other table that might.
  bool IsSettled(catalog::DefinitionId set) const { return settled_.contains(set); }
  // The most pressing come first.
  std::vector<BuildTask> TakeTasks();

 private:
  void AddTasks(const catalog::DerivedFiles::Claim& claim, std::vector<PlannedBuild> builds);

  const catalog::Table& table_;
  const catalog::DerivedFiles& registry_;
  const catalog::Catalog& newest_;
  const Transition transition_;
  const bool is_complete_;
  const bool is_hurried_;
  const std::vector<catalog::pb::DataFile> files_;
  const std::set<catalog::FileId> short_lived_;
  std::vector<BuildTask> tasks_;
  catalog::pb::DerivedChange drops_;
  std::set<catalog::DefinitionId> settled_;
};

inline bool IsSummary(const catalog::DerivedSet& set) {
  return set.definition->stored.kind() == catalog::pb::DerivedDefinition::SUMMARY;
}

// Returns null if the table has been dropped.
std::shared_ptr<const catalog::Table> NewestOf(const catalog::Catalog& catalog, catalog::TableId table);

}  // namespace varve::coordinator
